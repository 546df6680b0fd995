# A writer that was resumed from a snapshot wrote over its own entries

Status: partly fixed.

## How it showed

A node that owned a group was put back to a snapshot with its memory. The voters [noticed and waited](bug-reverted-machine-stays-proven.md), and yet 784 of 2,144 events with a receipt were gone.
That group was never taken over. Nothing was lost when the node had lost the group while the snapshot was being taken.

## Cause

The log's writer went back with its machine, and appends do not wait for the voters. It used the ids of entries that it had acknowledged after the snapshot once more, and the bookies stored the new bytes over the old.
When the metadata returned, it closed its segment where it believed the log to end. Every guard had looked at bookies and voters that go back, and none at a writer.

## Fix

- A bookie that is sent other bytes under an id that it has taken fences the ledger.
- A writer closes no segment in which a member has recorded more entries than the writer remembers sending it.
- The bookie on the writer's own machine went back too, and would take the new bytes. So it is sent an entry only once a member on another machine has synced it.
  At first it took them, and dropped them when it found that it had been put back. That left wrong bytes if it was restarted first, and [could drop a last copy](bug-resumed-bookie-drops-last-copy.md).
- A takeover believes no bookie that is behind its marks, and a bookie that finds itself behind them stops its node's writers.

What remains needs a second member that has missed everything since the snapshot. It takes the new entries, and they are acknowledged in the places of older ones. In the same way an old writer can
get entries acknowledged in a ledger whose fence the resumed bookie has forgotten. This lasts until the resumed node reaches the metadata. An external BookKeeper makes none of these checks.

## Cost

If the writer's machine is a member, which is the rule, a receipt now waits for the slower of the two other members, or for two syncs in a row if that is sooner. It used to wait for the second fastest of three syncs.
With one member down, a receipt therefore takes twice as long. An entry that is sent a second time is read from the store. A roll-over reads its members' histories. A takeover waits for a member's mark before it uses that member's entries. None of this was measured.

## Test

In `ResumedWriterTest`: `itWritesOverNoEntry`, `itDoesNotCloseItsSegmentBelowWhatAMemberHasRecorded` and `itsOwnBookieIsLeftWithNoWrongBytes`.
They build the state by hand. `itAcknowledgesNothingBesideAMemberThatMissedAllSinceTheSnapshot` shows what remains, and is expected to fail.

With real nodes and CRIU, three runs of three then kept every receipt. In two of them the resumed node still owned its group, and its writer was fenced at once.

## Review

Someone else only read the first fix, and found that its cut could take the last copy of an entry.
