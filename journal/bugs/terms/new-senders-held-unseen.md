# A window closed unmarked while a node held the first batches of new senders

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md) since 0.6.

In 0.5.0 it was: partly fixed.

## How it showed

In [one demo of eleven](../0.4/windows/first-windows-cut-short.md), senders began about 40 ms before a window's end. The window got 636 events and no `cut_short`, and 560 were redated.

## Cause

A group knew of a sender only from a saved batch, or from a node's report that it had refused one. Of a batch that merely waited it knew nothing. We found these places where a first batch waits:

| The batch waits | Seen |
|---|---|
| for its regions to be registered | repeated in the simulation |
| likewise, while the sender's empty batch with the watermark goes ahead. The group awaited that sender, but weighed it by its events so far, which were none | repeated in the simulation |
| for credit. Only punctual senders counted as held up | repeated in the simulation |
| in the group's inbox, while the group's thread is in a long step that ends with the seal | by reading |
| for another group's word: the arbiter of spans, or the size limit | by reading |

That demo kept no record of where its batches were, so we cannot say which it was. Other demos had waited over a second for their regions.

## Fix

| Option | Verdict |
|---|---|
| Report a wait as a refusal | No. A sender without watermarks would be taken to back off, and mark a minute of windows |
| Ask all nodes before each seal | No. Every result would wait for the slowest node, and the questions grow with the square of the cluster |
| A node announces the batches that wait there | Chosen. A batch that is passed on at once costs nothing |

`HeldBatches` tells each group what waits for it, from 200 ms before the end of the batch's window. The report takes the same relays as the batches if a link is bad.
`AnnouncedBatches` adds the inbox, and leaves out what has come. The window waits for the rest until its grace, and then counts their events as lacking. As for any lack, over 1% of all events marks it.
We did not let it wait longer, since a flood is made of new senders.

## What no rule can mark

A seal is a function of what has reached the group, and it must come in bounded time. Take a run in which a new sender's batch is still in its client, in a socket, or at a node from which no message has reached the group since.
Take a second run without that sender. The groups have seen the same in both, so they seal both alike, and a mark would be false in the second, which is every healthy window.
Waiting for a word from each node would only move the line from the node to the socket, and make a silent node mark or hold every window.
A node reports within 5 ms around a window's end, and otherwise within 100 ms. A wait for another group's word is reported only after 300 ms, since every export of spans has a shorter one.

A request that waits for credit is not parsed. Its events are estimated from its size, and its window from its first event. If not even that can be seen, as in a trace export, it counts for the window in which it came.

## Cost

One report to each group that has waiting batches: ten a second under a backlog, and about fifteen more around a window's end. Reports to a node's own groups cross no network. The CPU cost was not measured.

## Test

`NewSenderScenariosTest`, of whose seven cases five failed before, and `AnnouncedBatchesTest`.

## Seen since

On full processors, a cold cluster with TLS got its very first senders 1.3 s before a window's end, and gave their first receipts 4.5 s after it. That window was empty and unmarked.
It was not traced. The senders may have been in their handshakes, when no node has a batch yet, or a node's report may have been late.

## Long back-offs

Doubt used to end a minute after its cause. A back-off that doubles can pause for as long as it has already waited, so doubt now lasts that long, up to five minutes.
`RosterTest.oneThatWasKeptAwayForThreeMinutesMayBackOffForAsLong` failed before. The cost is that a sender which really ended in a long outage marks windows for longer.

## Three more places

The fix above had been tested without faults. `NewSenderFaultScenariosTest` lets a healthy node take the batch, and strikes the group's owner. Each row has 30 runs of our first probe, with the batch up to 500 ms before the window's end.

| Fault | Short and unmarked | Cause | Fix |
|---|--:|---|---|
| The link to the owner falls silent | 19 | A piece that was sent but not answered was never announced. A report took a relay only after its 500 ms had run out | [Announce it, and through a relay](silent-link-hides-new-senders.md) |
| The owner crashes | 1 | The heir closed as soon as the known senders were done | [It waits 150 ms](../0.5/windows/heir-closes-before-new-senders.md) |
| The owner is paused, or stops | 0 | | |

By reading, [the report of a node that died](../0.5/ingest/dead-nodes-report-forgotten.md) was also dropped, though nothing else spoke for a new sender.

## What stays open

- A batch that enters a silent link in the last 150 ms before its window closes. `NewSenderFaultScenariosTest.soDoesOneThatEndsJustAfterTheBatchWentIntoASilentLink` is expected to fail.
- A new exporter's spans in a silent link, for up to a second. They have no number, so a group could not tell an announced export from one that it has taken, and slow disks would mark whole windows.

A new sender that knows only a dead node, or is still in its handshake, has told no running node of any event. Only marking every window while a node is down would cover it, and a takeover is promised to mark nothing.
`NewSenderScenariosTest.aWindowIsMarkedForASenderThatBeginsAtADeadNode` is expected to fail.
