# After a clean stop, a sender could hold a window for ten seconds

Status: stated behaviour, not fixed. See the last section; the others tell of the time when it was open.

Found by a tester of the promises, on real nodes.

## How it showed

Punctual senders sent one batch at the start of each window. Eight seconds into a window, a node was stopped cleanly. The senders then trickled old events, with watermarks that stayed behind.
The result came 10.1 s after the window's end, where P37 lets a sender hold it for 3 s beyond the grace. With logs that were busy until the stop, it took 3.1 s.

## Cause

A log's new owner takes all the time since the last entry for an outage, and lets senders catch up for four times as long. A log has no entries while its senders are silent, so eight quiet seconds passed for an outage of eight seconds.
Drains and rebalancing were not hit, because they move a log just after a seal.

## Fix

When a node begins to hand its logs over, each of its groups that has been quiet for half a second appends a seal of no window, as every new owner does too. So the last entry tells when the owner was last at work.
A group does not do that if its appends have stalled, if its senders may be catching up with a real outage, or if its node cannot tell the time. The next owner then waits as before.

At first a retry or a refused batch counted as the end of the quiet, although neither leaves an entry. A tester who did not write the fix showed that on real nodes. Now only batches that were appended count.

The offer does not wait for that entry, so that a slow disk delays no stop. If the entry loses the race with the fence, or the disks are full, the next owner waits as before too.
So it does after a crash, when nobody knows for how long the owner had been gone.

## What remains

The next owner takes the hand-over itself for an outage, since the quiet log gets no further entry. On busy cores, where that takes about a second, the second tester saw results after 3.6 to 6.0 s, and one after 12.1 s in a rolling restart.
The leaving owner could repeat its entry until it is fenced. That was not built. `QuietSendersScenariosTest.norIfTheNextOwnerNeedsOverASecond` is expected to fail.

## Cost

One small entry for each quiet group at a clean stop. Its kind is not new.

## Test

`QuietSendersScenariosTest.aCleanStopDoesNotTurnTheirSilenceIntoAnOutage` took 10.0 s without the fix. `theNextOwnerStillWaitsForWhatAPauseBeforeTheStopHeldUp` fails if the entry is written whatever has happened, and `aRetryJustBeforeACleanStopDoesNotTurnTheirSilenceIntoAnOutage` if a retry counts. On real nodes, the first case then took 3.0 s, in one run.

## Review

A tester who did not write the fix tried it on real nodes, on five cores that also ran integration tests, and found nothing that it had made worse.

Nine clean stops of quiet logs each took at most 4.3 s. They were plain, of two nodes or of all at once, cut short by a kill, with full disks, or beside a paused node, a killed one or a cut link to storage.
None of 32,280 events was lost or counted twice, and no result of 87 windows was wrong. Results were over 11 s late only after the stop of all, and once (11.1 s) after the kill, while the processors were full.
A stop beside a cut link, with busy logs, redated nothing in two runs each before and after the fix. With full processors it redated events in two more runs, and so did a run without the stop.
Ten classes of integration tests passed, among them `ElasticIT`, `LogsIT`, `RecoveryIT` and `FullDisksIT`.

The tester found two gaps.

- A retry just before the stop kept the entry from being written, and the window was held for 10 s in two runs of two. That has been fixed since, and the case then took 2.8 s in one run. Nothing else above was run again after that.
- **A slow hand-over still lets a sender hold a window for too long, which is open.** Four stops gave 3.1, 3.6, 4.8 and 6.0 s, and two rolling restarts 3.4 and 12.1 s. By reading, the entry is written when the hand-over begins, so the next owner takes the hand-over itself for an outage.

Drains were tried only by `ElasticIT`. Not tried was a stop of a group that refuses its senders for lack of memory, which by reading passes for quiet and well.

## How it ended

[The closing rule](../../../decisions/windows/closing-rule.md) was replaced. A slow handover is an outage like any other, so a sender that trickles a backlog can hold the window for five times as long. The test is `QuietSendersScenariosTest.aSlowHandOverHoldsAWindowForAtMostFiveTimesItsLength`.
