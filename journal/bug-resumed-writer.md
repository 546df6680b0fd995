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
- The bookie on the writer's own machine went back too, and takes the new bytes. So a takeover believes no entry from a bookie that is behind its marks. Once that bookie has noticed,
  it drops what came into open ledgers after the last mark that it remembers, fetches that again, and stops its node's writers.

What remains needs a second member that has missed everything since the snapshot. It takes the new entries, and they are acknowledged in the places of older ones. In the same way an old writer can
get entries acknowledged in a ledger whose fence the resumed bookie has forgotten. This lasts until the resumed node reaches the metadata. Unacknowledged bytes can also stay in a copy, and be read from it, if it took them
and its process never finds the forgotten marks: because it is restarted first, or because the writer ran in another process. An external BookKeeper makes none of these checks.

One fix is left to try. A bookie whose clocks have jumped could refuse appends until it has left a mark. That would stop receipts when a pause or a step of the clock meets an outage of the voters, and it would miss a resume that no clock shows.

## Cost

An entry that is sent a second time is read from the store. A roll-over reads its members' histories. A takeover waits for a member's mark before it uses that member's entries. None of this was measured.

## Test

In `ResumedWriterTest`: `itWritesOverNoEntry`, `itDoesNotCloseItsSegmentBelowWhatAMemberHasRecorded` and `whatItsOwnBookieTookAfterTheResumeIsNeitherBelievedNorKept`.
They build the state by hand. `itAcknowledgesNothingBesideAMemberThatMissedAllSinceTheSnapshot` shows what remains, and is expected to fail.

With real nodes and CRIU, three runs of three then kept every receipt. In two of them the resumed node still owned its group, and its writer was fenced at once.

## Review

Someone else only read the fix. A bookie cuts nothing back unless the metadata has a mark of its own run that is higher than any it has tried to write, so a write that timed out, a restart, a restore or a cold copy cannot set that off.
With one resumed machine, each acknowledged entry that is cut has another copy, but the cut [can take the last one](suspicions.md) if that copy is lost or resumed too.
