# Suspicions that nobody has shown

Those who tried to break [the fixes](bugs.md) noted these by reading. None was reproduced, so none has a test. Each needs to be shown and fixed, or refuted.

- A process that stands still just after a tenure has found it not replaced, and wakes after its replacement has taken the log over, fences that one within the same epoch. If each run claimed
  its own logs anew when it starts, the old epoch would be refused.

One more was seen, and not traced. With only the mended judge and the fix for punctuality applied to commit d1b29dd, the simulation's seed 59094576 was still late.
