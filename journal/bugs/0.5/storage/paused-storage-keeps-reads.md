# A paused storage node made its readers keep their reads

Status: fixed. Found by [filling all budgets at once](../../../decisions/ingest/memory-budgets.md#all-at-once).

While one storage node was paused for four seconds, a small node held 18 MB of entries that nobody needed. Its direct memory then went from 23 MB to 47 of its 48. It did not exit.

A read asks another holder after 100 ms. The call to the silent one stays open for four seconds, and kept the whole read alive, with the entries that the other had sent.
By reading, the rise of the direct memory came from the late answers, which all waited for one thread.

## Fix

A read lets go of its entries once it has passed them on. Answers that wait for a thread may take an eighth of the direct memory, and further ones count as not answered.
In the same run the direct memory then stayed at 26 MB.

## Cost

A small node that is far behind with its reads may have to ask again.

## Test

`SlowReadTest.aCallThatASilentHolderLeavesOpenKeepsNoEntriesAlive`. The bound on late answers has no test but that run.
