# Leading with the incident

Status: in force. From the results alone, grouped by kind, and kept until it ends. It replaces the p99 badge.

## The problem

An operator planted six incidents in 0.3.0. The dashboard flagged one, with a calm blue badge, and showed a surge as "new" for one window. It missed the other four.
`top` needed about 39 lines and over 80 columns. Results now carry [changes](baseline.md) and suspects, and the question was how to show them.

## Choices

- **Where findings come from.** The page could poll `/v1/changes`, or work out changes from its own history, as the old badge did with the median of its chart.
  That median moved with the chosen span, and took a long incident for normal. The page now reads only the results' own fields, so a link to a past window
  shows what was known then, and it agrees with the alerts. The badge's own rule is deleted.
- **When a finding ends.** A change has its hysteresis in the baseline. A suspect is a proof about one window, so a small one may be missing from the next.
  Both views keep it until three whole windows have lacked it. Partial and cut-short windows do not count. Three is a judgement, and was not measured.
  The rule is written twice, in `episodes.js` and in `Findings`: carrying old suspects in a result would make it claim what its own events do not prove.
- **Many suspects.** A failing region can make suspects of all its servers. One list by rank would push a second cause off a phone, so findings are grouped by kind,
  and each kind is cut by itself.
- **80 by 24.** `top` asks `stty` for the size, and takes the most rows that fit. A fixed 24 lines would waste a large terminal. Three percentiles with exact bounds do not fit in 80 columns,
  so it shows only the bounds, rounded outwards to three digits. Pipes and `--rows` keep the full table.
- **The demo** uses the load generator's incidents, so the nodes know nothing of its story. It plays once, and the dashboard keeps the ended findings as links.

## What was seen

In one demo at 20,000 events a second on two cores, the findings were the surge, the slow server (at least 48 times the overall rate), its region,
and the merchant with about 50 of 100,000 requests in a window (about 400 times). The windows around the killed node were complete, had no redated event, and passed the replay.

In two of three demos on those cores, one or two windows at the very start were cut short, and the dashboard kept a notice of that. [The cause](../../bugs/0.4/windows/first-windows-cut-short.md) was found later.

## Wrong guesses

- With six incidents at once, about 20 failing servers took turns in a result's ten places. The page called some of them "ended", and they pushed the surge, which had ended, off that list.
  A full list now clears nobody, and ended findings are cut by kind too. In the same run one long name made every line of `top` wrap, so names are now its last column.
- The first text said that a merchant which had never been seen "usually" had 11.8 requests a second. That figure is the bound on unlisted merchants. It now says "at most".
- Hiding a chart's tooltip on a scroll seemed enough for phones. But a touched chart stays hovered, so its next redraw would show the tooltip again. It now stays hidden until the pointer moves.
