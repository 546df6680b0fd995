# Suspicions that nobody has shown

Those who tried to break Magpie and [the fixes](bugs.md) noted these by reading, or saw them in single runs that nobody traced. None has a test. Each needs to be shown and fixed, or refuted.

## Seen, but not traced

- At commit `febfd083`, `scripts/simulate 1462` fails its check of progress: 9 s after a takeover that ended an outage of 10 s, that group still sealed each window 0.7 to 1 s late, with a grace of 0.
  That looks like the wait for a backlog, which may last four times the outage, while the check excuses only 4.5 s. Whether the wait or the check is wrong is not settled. The seed passes now only because [an unrelated change](bug-large-result-needs-quorum.md) was undone.
- In one run of the drill `certificates` on crowded cores, results stopped for 15 s after the clean stop of the node that led the metadata, where the check of P69 allows 11.
  An election interrupted the handover of five groups, but all were served again after 4 s. Receipts went on, and one window stayed open for the whole time. No result was partial. A run alone on its cores passed.
- With two of five nodes paused, a partial result took 11.2 s, where P62 allows 11.
- On a link of 25 kbit/s, the Java client had receipts for 12,000 events in a run in which it had 16,550 before [its timeout was capped](bug-client-waits-ten-seconds.md). At 10, 50 and 100 kbit/s the two were about equal.
- The servers take [17% more CPU](cost-of-the-fixes.md#after-the-fixes-of-format-7) than before the fixes, which an earlier measurement did not show.
