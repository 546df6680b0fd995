# Suspicions that nobody has shown

Those who tried to break [the fixes](bugs.md) noted these by reading. None was reproduced, so none has a test. Each needs to be shown and fixed, or refuted.

- With an external BookKeeper, a writer stands still between committing a segment and recording it in the log's anchor, while the metadata goes back. If it wakes just after a takeover has read the anchor,
  and before the new owner has written to it, both may be told that they can go on.
- For its first seconds, a copy of the cluster counts a real node that was left out as up, and can name its URL to clients. A Java client keeps that URL, and the real node has the same cluster id,
  so the client could later save the copy's events there.
- A try that may differ leaves its digest in one group, although its piece for another group, which has saved that number already, is in a retired region.
  If that other group forgets the session and its tombstone within the hour, the digest vouches for the piece.
- The dashboard calls a single result lost if its range gets 410. It gets that too if the result expires just as the range begins.

One more was seen, and not traced. With only the mended judge and the fix for punctuality applied to commit d1b29dd, the simulation's seed 59094576 was still late.
