# Suspicions that nobody has shown

Those who tried to break [the fixes](bugs.md) noted these by reading. None was reproduced, so none has a test. Each needs to be shown and fixed, or refuted.

- For its first seconds, a copy of the cluster counts a real node that was left out as up, and can name its URL to clients. A Java client keeps that URL, and the real node has the same cluster id,
  so the client could later save the copy's events there.
- All nodes pause for 4 s just as a window is due, run for 100 ms, and pause for 4 s more. The wait for the next tries now ends 6 s after the grace, which is within the second pause.
  So a group may seal the window as it wakes, and redate a punctual sender whose try missed those 100 ms (P36). Before [the second fix for stalls](bug-stutter-holds-window.md), it waited.
- A resumed bookie cuts its copies back without asking whether another copy is left. Members a and b acknowledge entries that c lacks, and a is snapshotted before a mark has recorded them. Then a is resumed, and b is resumed too or loses its disk.
  The cut removes the last copy of entries from before the snapshot. That is about a second's worth, or all since the last mark if the metadata was out of reach. Setting the entries aside would keep them for an operator.
- A node starts on metadata that is too old to know it, records its start, and is killed before it has registered. At its next start the metadata knows of that start and has no such member,
  so the node is told that it was removed and should empty its folder, which may hold the only copies of entries.

One more was seen, and not traced. With only the mended judge and the fix for punctuality applied to commit d1b29dd, the simulation's seed 59094576 was still late.
