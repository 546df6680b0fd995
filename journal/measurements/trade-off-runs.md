# The runs behind five defaults

Status: a measurement. 160 runs before version 0.2.

These runs were made before version 0.2. Windows then always waited for the grace of 500 ms, and an event took several times the CPU.

Five choices were built both ways and run on a cluster. Each loser is still a setting.

| Choice | Default | Why | The others |
|---|---|---|---|
| [Spread](#spread) | 16 | as cheap as 256, and tighter; 1 costs nearly twice as much, and a failure stalls every source | `spread` |
| [Logs](#logs) | 16 | as cheap as one for each node, and quicker after a kill; one for each shard costs over three times as much | `groups` |
| [Trees](#trees) | one for each summary | bounded memory; in speed and width, the shapes hardly differ here | `counter_tree`, `latency_tree` |
| [GK](#gk-with-the-histogram) | with the histogram | about 5% more CPU, for a bound on ranks and far narrower intervals on bunched latencies | `histogram_only` |
| [A second round](#a-second-round) | on | idle while the top 100 is certain; on flat traffic it can make it exact, for up to 0.2 s | `second_round` |

Each run is [`magpie bench`](../../docs/benchmarks/benchmark.md) with a fresh cluster and a new seed. Four nodes and the load share one
8-core virtual machine, unless it says otherwise. A comparison stays on one machine, where its variants take turns
three times. Cells give all three runs, or their range. The machines' speed drifted by tens of percent, so **compare within a table,
and disregard small differences**. [runs.csv](trade-off-runs/runs.csv) has 160 runs, failed ones too. No answer was found wrong; 18
windows of overloaded runs could not be checked. It lacks two runs that a clash of ports spoilt, and a few that were stopped to start another series.

## Spread

One million events a second from 2,000 sources: a third of the reference load, in batches of the same size.

![Cost, receipts and freshness by spread](trade-off-runs/spread.svg)

| | spread 1 | spread 16 | spread 256 |
|---|--:|--:|--:|
| Server cores | 3.2 / 2.9 / 3.0 | 2.0 / 1.6 / 1.7 | 1.7 / 1.8 / 1.7 |
| Ack p99, ms | 132 / 131 / 125 | 40 / 36 / 38 | 39 / 40 / 38 |
| Worst freshness, ms | 816 / 777 / 758 | 716 / 694 / 676 | 675 / 733 / 687 |
| A node's peak memory, MB | 1332 / 1233 / 1357 | 724 / 702 / 595 | 854 / 768 / 881 |
| Widest count interval, % | 0.00 / 0.00 / 0.00 | 0.00 / 0.00 / 0.00 | 0.03 / 0.03 / 0.03 |
| The busiest shard's share of events, % | 20.2 / 20.3 / 20.2 | 1.9 / 1.9 / 2.2 | 0.9 / 1.0 / 1.2 |
| The busiest group's, % | 23 / 23 / 23 | 7 / 8 / 9 | 7 / 7 / 8 |
| With kills: worst freshness, ms | 2383 / 2436 / 3190 | 1487 / 1595 / 1650 | 1433 / 1826 / 1632 |
| … ack p99, ms | 1494 / 1500 / 1813 | 531 / 544 / 606 | 487 / 658 / 605 |
| … sources of 2,000 that the first kill stalls | 1993 / 1992 / 1991 | 509 / 509 / 509 | 541 / 541 / 541 |

At spread 1 a batch is cut into a piece for each group, and waits for the slowest. At 16 and 256 it stays whole, and a
kill stalls the dead node's sources: a quarter, or up to half when kills follow each other before the logs are even again.
Every top 100 was certain. On flatter traffic [a lower spread is tighter](../../summary/proofs-counters.md#how-wide-it-gets).

**Spread 1 carries the reference load, but recovers badly from a stall.** Five nodes and the load on 32 virtual cores:

| Run | Server cores | Ack p99, ms | Worst freshness, ms |
|---|--:|--:|--:|
| Spread 1, quiet host, 40 s of warm-up | 10.3 / 10.1 / 9.8 | 109 / 69 / 68 | 783 / 734 / 725 |
| … with 3 GB of heap, not 1 | 9.4 / 10.0 / 10.0 | 71 / 100 / 66 | 716 / 786 / 726 |
| Spread 1, busy host, 20 s of warm-up | 13.4 / 14.2 / 13.7 | 6514 / 1623 / 2980 | 1424 / 909 / 1332 |
| Spread 16, in turn with those | 7.0 / 7.1 / 7.2 | 70 / 59 / 59 | 787 / 736 / 737 |

All twelve runs saved every event, and every window was complete and right. [The journal](../decisions/summaries/spread.md) explains the slow ones.

## Logs

The same load, at spread 16.

![Cost and freshness by the number of logs](trade-off-runs/logs.svg)

| | one for each node: 4 | 16 | one for each shard: 256 |
|---|--:|--:|--:|
| Server cores | 1.5 / 1.5 / 1.5 | 1.5 / 1.8 / 1.6 | 5.6 / 5.1 / 7.1 |
| Ack p99, ms | 41 / 39 / 39 | 37 / 39 / 35 | 481 / 254 / 6148 |
| Worst freshness, ms | 778 / 710 / 658 | 649 / 710 / 646 | 1198 / 915 / 1600 |
| A node's peak memory, MB | 781 / 718 / 619 | 610 / 750 / 974 | 1434 / 1409 / 1457 |
| Partial windows | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 1 |
| With kills: worst freshness, ms | 2762 / 2310 / 2455 | 1865 / 1717 / 2042 | 8151 / 5083 / 7119 |
| … ack p99, ms | 1126 / 1018 / 742 | 346 / 379 / 812 | 48723 / 5584 / 57311 |
| … partial windows | 0 / 0 / 0 | 0 / 0 / 0 | 6 / 0 / 7 |

With 256 logs the machine had no slack left, so its worst figures show overload. A partial window has no freshness, and is not in those figures.
[Journal](../decisions/ingest/logs-and-groups.md).

## Trees

Three million events a second from 400 sources. *Fold CPU* is for one window, on all nodes together: sealing, merging and encoding.

![Freshness, CPU and bytes by tree](trade-off-runs/trees.svg)

| | per type | chain | balanced | flat |
|---|--:|--:|--:|--:|
| Median freshness, ms | 658 / 737 / 662 | 827 / 645 / 669 | 661 / 612 / 734 | 633 / 642 / 665 |
| Worst freshness, ms | 885 / 917 / 688 | 1386 / 807 / 872 | 992 / 676 / 751 | 666 / 847 / 834 |
| Fold CPU, ms | 447 / 593 / 470 | 643 / 470 / 617 | 480 / 440 / 520 | 423 / 447 / 487 |
| Sent to the root, KB | 709 / 733 / 713 | 792 / 738 / 745 | 767 / 725 / 745 | 693 / 693 / 692 |
| Widest count interval | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| Mean latency interval, % | 0.54 / 0.57 / 0.57 | 0.53 / 0.56 / 0.55 | 0.55 / 0.56 / 0.56 | 0.55 / 0.56 / 0.52 |

The per-type trees did not win: `flat` for both is as good or slightly better. A cluster folds in stages of about 16 inputs, and
that leaves little room for [the harm that a deep tree does](../../docs/design/error-bounds.md#two-claims-about-shape-tested).
[Journal](../decisions/summaries/trees-on-a-cluster.md).

## GK with the histogram

The same load. *Narrow* latencies lie between 100 and 101 ms. At the *cliff*, one request in a hundred takes 10 s.
Intervals are shares of the value, over p50, p99 and p99.9 of all regions.

![Width of the intervals with and without GK](trade-off-runs/latency.svg)

| Latencies | Summary | Mean interval, % | Widest, % | Server cores | Fold CPU, ms | To the root, KB | Median freshness, ms |
|---|---|--:|--:|--:|--:|--:|--:|
| reference | GK + histogram | 0.53–0.58 | 0.74–0.78 | 1.9–2.5 | 413–620 | 698–705 | 635–723 |
|  | histogram | 0.57–0.60 | 0.77–0.78 | 1.9–2.4 | 310–470 | 379–380 | 624–704 |
| cliff | GK + histogram | 0.31–0.33 | 0.77–0.78 | 2.4–2.9 | 590–737 | 662–727 | 699–840 |
|  | histogram | 0.61–0.63 | 0.76–0.78 | 2.2–2.6 | 420–500 | 379–381 | 648–696 |
| narrow | GK + histogram | 0.003 | 0.012 | 2.5–2.9 | 537–647 | 405–451 | 716–806 |
|  | histogram | 0.51 | 0.51 | 2.6–2.7 | 503–527 | 320 | 717–727 |

[Journal](../decisions/summaries/gk-or-histogram.md).

## A second round

If the top 100 is not certain, the root [asks the shards' whole tables](../../summary/proofs-counters.md#a-second-round). It waits
200 ms at most, and never past 280 ms after the grace. These runs have one million events a second, no hot merchant, and a
million merchants unless it says otherwise. A ratio of 1 or less means that no unlisted merchant can beat a listed one.

![Certain merchants and freshness with one round and two](trade-off-runs/rounds.svg)

| Traffic | Rounds | Windows of 12 with a second | Certain, at worst | `unlisted_upper` over the 100th count | Median freshness, ms | Worst | Fold CPU, ms | Peak MB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The reference, at 3 M/s | 1 |  | 100 | 0.98–0.99 | 652–691 | 839 | 513–520 | 726–890 |
|  | 2 | 0 | 100 | 0.98–0.99 | 642–704 | 832 | 437–530 | 904–950 |
| Zipf 0.8 | 1 |  | 100 | 0.99 | 695–805 | 894 | 583–740 | 730–782 |
|  | 2 | 0 | 100 | 0.98–0.99 | 703–883 | 1133 | 567–773 | 756–893 |
| Zipf 0.5 | 1 |  | 100 | 0.99–1.00 | 743–820 | 962 | 717–847 | 693–794 |
|  | 2 | 0 | 100 | 0.99 | 704–826 | 962 | 623–797 | 792–885 |
| Zipf 0.8, 90% new keys | 1 |  | 98–100 | 0.99–1.00 | 739–846 | 1217 | 627–803 | 779–880 |
|  | 2 | 3 | 98–100 | 0.99–1.00 | 712–819 | 978 | 667–753 | 722–829 |
| Zipf 0.3 | 1 |  | 54–59 | 1.27–1.31 | 716–763 | 818 | 663–700 | 723–1017 |
|  | 2 | 12 | 59–66 | 1.17–1.19 | 753–803 | 906 | 727–737 | 764–785 |
| 25,000 equal | 1 |  | 0 | 2.63–2.68 | 744–757 | 843 | 637–693 | 630–805 |
|  | 2 | 9 | 0–100 | 1.00–1.84 | 886–922 | 996 | 753–807 | 890–974 |
| 90,000 equal | 1 |  | 0 | 4.30–4.54 | 755–820 | 938 | 713–733 | 716–1025 |
|  | 2 | 5 | 0 | 2.71–3.57 | 912–969 | 1009 | 957–1027 | 838–1061 |
| 1 million equal | 1 |  | 0 | 10.61–10.68 | 661–673 | 768 | 530–550 | 773–859 |
|  | 2 | 12 | 0 | 4.98–5.58 | 720–748 | 832 | 647–693 | 710–833 |
| 25,000 equal, with kills | 1 |  | 0 | 2.48–2.57 | 1008–1527 | 2056 |  | 869–1062 |
|  | 2 | 0 | 0 | 2.56–2.60 | 1047–1660 | 2501 |  | 896–1076 |

- **Down to Zipf 0.5, one round was enough** in these runs, and the second never began.
- **With equal merchants that the tables can hold, a second round that ends in time makes all 100 exact and certain.** On these
  busy machines it did in 9 and 5 windows of 12. In the others time ran out, and the first answer stood. One further run with 25,000
  merchants, on 32 cores, had it in all four windows, and the slowest took 643 ms. A rollup of such windows is wide again: it has no second round.
- **With more merchants than that, it only narrows.** The widest interval fell from 26–29% to 18–19% at Zipf 0.3, and by half
  with a million equal merchants. Under a flood of new keys it gained nothing that three runs can show.
- **It costs** 70 to 160 ms of freshness at the median where it runs, and sends two to four times the bytes to the root. Where it ran without kills,
  the slowest window took 1,009 ms. A node's peak memory was 70 to 250 MB higher at the median in four series, and a little lower in the other four.
- **With kills**, every window was complete, and none had a second round. A window that is already late skips it.

[Journal](../decisions/summaries/second-round.md).

## To repeat it

```sh
scripts/trade-offs spread spread-kill logs logs-kill trees latency-narrow rounds-equal-25k > runs.csv
scripts/trade-offs    # lists all series; each takes 10 to 20 minutes
scripts/plots         # draws the plots from journal/measurements/trade-off-runs/runs.csv
./magpie bench --nodes 5 --spread 1 --warmup 40s --duration 30s --retention 30s    # "spread-heap" in the data
```

| Series | Commit |
|---|---|
| `spread`, `logs`, and their kills | e077026, just before a rebase |
| `trees`, `latency-*`, `rounds-reference`, `first-*` | 41ee807, just before a rebase |
| `spread-reference`, `spread-heap` | 2a13c6a |
| the other `rounds-*`, `busy-*` | fda9106 |
| `roomy-*`, the run on 32 cores | 285f7ef |

`first-*` are runs of the second round's first version, and `busy-*` are at 3 M/s, which filled the machine. The busiest shard's
share was counted in the `shard` column of `magpie replay`, after `magpie load --rate 50k --sources 2000 --duration 10s`.
