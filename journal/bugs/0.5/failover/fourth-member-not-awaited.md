# A fourth member that had once been awaited was never awaited again

Status: fixed.

Found by an outside test of storage, first by reading and then on five real nodes.

## How it showed

Two members restarted while the fourth was paused, and nothing was lost. Later three members lost power. One had not got the last batch, and the disks of the other two lost it.
The fourth had it, and was out of reach for 3 s. The takeover ended 0.1 s after the three had answered, and a `complete` result lacked 100 events with a receipt, in three runs of three.

## Cause

The five seconds were kept for each run of a storage node, from when any takeover first missed it. Nothing ever cleared that time.

The same run showed a second mistake. The log's owner had survived, and had given that receipt itself. But a takeover heeded only what its node had heard as a standby.

## Fix

A takeover consists of many attempts. Each now takes the wait from the one before, and passes it on only if it too lacked just that member of that segment, in that epoch (`FourthMemberWaits`).
The time begins when the last of the three has answered. It is up only for an attempt that *began* five seconds later, so the member was asked once more after its time.

| Another way | Why not |
|---|---|
| Forget the absence when the node answers a probe | A node with a hung disk answers probes, and would be awaited for ever. |
| Keep a time for each segment | A segment can outlast a takeover that failed, and meet the second fault with its time spent. |
| Begin anew after a gap between attempts | The gap is half the `failure_timeout`, which an operator sets. A long one would never let the time run out. |

A writer that ends also leaves its last durable index with its node, which then waits for the fourth member without a limit.

## The same mistake elsewhere

We read every time, count and absence that `engine.storage` remembers.

| What is remembered | Finding |
|---|---|
| The last mark that a standby has heard | A late message replaced a newer mark, and the takeover then ended the log too early beside two old disks. The furthest mark now stays. |
| Starts that could not read the journal | Five of them mean damage, and the count was never cleared. The fifth passing failure in a process's life set the journal aside at once. A good start now clears it. |
| `Health`: since when a node is away, slow or stuck | Each answer or a timer ends these. They only choose whom to ask, and when to make a further copy. |
| `Strangers`: half a second for the first check of a run | It is spent once, but the check is repeated until it has a verdict, and an answer from the metadata overrules it. |
| `TombstoneSearch`: who has been asked | It is forgotten when that node is down or restarts. |
| `Contact`, the ticks of the writers, the retries of repair and of write-backs | Each begins anew with its success or its request. |

## Cost

Each log now has five seconds of its own. Logs that a node takes over one after another, or in a new epoch, no longer share them. That applies only while one member is silent and two others have restarted.

## Test

`FourCopiesTest.aFourthThatWasAwaitedInAnEarlierTakeoverGetsItsTimeAgain` and `theNodeThatGaveTheReceiptsAwaitsTheFourthBeyondItsTime`, `BadDiskTest.aMarkThatComesLateDoesNotMakeAStandbyForgetWhatItHasHeard`,
and `JournalReplayTest.readsThatFailedBeforeAGoodStartDoNotMakeTheNextFailureDamage`, which counts the failures by hand. All four failed before the fix. The tester's script then replayed all 100 events.
