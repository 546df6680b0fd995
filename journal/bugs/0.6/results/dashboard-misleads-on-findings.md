# The dashboard misled about findings in a range, and after a second load

Status: fixed in 0.6. A finding that lasts says "since", a range shows a change's worst window, and the newest findings come first.

An outside review tried the dashboard of 0.5.0 as an operator would. Every figure agreed with the API, but three things misled.

| Seen | Cause | Fix |
|---|---|---|
| In a range, an incident that was still going read "00:02:30 – 00:03:00", like one that had ended. | The code compared the finding's last window with `answer.window`, which a range lacks. | A finding lasts if the last result in hand lists it. |
| A region whose windows failed 10, 20, 20, 20, 20 and 10% read "10% failed". | Only the last window was kept, and that is often the one in which the incident ended. | The worst is kept: the highest for a rise, the lowest for a silence. |
| A second `load` buried a planted incident under 140 other findings. | Each run had a new seed, so every merchant was renamed. The findings were true. | `load` has a fixed default seed, and the newest findings come first. |

Keeping only the merchants' names would not have been enough: the seed also chooses each region's latency and each source's size, so regions would have turned "slow". `bench` and `torture` start clusters of their own, and keep their new seeds.

## Smaller faults of the same review

- "Other sum…" moved by an hour in the hour that occurs twice when the clocks go back. Of two readings of a local time, the dialog now takes the one nearer to what it offered.
- On a young cluster it offered a range from before the first window.
- A focused link in the findings changed its target, since elements are reused by their place.
- J focused a row behind an open panel, and the disabled "Later" paused a live page.
- With two nodes down, a sum failed with only "log summaries: no answer came in time".
- Long charts dropped the ended findings without a word.
- On a phone, a merchant's charts lay below a long table, and the header and the legend wrapped badly.
- On the page's own background, five light chips had a contrast of 4.25 to 4.36. Their tint is now 7% in place of 12%.

`DashboardModulesIT` tests each of these in Chromium, and `LoadIT.aSecondLoadHasTheSameMerchants` the seed.
