# `load --csv` misdated the first events of a large unsorted file

Status: fixed. Found by an outside test of 0.4.0.

## How it showed

A file had 3,100,000 rows over 31 s, newest first. Its first two windows held 100,000 and 1,000,000 events, and the cluster's held 0 and 1,100,000. The command reported them as redated, but exited with 0. That was so in 2 of 2 runs on three cores. The same rows in order were exact, and so were 1,500,000 unsorted ones.

## Cause

`EventFile` checked the file in a first pass, and sorted it in a second, while it was being sent. Such a file must be read to its end to find its first row, and meanwhile the clients' watermarks let the first windows close.

## Fix

One pass now checks the rows and gives them to `fold`'s sorter, in slices of 10 ms. Sending begins when the first slice is in hand. The second pass and the copy of a pipe are gone.

Choosing the shift after the first row would have taken one line. But such a file would still have had to fit the heap as objects.

## Cost

A file with over 32 MB of events needs about its own size in the temporary folder, even if it is sorted.

## Test

`EventFileTest.aFileThatIsNewestFirstIsInOrderOnceItIsSurveyed` empties the file before it asks for a row, so it does not depend on the machine's speed. It failed before.
