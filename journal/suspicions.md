# Suspicions that nobody has shown

Those who tried to break [the fixes](bugs.md) noted these by reading, or saw them in runs that nobody traced. None was reproduced, so none has a test. Each needs to be shown and fixed, or refuted.

- A sender whose events always come a second late may still count as punctual. After a long outage its events then pass for a backlog, and each window waits for them, for up to four times the outage.
  Seed 740024901 at 172362dd showed results 1.6 s late for that reason, for longer than the simulation's judge allows, though within P36 and P59. How that sender came to count as punctual was not traced, and the seed has taken another course since.
- After a slow answer the `Pacer` holds a busy source back for at least 500 ms, and `SealPolicy` takes 500 ms without a batch for the end of a backlog. So a lone heavy sender that is still catching up 4.5 s after an outage
  could have the rest redated (P36). Two runs on real nodes, after a pause of 20 s, redated nothing.

## Seen, but not traced

