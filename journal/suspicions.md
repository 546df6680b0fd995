# Suspicions that nobody has shown

Those who tried to break [the fixes](bugs.md) noted these by reading. None was reproduced, so none has a test. Each needs to be shown and fixed, or refuted.

- All nodes pause for 4 s just as a window is due, run for 100 ms, and pause for 4 s more. The wait for the next tries now ends 6 s after the grace, which is within the second pause.
  So a group may seal the window as it wakes, and redate a punctual sender whose try missed those 100 ms (P36). Before [the second fix for stalls](bug-stutter-holds-window.md), it waited.

One more was seen, and not traced. With only the mended judge and the fix for punctuality applied to commit d1b29dd, the simulation's seed 59094576 was still late.
