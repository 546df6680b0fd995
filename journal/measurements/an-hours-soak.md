# Heap and direct memory over an hour

Status: a measurement. On the two nodes that ran throughout, direct memory was level from minute 8, and the live heap within 11% of its mean from minute 18. One run of an hour cannot rule out a slow leak.

## The method

[soak.py](an-hours-soak/soak.py) ran commit cb15eb53 for 62 minutes. Three nodes with heaps of 1 GB shared six cores with the load, on a machine that others used too.
200 sources sent 300,000 events a second, with 2,000 combinations of labels, amounts on half, and 2% new merchants. Windows lasted 5 s and events were kept for 4 minutes. There was one view and one objective.
Two readers asked for rollups, series, breakdowns, queries, replays and the metrics. Their requests for `/v1/changes` were malformed, so that route was not exercised.

The third node was killed or stopped for 20 s at minute 6, and every ten minutes after that. The other two ran throughout.
Every two minutes `jcmd` counted the live objects. Direct memory is what the JVM's native memory tracking lists as `Other`.

## The figures

In MB, for the three nodes in order:

| Minute | Live heap | Direct | Resident |
|--:|---|---|---|
| 2 | 78, 77, 82 | 86, 94, 94 | 725, 731, 736 |
| 6 | 98, 84, 93 | 91, 103, 98 | 750, 760, 759 |
| 10 | 115, 98, 111 | 93, 104, 92 | 776, 786, 744 |
| 14 | 112, 107, 95 | 93, 104, 92 | 779, 791, 761 |
| 18 | 121, 112, 94 | 94, 107, 96 | 789, 813, 728 |
| 22 | 121, 110, 109 | 94, 102, 96 | 784, 812, 745 |
| 30 | 124, 114, 98 | 94, 107, 100 | 792, 820, 762 |
| 38 | 122, 110, 99 | 94, 107, 72 | 794, 823, 699 |
| 46 | 123, 116, 107 | 94, 107, 87 | 798, 824, 751 |
| 50 | 125, 119, 107 | 94, 107, 103 | 800, 822, 740 |
| 54 | 116, 120, 116 | 94, 107, 105 | 808, 825, 748 |
| 58 | 120, 121, 115 | 94, 108, 100 | 804, 828, 738 |
| 62 | 117, 125, 105 | 90, 108, 101 | 804, 823, 753 |

From minute 18 on, the first node's live heap lay between 116 and 126 MB and the second's between 103 and 125. Their direct memory lay between 90 and 94, and 103 and 108. Their threads and open files did not grow.

The second node's heap rose by 9 MB in the last 20 minutes, while the first's fell by 6. The rise was in strings and tuples of labels, of which it held 43,000 and then 59,000. The first node held 51,000 to 56,000 from minute 16 on.
Groups move at each restart, which may explain that, but it was not traced. Netty's cached buffers grew by about 3 KB a minute, as in [the earlier measurement](live-heap-levels-off.md).

## The events

The clients had receipts for 1,115,999,998 events and lost none, and the rollup of the whole run has just that number. `verify` passed on the last 20 windows, and no node logged an error.
Around minute 15 the machine's load average passed 400, and the nodes were starved. Receipts then took up to 46 s, 16 million events were redated, and 11 windows were cut short.
