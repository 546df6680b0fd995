# A node kept going back to a voter whose large packets were lost

Status: fixed.

## How it showed

Found by a tester of the promises, at commit 5db7ae8c. One voter's packets of over 1,400 bytes were dropped. A healthy node that used that voter won a log, but did not serve it. In a check from outside, results were 22 s late.
Where that voter was the node's nearest, 12 results were partial in two episodes of four, until the fault ended.

## Cause

The node's claim reached the voter, but the answer was stuck behind a large packet. ZooKeeper's client gave up after four seconds, and `ServerPicker` chose the server that answered its probe first. That answer is tiny, so it was often the same voter.
This is what [padding the heartbeats](large-packets-stall.md) had left. The answer to ZooKeeper's own probe cannot be padded.

## Fix

If a connection ends after over three seconds without an answer, the picker asks that server only after half a second, for the next minute. It is still chosen if no other serves.

A node leaves a server no sooner than before. A session that waits for a slow disk looks just the same, and leaving it would fail the writes that are under way.

## Cost

Such a fault still holds a node's metadata up for four seconds. After a stall or a pause, a node may use another voter than its own. If only the stalled server is in reach, connecting takes half a second longer.
The head start is too short if every other voter is a round trip of over about 240 ms away.

## Test

`BlackHoleTest` reads a large value with ZooKeeper's real client, through a near relay that loses large answers and a far one that does not. `ServerPickerTest` checks when a server is asked last. Both fail without the head start.
In four episodes of the tester's case on real nodes, no result was partial, and the slowest took 3.6 s.

## Review

A tester who did not write the fix ran four real nodes with 16 senders, and found no broken promise.

- The voters' leader was killed four times and paused three times, in five of these after a follower had been paused for 4.2 s. Receipts stopped for 0.6 to 1.9 s, no result was partial, and the slowest took 3.1 s.
  Before the fix, four such faults gave 0.6 to 2.6 s, on a busier machine. So few runs cannot show a difference of half a second.
- A node that is paused for 4.2 s blames its healthy voter, and moved to another in four trials of four. With all the others then cut off, it was back after 0.6 to 1.2 s. One such move took 0.6 s before the fix.
- Only read: an idle session asks ten times a second in a small cluster, so it does not look stalled. An election ends connections well within three seconds. Only the latest stall is remembered, so a second one clears the first.
- Not tried: the first case again, TLS, a large cluster, and a slow disk at the leader, which can make every node blame its own voter.
