# `load --csv` misdates the first events of a large unsorted file

Status: open. Found by an outside test of 0.4.0.

A file had 3,100,000 rows over 31 s, newest first. Its first two windows held 100,000 and 1,000,000 events, and the cluster's held 0 and 1,100,000. The command reported them as redated, but exited with 0. That was so in 2 of 2 runs on three cores. The same rows in order were exact, and so were 1,500,000 unsorted ones.

`Load.play` fixes the shift to the present before it asks for the first row. `EventFile` must read such a file to its end to find that row, and meanwhile the clients' watermarks let the first windows close.

No fix was tried. The shift could be chosen after the first row.

It has no test, since the outcome depends on the machine's speed.
