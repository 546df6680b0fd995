# What the second round on cost gave

Status: a measurement. A third less server CPU, and a third fewer bytes.

The raw figures for [columns.md](../decisions/ingest/columns.md) and [beat-and-warm-up.md](../decisions/ingest/beat-and-warm-up.md). "Before" is
7047aba. The later commits hold other work too, so not every difference comes from these two pages.

## One machine

A quiet virtual machine with 32 cores, old and new in turn, every answer checked and right. These are
all the runs. They are short, so the JIT is still at work, and loopback charges a sender for delivery.

    export MAGPIE_JAVA_OPTS=-Xmx12g MAGPIE_NODE_JAVA_OPTS=-XX:ActiveProcessorCount=4
    ./magpie bench --nodes 5 --retention 60s --warmup 30s --duration 30s

| | Seed | Server cores | Client cores | Bytes, three copies | Ack p50 / p99, ms | Worst freshness, ms | Peak MB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 2092715318 | 6.09 | 3.51 | 31.7 | 19 / 45 | 616 | 1725 |
| 89dd45a | 1374631252 | 3.98 | 2.84 | 20.5 | 25 / 42 | 659 | 960 |
| Before | 1586114178 | 5.72 | 3.22 | 31.6 | 19 / 33 | 605 | 1003 |
| 89dd45a | 1751773269 | 4.07 | 2.85 | 20.5 | 26 / 42 | 650 | 838 |
| Before | 1165484109 | 6.02 | 3.55 | 31.4 | 19 / 34 | 621 | 1041 |
| 89dd45a | 1454508704 | 3.90 | 2.75 | 20.5 | 25 / 41 | 645 | 904 |

Servers use 34% less CPU and store 35% fewer bytes. The median receipt is 6 ms slower. A result is 35 ms
later; a seal now first empties the queues, and I did not measure how much of the delay is that. The
client's code is unchanged. Its process gained huge pages, and gets its receipts in bursts.

With `--mode pause --warmup 20s`, three faults a run:

| | Seed | Server cores | Ack p99, ms | Worst freshness, ms | Peak MB |
|---|--:|--:|--:|--:|--:|
| Before | 1812430702 | 7.11 | 906 | 3349 | 1956 |
| 89dd45a | 315296267 | 5.34 | 276 | 1631 | 1030 |
| Before | 1287065296 | 6.96 | 853 | 3021 | 1495 |
| 89dd45a | 691184212 | 5.47 | 333 | 1730 | 1017 |
| Before | 2093427209 | 7.08 | 675 | 3081 | 1399 |
| 89dd45a | 2111110828 | 4.94 | 334 | 1483 | 978 |

## Other traffic

Before and 0a75710 in turn, three runs each with new seeds, all right. The first three rows ran at the
same time, and so did the last two.

    ./magpie bench --window 5s --warmup 25s --duration 15s --retention 60s --rate 1M --sources 2000 ...

| | Server cores before | After | Bytes an event and copy |
|---|--:|--:|--:|
| `--new-key-share 0.8` | 3.76, 3.00, 3.32 | 2.41, 2.44, 2.38 | 14.0 → 10.5 |
| `--zipf 0 --hot-share 0 --merchants 25000` | 4.27, 3.10, 3.45 | 2.40, 2.41, 2.41 | 15.3 → 12.2 |
| `--rate 30k --sources 3000`: about an event a batch | 2.58, 2.45, 2.64 | 1.78, 1.81, 1.90 | 36.4 → 36.7 |
| `--spread 1` | 4.58, 4.74, 4.73 | 3.83, 4.14, 4.15 | 15.1 → 11.4 |
| `--spread 256` | 2.86, 3.00, 3.03 | 2.13, 2.26, 2.28 | 11.4 → 8.0 |

Bounds were as tight as before. A batch of one event still pays for its source's and session's names.

## Five machines

Five 4-core VMs with every role, and three more that send; one run a row, each from a cold start. Their
network runs through tunnels, and their speed varies by the minute. CPU is the node processes' own.

    java -Xms256m -Xmx1g -XX:+UseG1GC -XX:MaxGCPauseMillis=50 -XX:+UseTransparentHugePages ... node
    ./magpie load --url $NODE --part $I/3 --seed $SEED --rate $RATE --warmup 30s --duration $D
    ./magpie verify --url $NODE --from $FIRST --to $LAST

While tuning, on one set of VMs and 75 to 105 s after the start, the reference load took 4.67 cores
before (10a1469, without huge pages), and 3.10, 3.21 and 3.48 at three late stages of the work. Those
answers were not checked. These runs were on another set:

| Commit, seed | Rate | Measured | Server cores | M events/s a core | Ack p50 / p99, ms | Freshness, ms | Peak MB |
|---|--:|---|--:|--:|--:|--:|--:|
| 89dd45a, 28634 | 3 M | 30 min but the first 30 s | 3.37 | 0.9 | 29 / 47 | 648 to 930 | 1018 |
| aea9587, 61877 | 12 M | the last 60 s of 110 | 5.17 | 2.3 | 31 / 56 | 667 to 873 | 1153 |
| aea9587, 70453 | 16 M | the last 40 s of 70 | 7.22 | 2.2 | 40 / 286 | 628 to 948 | 1282 |

Acks are the worst sender's. The 30 minutes had a retention of 240 s, no takeover and no redated event.
The windows were all complete, and add up to the 5,399,999,998 events sent. Only the last twelve were
replayed, and were right. Freshness was 712 ms at the median and 919 at p99.

| Five minutes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| Server cores | 3.20 | 3.26 | 3.27 | 3.28 | 3.59 | 3.60 |
| The largest node at their end, MB | 745 | 880 | 807 | 942 | 919 | 931 |

All five nodes rose in the last ten minutes. I do not know whether that was the host or Magpie.

About 2.7 of those cores do not depend on the rate, judging by the first two rows: they pay for 60,000
batches and 640 entries a second. So 1.5 cores would need fewer batches or a longer beat, not faster code
for each event.

At 12 and 16 M/s every event was saved, and every window was complete and
right by an exact replay. At 12 M/s, whose warm-up was 40 s, none was redated. At 16 M/s 0.4% were, in the
first seconds, when one generator was 3 s behind. No higher rate was tried.

Serving the replays afterwards took a node to 1,288 MB, and after 16 M/s, before their steps were bounded,
to 1,517. The overloaded 2-core VMs reached 1,472. So a full heap comes to 1.5 GB, with no room to spare.
