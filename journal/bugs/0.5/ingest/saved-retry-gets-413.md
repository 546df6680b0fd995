# A saved batch can get 413 when it is retried in columns

Status: fixed. Found by an outside test of the core.

A client saved 48,000 events with names of 24 bytes as rows, in 1.3 MB, and missed the receipt. Its retry in columns, of 240 KB, got 413. The binary protocol says that no try is saved then, so it sent both halves anew, and complete results had 96,000 events. That was so in 2 of 2 runs, and not with 40,000 events. Our libraries repeat the same bytes, and are safe.

`Batch` measures rows by their real size, but charges each event in columns its name and 21 bytes. `BinarySession` passes the parser's refusal on without asking the group.

## Fix

Two were weighed, and both were needed.

- **One measure.** Columns whose estimate exceeds the limit are written out as rows, and judged by that size. They also travel as rows, since an owner of 0.4 would refuse them, and with them the whole message.
  That alone does not close the gap: columns can also be larger than rows, and a watermark can add a few bytes to a retry.
- **Withdraw first.** In the binary protocol, a 413 of the parser now follows a withdrawal. The events cannot be read, so the frame's head gives a stand-in that passes for any try, and goes to all groups of the source. If one has saved a try, the answer is 409.

Over HTTP the parser's 413 still speaks for one try, as the guide has always said. A body that is too large for the node is not read, so its number is not known.

## Cost

Such a batch is encoded once more at the node. A refused one costs an entry in each of its groups, and needs them to be up. Its number is used up. Nothing was measured.

## Test

`BatchTest.aBatchThatFitsInRowsIsNotTooLargeInColumns` was expected to fail, and passes. `BinaryTest.aBatchThatIsTooLargeToReadGetsTheAnswerOfItsGroups` and `RegionScenariosTest.anUnreadBatchIsCalledTooLargeOnlyIfNoTryOfItIsEverSaved` have the withdrawal.
On three real nodes the finder's retry now gets its receipt, and the 48,000 events count once.
