# A resumed writer could still add to a segment that it had closed

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A writer rolls over after a snapshot of its machine's memory, before its next entry, and is then resumed from that snapshot. [The tail is meant to fence the old ledger](resumed-writer-forgets-roll-over.md).
In two cases the writer's next entry was acknowledged all the same, and the next takeover ended the log before it (P2). Both were found by reading, and shown in process with the roll-over made by hand.

1. The machine goes down once the manifest has the new segment, and before the tail is sent. All three members are up, and none has missed anything.
2. A member gets the tail, but has had nothing of the old ledger, since the writer could not reach it. The resumed writer then reaches this member, and not the third.

## Cause

1. The manifest closed the old segment, but only the tail told the members, and it comes later.
2. `BookieGuard.fenceBefore` fenced only the ledgers that this run had seen.

## Fix

1. The writer now announces a roll-over to the old members before it records it. The announcement cannot be a fence, since an honest writer uses both ledgers while it waits for the metadata.
   So each append says how many roll-overs its writer has announced for that ledger, and a bookie refuses one that counts fewer than it has heard of. Like a fence, the count needs no disk.
   The writer announces only once it writes to both ledgers. So any snapshot either knows the new ledger or has the old count.
2. The bookie keeps, for each log, the newest ledger of which it has been sent a tail, and refuses appends to any before it.

Two further ways round the announcement were found by the author, by reading, and closed with it:

- A resumed writer that rolls over by itself would reach the forgotten count. So a writer reads the manifest before it announces, and stops if its segment is closed.
- The old members may have taken an entry before the announcement, and a resumed writer may need only its own bookie to acknowledge it. So the writer also waits until the new ledger has the entries that were pending.

The writer waits for neither the announcement nor those entries for more than 200 ms, because a log must be able to move away from silent members. A member that has got no announcement, no tail and no entry
has missed all since the snapshot, which is [the case that remains open](../../terms/resumed-writer.md#why-no-fix-is-possible).

The marker of the new ledger could not serve as the announcement. A deposed writer sends markers too, and would stop its successor with them.

## Cost

A roll-over takes one more read of the manifest, beside those of the histories, and one more round trip to the old members, or one sync if entries are pending. Beside a member that has just fallen silent it takes 200 ms longer. Appends go on meanwhile. None of this was measured.

The protocol of the bookies has changed: the key of an append gives four of its bytes to the count, which leaves eight for the addressee's name. Neither an external BookKeeper nor the simulation has announcements.

## Test

In `ResumedWriterTest`, `theMembersKnowOfARollOverBeforeTheManifestDoes` has a real writer roll over without sending its tail, and sends the resumed writer's entry by hand.
`aResumedWriterAddsNothingToASegmentThatItClosedJustBeforeItWentDown` has a real resumed writer, and makes the roll-over by hand, which now includes the announcement.
`itAnnouncesNoRollOverOfASegmentThatIsClosed` covers the read of the manifest, `aRollOverWaitsForItsPendingEntriesToReachTheNewLedger` the wait for pending entries, and `aResumedWriterAddsNothingThroughAMemberThatHasTheTailButNothingOfTheOldLedger` the second case.

## Review

A tester who did not write the fix showed the first case on real nodes. CRIU took a snapshot of a writer, a proxy killed it as it sent the next roll-over's tail, and it was resumed without the metadata.
Before the fix, its next event got a receipt and was missing from the replay. With the fix it got no receipt. Each build ran once with a bookie on the writer's machine, and once without.

No event was lost while segments rolled over every two seconds, under 145 random faults and recoveries on five nodes, and 69 with an external BookKeeper. The limit of 200 ms was only read.

The change to the key did not raise `Version.FORMAT`. Builds from before and after it therefore joined one cluster and refused each other's appends, so a rolling upgrade between them stalled.

`aResumedWriterAddsNothingToASegmentThatItClosedJustBeforeItWentDown` now sends the announcement itself, so it alone would not notice a writer that announces nothing. `theMembersKnowOfARollOverBeforeTheManifestDoes` would, and together they are as strict as before.
`SimulatedBookie` counts no roll-overs, and so behaves as it did.
