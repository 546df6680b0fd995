# What the fixes cost

Status: a measurement. Nothing that shows on the servers, and about 9% of the senders' CPU.

[The bugs of version 0.3](../bugs/list-at-0.5.md) each say what their fix costs in availability, formats and protocols. This page has the measurements of all together.

Commit d1b29dd, before the fixes, and commit b4d6086 ran in turn, three times each, on an otherwise idle machine with 32 cores. Each run had three nodes.
Fixes that came after b4d6086 are in [the second table](#after-the-fixes-of-format-5).

```sh
./magpie bench --seed 1 --rate 1M --sources 2000 --warmup 20s --duration 20s
./magpie bench --seed 1 --mode kill --rate 200k --sources 400 --window 5s --warmup 10s --duration 40s
```

The table has the median and the range of the three runs. Every result was complete and true.

| | d1b29dd | b4d6086 |
|---|---|---|
| Steady: the servers' CPU-seconds for a million events | 1.34 (1.34 to 1.53) | 1.40 (1.37 to 1.50) |
| Steady: the senders' CPU-seconds for a million events | 0.58 (0.57 to 0.60) | 0.63 (0.59 to 0.65) |
| Steady: receipts, p99, in ms | 65 (65 to 67) | 65 (65 to 65) |
| Steady: the slower of two results, in ms after its window's end | 120 (119 to 189) | 136 (118 to 141) |
| With kills: the slowest result, in ms | 643 (579 to 663) | 629 (617 to 645) |
| With kills: receipts, p99, in ms | 464 (445 to 476) | 482 (471 to 488) |

The servers' CPU and the results' freshness lie within the earlier range. The senders, which include the generator of the load, take about 9% more CPU,
and receipts during a failure take about 4% longer. The runs are short, and do not cover a paused node or slow replies, where the new failure detector waits longer by design.

## After the fixes of format 5

The same commands ran again in the same way, for d1b29dd and 220471f. The machine's host was busier than the first time, so only the two columns here can be compared. Every result was complete and true.

| | d1b29dd | 220471f |
|---|---|---|
| Steady: the servers' CPU-seconds for a million events | 1.61 (1.33 to 1.72) | 1.70 (1.62 to 1.82) |
| Steady: the senders' CPU-seconds for a million events | 0.73 (0.61 to 0.89) | 0.69 (0.66 to 0.73) |
| Steady: receipts, p99, in ms | 66 (65 to 71) | 66 (65 to 66) |
| Steady: the slower of two results, in ms after its window's end | 151 (127 to 214) | 136 (122 to 137) |
| With kills: the slowest result, in ms | 723 (679 to 783) | 716 (670 to 789) |
| With kills: receipts, p99, in ms | 518 (496 to 529) | 506 (470 to 513) |

Every median lies within the earlier range. The servers' CPU is 6% higher, which these runs cannot tell from noise. They use the Java client, and so do not show
[what it costs to count each span once](../bugs/0.4/spans/spans-in-other-company.md#cost), which is by far the largest cost.

## After the fixes of format 6

The same commands ran in the same way for d1b29dd and 7f28c0b. Again only these two columns can be compared. Every result was complete and true.

| | d1b29dd | 7f28c0b |
|---|---|---|
| Steady: the servers' CPU-seconds for a million events | 1.46 (1.38 to 1.54) | 1.45 (1.38 to 1.55) |
| Steady: the senders' CPU-seconds for a million events | 0.65 (0.60 to 0.68) | 0.61 (0.57 to 0.64) |
| Steady: receipts, p99, in ms | 65 (65 to 70) | 65 (65 to 65) |
| Steady: the slower of two results, in ms after its window's end | 124 (121 to 144) | 137 (130 to 138) |
| With kills: the slowest result, in ms | 642 (616 to 716) | 740 (739 to 769) |
| With kills: receipts, p99, in ms | 482 (477 to 483) | 527 (516 to 530) |

A steady cluster costs what it did. Through a kill, the slowest result comes about 100 ms later and receipts about 45 ms later, and both lie outside the earlier range. Which fix causes that was not traced.

These runs have no node that is silent or stutters. Windows now [wait for such a node's senders](../bugs/0.4/windows/stranded-senders-redated.md), and [the sixth check](../../audit/checks/2027-01-05-sixth.md) saw results 6 to 10 s late beside one,
where the check before it had seen 2 to 7 s. Those were single runs on a busy machine.

## After the fixes of format 7

The same commands ran in the same way for d1b29dd and 447f22e. Again only these two columns can be compared. Every result was complete and true.

| | d1b29dd | 447f22e |
|---|---|---|
| Steady: the servers' CPU-seconds for a million events | 1.26 (1.23 to 1.32) | 1.48 (1.46 to 1.48) |
| Steady: the senders' CPU-seconds for a million events | 0.53 (0.53 to 0.65) | 0.55 (0.55 to 0.59) |
| Steady: receipts, p99, in ms | 65 (65 to 70) | 65 (65 to 66) |
| Steady: the slower of two results, in ms after its window's end | 124 (124 to 128) | 121 (119 to 144) |
| With kills: the servers' CPU-seconds for a million events | 12.1 (12.0 to 12.1) | 14.3 (14.2 to 14.7) |
| With kills: the slowest result, in ms | 608 (598 to 673) | 726 (662 to 783) |
| With kills: receipts, p99, in ms | 455 (432 to 465) | 479 (462 to 532) |

**The servers now take 17% more CPU**, which lies outside the earlier range, and 19% more through kills. The runs for format 6 showed no such difference, but were on another day, on which d1b29dd itself took 1.46.
So a later fix may be the cause, and that was not traced. Through a kill, the slowest result still comes about 120 ms later than before the fixes.

## Version 0.3.0

The same commands ran in the same way for d1b29dd and fbe6aba, whose nodes are those of 0.3.0 but for its last few fixes, which were not measured. Again only these two columns can be compared. Every result was complete and true.

| | d1b29dd | fbe6aba |
|---|---|---|
| Steady: the servers' CPU-seconds for a million events | 1.29 (1.28 to 1.37) | 1.45 (1.31 to 1.61) |
| Steady: the senders' CPU-seconds for a million events | 0.56 (0.55 to 0.64) | 0.62 (0.51 to 0.62) |
| Steady: receipts, p99, in ms | 65 (65 to 67) | 65 (65 to 66) |
| Steady: the slower of two results, in ms after its window's end | 128 (108 to 147) | 122 (115 to 138) |
| With kills: the servers' CPU-seconds for a million events | 11.8 (11.3 to 11.8) | 13.9 (13.1 to 14.1) |
| With kills: the slowest result, in ms | 657 (613 to 717) | 752 (667 to 754) |
| With kills: receipts, p99, in ms | 463 (435 to 465) | 554 (475 to 561) |

**All the fixes together cost the servers about 13% more CPU**, and 19% more through kills. The steady runs' ranges overlap, but the measurement before this one points the same way. Which fixes take it was not traced.
Through a kill, the slowest result and the receipts come about 90 ms later.
