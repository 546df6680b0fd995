# What has changed, and the baseline

Status: partly overturned. Averages that freeze during a change, stored in each result's entry. Later: [Changes are found in marked windows too](findings-in-marked-windows.md).

## The problem

In an on-call trial, the third largest merchant vanished and a region fell silent, and the page stayed green. The dashboard compared each window with the one before, so a surge read "▼ 0.5%" after 20 s.
Changes need a baseline that an incident does not drag along, and the same answer from every node and through restarts.

## Where it lives

Only the last option was built.

| Option | Why not, or why |
|---|---|
| Each node works it out from the results that it has seen | Nodes that started at different times disagree. |
| A median of the last N results, without state | An incident of N/2 windows becomes the baseline, and a new publisher must first read N results. |
| A document in the metadata | It can disagree with the results log, and puts the voters on a result's path. |
| **In each result's own entry** | Chosen. One append stores both, and a new publisher reads the last entry anyway. |

It takes 4,187 bytes at the reference load, beside 15,400 of JSON, and is kept as long: a quarter more disk for results. Nearly all of it is the names of the top 100.
While it does not change, as in an outage or after a leap of the clock, entries only point to the last one that has it. The changes themselves are a field of the result, so the stream, history and `/metrics` have them with no second request.

## How it resists an incident

Each figure is an average over about 90 windows, weighted by their events, so the short first window of a cluster soon counts for nothing. It is frozen while it is listed as changed.
A milder rise counts as at most 20%. A fall is not capped, or the slow first windows of a cold service would be the baseline for hours. The p99 is also frozen while its region fails, since fast failures would lower it and the recovery would then look slow.

Merchants are kept as shares. One has changed only if both its count and its odds against the others have. By counts alone the morning would list all hundred, and by shares alone the end of one huge surge would.

A change that is meant must end some time. Six hours is a guess: longer than most incidents, and shorter than a night. Retiring a silent region ends its change at once.

## False alarms

With the random mixes of [`OrdinaryTrafficTest`](suspects.md#whom-to-list):

| `sources_silent` begins when the missing sources exceed | Seeds with a false change |
|---|--:|
| 5% of the usual, five times their usual variation, and for sparse sources five times the square root | 19 of 1,500 |
| **that, plus those that would be idle at the window's lower traffic** | 0 of 10,000 |

The wrong guess was that the number of sources does not depend on the rate. All 19 had sources with one to three events a window, and traffic that ebbed. No other kind ever began falsely.
This traffic has independent events. Real traffic comes in bursts, and was not tried.

## Alerts and the histogram

A rule in PromQL over the percentiles would need its own baseline, which an incident drags along, and would not know the bounds. So the rules only ask whether a result has listed something for 20 s.

Counts for a histogram in each result would have cost about 1 KB a result, and time at the close. `/metrics` reads them from the stored summaries instead, and only on nodes that are asked for the answer.

## On a cluster

In [the same run](suspects.md#on-a-cluster), each incident began in the middle of a 10 s window. The surge and the failures were listed in that window, and the vanished merchant, the silent region and its 21 sources in the next.
Nothing else was listed. The publisher was killed and restarted during the failures, and all three nodes then gave the same bytes, with the same `since`. A real Prometheus fired one alert for each of these five and for both suspects, within 45 s of the onset, and no other.

## The finer rules in 0.6

A quiet region's limit can be of no use once it gets four times its usual events, of under 1,000 a window. If over a third of them are slow, that window's p99 is the limit for the time being, while the usual p99 stays. This applies in windows that [teach the baseline nothing](../../../docs/reference/suspects.md#the-baseline), and in others if the region usually has only a handful of events.

More than 1% of ordinary events may exceed a limit that was learnt from few events, or that is out of date. A name's share is then taken to be that much higher, so nobody is blamed who is as fast as the rest of the region. Summaries do not tell a name's region, so the one with the highest share counts.

Labels' findings follow the other changes, with up to 20 of each kind, most events first. But slow ones go by their `q` before that, and failing ones by their events times the square of the rise. Each has the `events` and `amounts` (up to eight units) of one `window`, which is normally the one before the result's.

Only a region that has had no other window yet takes its `slow_us` from windows that teach the baseline nothing. A window that is over a third below a region's p99 or failed share counts for at most two usual ones. A milder rise of a p99 or a share counts as at most 20%, plus what luck explains. So in a busy region a settled p99 needs about an hour of 10 s windows to double.
