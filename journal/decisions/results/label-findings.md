# Findings for labels

Status: in force. Each row of a view is judged by the regions' rules, at three percentiles, beside the result's path, and is listed in the next result.

## The problem

A deploy that slows one endpoint from 60 to 360 ms moves no region's p99. It must show within 30 s with no setting, while 200 endpoints of very uneven size show nothing for half an hour.

## The design

`UsualTraffic` and `UsualShare` were cut out of the regions' and the merchants' baselines, and labels use both. The test for a heavy tail is now binomial for regions too, since Poisson's bound is weak for a median.

- **Views are folded after the result,** so their findings come in the next one. A result takes what is ready, and waits for nothing. A new publisher reads the state from the last entry, and skips the one window whose result it did not make.
- **A new value is judged by its key's usual rows of the past,** not by the other rows of its window, since after a full deploy there are none.
- **A new value does not surge for an hour,** or every good deploy would be a finding.
- **A surge is a share of the key's own events,** so that a label which senders begin to set raises nothing. In a view with conditions it is a share of all events, or a rise of all its rows would be missed.
- **The state goes by 60 bits of each name's digest,** about 87 bytes a value. It is in every result's entry, which makes 19 KB for 218 values, and at most 157 KB.

## Which percentiles

I began with the median and the p99. On a real cluster the first deploy then showed after 29.5 s: a window in which the endpoint was slow for 88% of the time was not enough. Half of all ordinary events exceed the median, so each says little, and the p99 of 60 events is their maximum.

[Sensitivity.java](label-findings/Sensitivity.java) counts, of 30 seeds, those in which one window shows the incident after two minutes of baseline.

| Events of the value in a window | Six times as slow: p50 and p99 | with p90 | 300 ms more: p50 and p99 | with p90 | 5 to 40% failed |
|--:|--:|--:|--:|--:|--:|
| 10 | 0 | 0 | 2 | 2 | 0 |
| 15 | 2 | 4 | 11 | 15 | 0 |
| 20 | 4 | 17 | 8 | 28 | 0 |
| 30 | 5 | 29 | 6 | 30 | 0 |
| 50 | 26 | 30 | 27 | 30 | 5 |
| 100 | 30 | 30 | 30 | 30 | 30 |

**Open:** evidence does not add up over windows, so a smaller value is found only by luck. A canary too small to be found becomes its own baseline after 100 events.

## On a real cluster

[service.py](label-findings/service.py) sends 500 events a second as JSON, with default settings, on a machine with 60 to 180 runnable threads on 32 cores. The endpoint has 65 events in a window. Times run from an incident's start to its finding in `/v1/changes`.

| Incident | Without p90 | With it |
|---|---|---|
| The deploy | 29.5, 22.8, 23.3, 21.5 s | 18.3, 21.5, 23.3, 15.5, 22.3, 20.3 s |
| One network's declines, as a status, with one view | 17.5, 17.5, 13.8, 16.0 s | 14.8 s |
| The same as failures, without a view | 18.8 s | 15.5 s |

Half an hour of its ordinary traffic showed nothing. That run had the version without p90.
`LabelFindingsTest` has four generated half hours, of 100 to 10,000 events a window, without a finding. Three bugs were planted together: no value is new, a backlog counts, and a new publisher drops the state. The tests for each failed.

The time that judging takes was not measured.
