# Suspicions that nobody has shown

Those who tried to break [the fixes](bugs.md) noted these by reading. None was reproduced, so none has a test. Each needs to be shown and fixed, or refuted.

- With an external BookKeeper, a writer stands still between committing a segment and recording it in the log's anchor, while the metadata goes back. If it wakes just after a takeover has read the anchor,
  and before the new owner has written to it, both may be told that they can go on.

One more was seen, and not traced. With only the mended judge and the fix for punctuality applied to commit d1b29dd, the simulation's seed 59094576 was still late.
