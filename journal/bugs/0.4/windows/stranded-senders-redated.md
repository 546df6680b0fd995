# Senders that were slow to leave an isolated node missed their window

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

On real nodes, one of three was cut off from the others while clients still reached it. Its logs moved within a second, yet 30% of the next
window was redated: most of the events of nine of the 24 Java clients. A few seconds earlier, disks had hung.

It showed again after a first fix, in seed 6302 of [the fourth check](../../../../audit/checks/2027-01-05-fourth.md). One of four nodes heard no other for 16 s. Its logs were served elsewhere after 2.5 s at most,
but six of 24 Java clients got nothing saved for over 6 s, and 1,558 of their events were redated (P36).

## Cause

A group measured only the outages that it had suffered itself. For a sender that waits at a node which is cut off, the outage goes on after the takeover, and if that node owned no log there is no takeover at all.

A client's patience with its node also grew with the delays that it had lately seen, up to 10 s. The runs have no record of the clients' timeouts, so we infer that they had grown.

## Fix

The first fix waited 4.5 s after any takeover, and at most 3 s beyond the grace. That was one more guess at how long senders stay away.

Now a group asks before it gives up on a punctual sender whose watermark is behind. `RollCall` asks every node whether it holds batches that it cannot get saved, and whether one of its logs stands still.
A node that does not answer counts as a fault too. One rule then covers every fault, wherever it was: it holds the window for that sender until 4.5 s after its end.
Only the limit depends on [the kind of fault](../../../../docs/design/architecture.md#when-a-window-closes). That also closes the cases of a bad link, and of a node without logs.

The Java client now leaves a silent node after 4 s at most. After a move, a new batch carries no watermark while it overtakes old ones, or the window would stop waiting for those.
A first attempt held the new batches back instead. While one group was down, that would have kept their events from all the others.

We also tried to await every punctual sender that has a gap in its numbers. In the simulation that delayed results by up to 8 s after each crash, so such a sender still gets only 500 ms beyond the other waits.

## Cost

A node whose process has died refuses connections, and holds no senders. But nobody can tell a machine without power from one that is cut off. So if punctual senders die at about the time that a node falls silent, results come up to 8 s after their windows, for about ten seconds. It was 3.5 s.
A sender whose events are punctual but whose watermarks always lag has the same effect while a node is silent. On four real nodes with senders of all kinds, the latest result beside a deaf node took 8.1 s in both tries, and 3.6 to 6.3 s before.
In a later run, results beside one stuttering node took up to 9.1 s, where an earlier check had seen 1.7 s. Other programs were using a third of that run's processors.
A window whose punctual sender misses the grace is sealed one round trip between the nodes later, and each node that has such a group asks all others a few times.

Nodes have one more request. Where each receipt takes over 4 s, a client changes nodes more often.

## Test

In `HeldUpSendersScenariosTest`, `aWindowWaitsForSendersThatTakeSixSecondsToLeaveAnIsolatedNode` and `aWindowWaitsForSendersWhoseNodeHasABadLink`.
In `SenderTest`, `aClientThatSlowReceiptsMadePatientLeavesASilentNodeWhileItsWindowWaits`, `noNewWatermarkOvertakesTheBatchesThatAreSentAgain` and `newBatchesGoOutWhileOldOnesAreRefused`.

With the cluster of seed 6302 and a shorter list of faults, two deaf nodes redated nothing of the Java clients, and a split of the peer network 0.5% of one window. Before the fix, one of six deaf nodes had redated 4.2%.

The tests of `WatermarkScenariosTest` whose names begin with `sendersThatDie` bound the cost.

## Review

The fix had changed two fault tests, and someone else judged both.

`sendersThatDiedWithANodeHoldAWindowForThreeSecondsAtMost` had been loosened to 8 s. It was not wrong, since a dead process can be told from one that is cut off. It is back as it was, and passes now that the roll call
tells them apart. A firewall that rejects packets passes for a dead process, and so earns only the wait that follows any takeover.

`FailoverScenariosTest.aColdNodeGetsNoLogByBalancingFailureOrARestartOfAnother` had been given senders that retry within 100 ms. The old test was wrong. Its senders lost tries at dead nodes for 2 s and more, and it demanded results within 1.5 s,
so it forbade the wait that P36 promises. Even at d1b29dd its results came later than that with 8 of 30 seeds, and 29 of the runs redated events. The new form keeps every limit.
The old workload stays beside it in `aColdNodeGetsNoLogWhileSendersTryNodesAtRandom`, with the limit that the documents give for that wait.

Attacks in the simulation showed three faults that the fix had brought in: [a roll call to every node](roll-call-asks-every-node.md), [late partial results](roll-call-delays-partial-result.md) and [a client that starves on a slow link](../clients/client-starves-on-slow-link.md).
With watermarks that always lagged, one node with slow or flapping storage delayed results by 7.6 s at most. The batches without a watermark were only read.

A third engineer found the restored test of 3.5 s unchanged, and ran both forms of the test of a cold node with 16 seeds each. All passed. [The sixth check](../../../../audit/checks/2027-01-05-sixth.md) tells what the wait does on real nodes.

A fourth compared the forms by reading, and agrees. `aColdNodeGetsNoLogWhileSendersTryNodesAtRandom` now runs all of the old seeds, and both forms still demand complete results and no log on the cold node. Only the form with prompt senders keeps the limit of 1.5 s.
