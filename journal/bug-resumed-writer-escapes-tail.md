# A resumed writer can still add to a segment that it has closed

Status: partly fixed.

## How it showed

A writer rolls over after a snapshot of its machine's memory, before its next entry, and is then resumed from that snapshot. [The tail is meant to fence the old ledger](bug-resumed-writer-forgets-roll-over.md).
In two cases the writer's next entry is acknowledged all the same, and the next takeover ends the log before it (P2). Both were found by reading, and shown in process with the roll-over made by hand.

1. The machine goes down once the manifest has the new segment, and before the tail is sent. All three members are up, and none has missed anything.
2. A member gets the tail, but has had nothing of the old ledger, since the writer could not reach it. The resumed writer then reaches this member, and not the third.

As with [any resumed writer](bug-resumed-writer.md), this lasts until its node reaches the metadata.

## Cause

1. The manifest closes the old segment, but only the tail tells the members, and it comes later.
2. `BookieGuard.fenceBefore` fenced only the ledgers that this run had seen.

## Fix

The second case is fixed. No fix was tried for the first, and the argument that none is possible for the resumed writer does not cover it.

1. The members have the new ledger's marker before the manifest changes, unless the log moves to other nodes. But the marker cannot simply fence the old ledger, since an honest writer uses both while it waits for the metadata.
   The writer could announce the roll-over to the old members first, and name it in each later append. They could then refuse an append that does not name it.
2. The bookie keeps, for each log, the newest ledger of which it has been sent a tail, and refuses appends to any before it.

## Cost

None.

## Test

In `ResumedWriterTest`, `norThroughAMemberThatHasTheTailButNothingOfTheOldLedger` shows the fix, and `norToOneThatItClosedJustBeforeItWentDown` is expected to fail.
