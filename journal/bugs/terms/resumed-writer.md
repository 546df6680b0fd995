# A writer that was resumed from a snapshot wrote over its own entries

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md) since 0.6.

In 0.5.0 it was: partly fixed. It remains where a receipt takes two copies, and [no fix exists there](../../decisions/storage/resumes-by-deployment.md#the-proof-for-each-default).

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A node that owned a group was put back to a snapshot with its memory. The voters [noticed and waited](reverted-machine-stays-proven.md), and yet 784 of 2,144 events with a receipt were gone.
That group was never taken over. Nothing was lost when the node had lost the group while the snapshot was being taken.

## Cause

The log's writer went back with its machine, and appends do not wait for the voters. It used the ids of entries that it had acknowledged after the snapshot once more, and the bookies stored the new bytes over the old.
When the metadata returned, it closed its segment where it believed the log to end. Every guard had looked at bookies and voters that go back, and none at a writer.

## Fix

- A bookie that is sent other bytes under an id that it has taken fences the ledger.
- A writer closes no segment in which a member has recorded more entries than the writer remembers sending it.
- The bookie on the writer's own machine went back too, and would take the new bytes. So it is sent an entry only once a member on another machine has synced it.
  At first it took them, and dropped them when it found that it had been put back. That left wrong bytes if it was restarted first, and [could drop a last copy](../0.4/storage/resumed-bookie-drops-last-copy.md).
- A takeover believes no bookie that is behind its marks, and a bookie that finds itself behind them stops its node's writers.
- A second member that has missed everything since the snapshot cannot tell the new entries from the old. So a bookie that has neither taken an append nor reached the metadata or most of the storage machines for 30 s takes no more appends to the ledgers from before.
  The writer must then roll over, which needs the metadata, and is checked as above. The bookie still vouches for what it never had, so takeovers wait no more than before.

What remains is a second member that has missed everything since the snapshot and does not know it: it was away for under 30 s, its clock stood still, or only the writer's entries did not reach it. It takes the new entries in the places of older ones,
and they can be acknowledged. In the same way an old writer can get entries acknowledged in a ledger whose fence the resumed bookie has forgotten. This lasts until the resumed node reaches the metadata. An external BookKeeper makes none of these checks.

## Why no fix is possible

Take machines a, b and c, with the writer on a. In the first run, b crashes at some moment t. That is one fault, so a and c must go on giving receipts and complete results (P60).

In the second run, a's snapshot is taken at t, and c is paused together with its clocks. That too is one fault, so a and b must go on, and give a receipt for an event e (P60). Then b crashes, a is resumed from the snapshot, and c wakes.
Now a and c have the same memory, disks and clocks as in the first run, and get the same messages. That includes their voters. So they go on as they must there, and publish e's window as complete without e, which breaks P2.

The argument assumes nothing of the protocol. To wait for b in both runs breaks P60 in the first, and to withhold e's receipt breaks it in the second. If c's clock runs, c can tell that it was away, and a limit on that time catches the longer absences.
A limit cannot catch them all, unless every receipt that lacks one member waits for as long. A limit for each pair of nodes would also catch a single link that is cut. It was not built, since it needs each append to prove its age.

## Cost

If the writer's machine is a member, which is the rule, a receipt now waits for the slower of the two other members, or for two syncs in a row if that is sooner. It used to wait for the second fastest of three syncs.
With one member down, a receipt therefore takes twice as long. An entry that is sent a second time is read from the store. A roll-over reads its members' histories. A takeover waits for a member's mark before it uses that member's entries. None of this was measured.

A bookie that was paused or cut off for 30 s seems down until it has reached the voters, and its logs then roll over.

## Test

In `ResumedWriterTest`: `itWritesOverNoEntry`, `itDoesNotCloseItsSegmentBelowWhatAMemberHasRecorded` and `itsOwnBookieIsLeftWithNoWrongBytes`.
`aMemberThatWasAwayForLongTakesNoMoreOfItsLedger` and `aMemberThatWasAwayStillVouchesAndTakesNewLedgers` cover the second member. They build the state by hand. `itAcknowledgesNothingBesideAMemberThatMissedAllSinceTheSnapshot` shows what remains, and is expected to fail.

With real nodes and CRIU, three runs of three then kept every receipt. In two of them the resumed node still owned its group, and its writer was fenced at once.

## Review

Someone else only read the first fix, and found that its cut could take the last copy of an entry.
A second reviewer read the second write and its stand-in for stalls, memory and false blame, and found none. One more run with CRIU kept all 2,212 receipts.
That review found [a forgotten roll-over](../0.4/storage/resumed-writer-forgets-roll-over.md), which got round all the guards, and [idle bookies that stopped without the voters](../0.4/voters/idle-bookie-needs-voters.md).

## With four copies

The proof above is about three machines, and stands for three copies, as does the test that is expected to fail. [Four copies](../../decisions/storage/four-copies.md) end the bug, and `TwoVersionsTest.aResumedWriterAcknowledgesNothingBesideAMemberThatMissedAll` tells the same story with them.
In 0.4.0, the deployment that removed it was storage on five or more machines that do not lie in exactly three zones, or `copies = 4` on four or more.
