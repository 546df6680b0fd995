# GK with the histogram, or the histogram alone

Status: in force. Yes; the histogram alone is a setting.

## The problem

On smooth latencies [the histogram does nearly all the work](latency-summary.md), and GK is the larger and slower
half. That was seen in one process. What does GK cost a running cluster, and what does it buy?

## What was built

`histogram_only`, fixed for a cluster's life, since parts with and without ranks must not be folded together.
The summary could already drop either half, and rollups already did so for very large ranges, so they needed no change.

The recorder sorted every batch for GK's sake. Left like that, the histogram alone would have paid for half of GK, and
the comparison would have been unfair. Now it only finds the smallest and the largest value.

## What the runs showed

[Three runs each](../../measurements/trade-off-runs.md#gk-with-the-histogram), at 3 million events a second:

| Latencies | Mean interval, both | Histogram alone | Sent to the root, both | Histogram alone |
|---|--:|--:|--:|--:|
| reference | 0.54% | 0.59% | 702 KB | 379 KB |
| cliff | 0.32% | 0.61% | 692 KB | 379 KB |
| narrow | 0.003% | 0.51% | 407 KB | 320 KB |

Without GK, folding takes 17 to 27% less CPU, and results come 20 to 55 ms sooner at the median. The servers' whole CPU fell in eight pairs
of runs out of nine, by about 5% at the median, which is less than the runs differ among themselves.

## The choice

Both, as before. A few percent of CPU buys the bound on ranks, and intervals 170 times narrower when latencies are
bunched. There the histogram's cell is half as wide as all the data, so it cannot tell p99 from p99.9. The histogram alone
suits a cluster that has very many regions, or slow links between its nodes.
