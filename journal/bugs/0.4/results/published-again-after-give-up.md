# After give-up, a window could be published a second time

Status: fixed.

Found by the authors, who had described it as a limit. The checks from outside of commit d1b29dd counted it as a bug.

## How it showed

The documents admitted it. When the damaged last entries of a log were given up, the log ended before them. In the results log another result took the same place. In a group's log the events vanished, and the window was published as complete.

## Cause

Recovery gave the indexes of those entries to the next writer.

## Fix

Recovery now keeps the index of each entry that a member can name as damaged, and it becomes [a tombstone](../../../../docs/design/storage.md#entries-that-are-given-up). If the disks cannot say how many entries are gone, the manifest records a gap before the next segment.
For a group one index is enough, since it spoils every window up to the takeover. In the results log the gap covers every window that has ended. The logs of summaries and of large results skip more indexes than a segment can hold.

At first a single tombstone stood for such entries in every log. That failed in three ways:

- Only the first lost result was protected, and the later windows were published again.
- An older result could name an index in the log of summaries or of large results that had since been given to another window's bytes. This was found by reading.
- The tombstone lay at an index where a node that was given up could still hold a real entry. If that node returned, the log looked whole, although all the entries after that one were missing.

Recovery also stopped at the first entry that was given up, and dropped intact ones behind it. It now walks on as far as any member has an entry.

## Cost

The gap may stand for nothing. All windows of the outage then answer 410 although they were never published, even if their events can still be replayed. A group lists its shards as missing up to the takeover, and batches from before it get 409.
Segments in the manifest have a new field.

## Test

`DamagedCopiesTest.damageOnEveryCopyHoldsRecoveryUntilAnOperatorGivesThemUp` and `BadDiskTest.anOperatorCanGiveUpOnTheNodeThatIsAwaited`. For the gap, `BadDiskTest.noIndexIsUsedAgainAfterEveryCopyIsGivenUp` and `aNodeThatReturnsAfterItWasGivenUpDoesNotHideTheLoss`, and on real nodes
`DamagedJournalIT.noWindowIsPublishedAgainAfterEveryCopyOfTheResultsIsGivenUp`. For the walk, `BadDiskTest.anIntactEntryIsKeptThoughTheOneBeforeItIsGivenUp`. The wide gap of the two side logs has no test of its own.

## Review

Someone who did not write the first fix let a node return after it was given up, and put an intact entry behind a lost one. Both broke it, and that person wrote the gap and the longer walk, which nobody else has attacked yet.
