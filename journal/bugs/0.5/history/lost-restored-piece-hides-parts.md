# A lost restored piece hid the finer ones that remained

Status: fixed.

## How it showed

By reading, while the backup was made to trust what a range says it lacks. A test then lost three coarse pieces, and a rollup had 0 of 408 events although every hour was intact.

## Cause

A reader took the longest piece that fitted, and called all its windows lost if that entry was.

## Fix

It is folded from shorter pieces. If its first and shortest part is lost too, it counts as lost whole, as in the cluster's own history. Otherwise the loss of the whole log would turn a long range into thousands of reads, and so into 503.

## Cost

One more read for each lost piece.

## Test

`RestoreCommandTest.aCoarsePieceThatIsLostIsFoldedFromTheFinerOnes`, which failed before.
