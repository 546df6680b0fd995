# After give-up, a window could be published a second time

Status: partly fixed.

## How it showed

The documents admitted it. When the damaged last entries of a log were given up, the log ended before them. In the results log another result took the same place. In a group's log the events vanished, and the window was published as complete.

## Cause

Recovery gave the indexes of those entries to the next writer.

## Fix

Recovery now keeps the index of each entry that a member can name as damaged, and it becomes [a tombstone](../docs/storage.md#entries-that-are-given-up). If the disks cannot say how many entries are gone, one tombstone stands for them.
For a group that is enough, since it spoils every window up to the takeover.

In the results log it protects only the first lost window. No disk knows how far the log went. Marking every window up to the present as lost would be safe, but would discard the results of the whole outage, which were
never published and can still be made. That was not done.

## Cost

The single tombstone may stand for nothing. A result that was never published then answers 410, the windows of the outage are partial, and batches from before the takeover get 409.

## Test

`DamagedCopiesTest.damageOnEveryCopyHoldsRecoveryUntilAnOperatorGivesThemUp` and `BadDiskTest.anOperatorCanGiveUpOnTheNodeThatIsAwaited`. `BadDiskTest.noIndexIsUsedAgainAfterEveryCopyIsGivenUp` shows what remains, and is expected to fail.
