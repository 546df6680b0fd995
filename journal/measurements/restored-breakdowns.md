# A restored breakdown can have other rows, but its bounds hold

Status: a measurement. The difference that a tester saw was reproduced. Every bound held, on the original and on two restored clusters.

[The outside test of labels](../reviews/outside-test-of-labels.md) saw two breakdowns differ after a restore, and did not compare them with its record.

[flood.py](restored-breakdowns/flood.py) sent 120,000 events into 300 ordinary ones a second (it now sends 100), on three nodes with windows of 2 s. They had labels of up to 10,000 values, request ids, 100 units, amounts up to 2^48, and latencies up to 2^40 µs.
The backup was restored twice, into clusters with other shards. For five ranges and eight breakdowns, one from a declared view, the script judged each row's events, failures, percentiles and sums, and both bounds on what is not listed.

| New cluster's first window, after the old one's first with views | Answers that differ | Bounds checked, old and new | False |
|---|--:|--:|--:|
| 40 windows later | 0 of 40 | 1,940,362 | 0 |
| 85 windows later | 7 of 40 | 1,939,211 | 0 |

The seven were all of the longest range. For example, `by=endpoint` listed 602 rows before and 521 after, both with `unlisted_upper` 47. Another key's `unlisted_upper` went from 93 to 94.

## Why

A cluster stores blocks of 8, 64 and 512 windows, counted from its first window with views. A restore makes its blocks anew, counted back from the new cluster's first window. Each merge cuts a table to its limit, so other blocks drop other light rows.
The first restore was a multiple of eight windows away, by luck. Its blocks were the same, and so was every answer. [The proof](../../summary/proofs-views.md) holds for every merge tree, and a table within its limits is never cut.

Extreme latencies matter only because they make rows large, so that the built-in view's 16 MiB hold fewer of them.
