# Suspicions that nobody has shown

Those who tried to break Magpie and [the fixes](bugs.md) noted these by reading, or saw them in single runs that nobody traced. None has a test. Each needs to be shown and fixed, or refuted.

## Seen, but not traced

- After a crash of all five nodes, [a check](../audit/checks/2027-01-06-repeated.md) found the cluster well only after 90.1 s, where P59 allows 90 (seed 9204, not repeated). Results had caught up after 46 s, and then stayed 3 to 6 s late.
  They were about as late before the first fault, so the five nodes' four cores may be the cause. But that run's median delay was 5.9 s, against 3.6 s in a like run before the last fixes, so one of those may have lengthened the waits.
- With two of five nodes paused, a partial result took 11.2 s, where P62 allows 11.
- On a link of 25 kbit/s, the Java client had receipts for 12,000 events in a run in which it had 16,550 before [its timeout was capped](bug-client-waits-ten-seconds.md). At 10, 50 and 100 kbit/s the two were about equal.
- The servers take [17% more CPU](cost-of-the-fixes.md#after-the-fixes-of-format-7) than before the fixes, which an earlier measurement did not show.
