# Magpie 0.6 beside Flink on Kafka

Status: a measurement.

The goal was half of the CPU of the peer's best variant, and half of its time through a failure. [With 0.2](flink-beside-0-2.md), that variant tied with Magpie.
All processes shared one 32-core machine (AMD EPYC) and its one disk, and none was pinned. Each of 6,000 sources sent a batch every 500 ms, 3 million events a second in all.

## With no fault (0878b97e)

`scripts/peer run --rounds 1 --warmup 50 --duration 30 magpie batches-own-nofsync batches-shared-nofsync batches-shared-fsync`, three times. CPU is in cores. The peer's servers are brokers, task managers and the job manager.
The host was busy: in the three rounds of nine minutes, the machine's processors waited for it for 2,008, 1,166 and 694 s.

| Seed | Variant | Servers | Senders | Ack p50 / p99, ms | Results, ms | Bytes an event and copy | Kept up | Right |
|---|---|--:|--:|---|---|--:|---|---|
| 834191834 | magpie | 1.88 | 1.74 | 29 / 73 | 139, 147, 124 | 7.3 | yes | yes |
| | batches-own-nofsync | 7.81 | 7.19 | 444 / 2,599 | 2,394, 907, 1,424 | 17.1 | no | no |
| | batches-shared-nofsync | 4.07 | 1.60 | 14 / 27 | 567, 578, 579 | 14.7 | yes | yes |
| | batches-shared-fsync | 4.59 | 1.17 | 23 / 45 | 590, 583, 585 | 14.7 | yes | yes |
| 653587676 | magpie | 1.86 | 1.64 | 30 / 72 | 135, 131, 129 | 7.3 | yes | yes |
| | batches-own-nofsync | 6.53 | 4.97 | 3 / 25 | 581, 562, 566 | 17.2 | yes | no |
| | batches-shared-nofsync | 5.17 | 2.01 | 17 / 81 | 617, 577, 592 | 14.6 | yes | yes |
| | batches-shared-fsync | 6.24 | 2.11 | 359 / 1,001 | 1,159, 862, 852 | 14.5 | no | yes |
| 898873460 | magpie | 2.72 | 2.53 | 34 / 87 | 171, 195, 183 | 7.3 | yes | yes |
| | batches-own-nofsync | 6.00 | 4.66 | 3 / 22 | 559, 566, 567 | 17.3 | yes | yes |
| | batches-shared-nofsync | 3.43 | 1.30 | 13 / 25 | 572, 576, 562 | 14.7 | yes | yes |
| | batches-shared-fsync | 4.73 | 1.25 | 30 / 59 | 599, 598, 581 | 14.7 | yes | yes |

Round by round, Magpie's servers took 0.46, 0.36 and 0.79 of the best variant's, and with the senders 0.64, 0.49 and 1.11. The same variant differed by half between rounds, so these ratios are rough.
"Right" is `is_right` in the harness. Which of its conditions the peer failed twice was not recorded; Flink drops late events, which would do it.

Magpie stored 7.3 bytes an event here, against about 5 at 12 million a second. Batches are a quarter as large at this rate, and the figure includes the first seconds without a list. Neither cause was checked.

## With faults (d6dd45d6)

`scripts/peer run --rounds 1 --warmup 40 --duration 50 --faults kill,pause magpie batches-shared-nofsync`, three times, on a quiet host. The first and fourth windows have the faults. Every batch was acknowledged, no claim broke, and no result was missing or rewritten.

| Seed | Variant | Results, ms | Absent from their window | Redated |
|---|---|---|--:|--:|
| 174465550 | magpie | 497, 167, 136, 489, 167, 145 | 0 | 0 |
| | batches-shared-nofsync | 2,222, 582, 577, 3,929, 579, 564 | 34,057 | 0 |
| 360301371 | magpie | 504, 162, 149, 596, 144, 142 | 0 | 0 |
| | batches-shared-nofsync | 3,943, 596, 609, 4,079, 568, 575 | 126,543 | 0 |
| 65546458 | magpie | 525, 172, 144, 540, 154, 176 | 0 | 0 |
| | batches-shared-nofsync | 2,121, 579, 566, 4,019, 568, 566 | 41,856 | 0 |
