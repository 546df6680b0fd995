# A backlog while the cores were idle

Status: a measurement. The shared disk, credit's limit and the cold start.

## The problem

At 15 M events a second, five nodes of two cores [built a backlog](speed-of-the-merged-code.md) with over half of their cores idle, where 0.3.0 had none.
The suspects were credit's limit, storage's limit on appends in flight, the one disk that all nodes shared, the cold start, and the generator.

## The evidence

A throw-away build timed each batch's wait for credit, how long it then held that, and each append. It ran on an idle AMD EPYC with 32 cores. Three of six runs gave figures: I had allowed the others too little time.
Each row is 5 s from the start of the load, and times are means.

| 15 M/s, 4 MB of credit for a group | Server cores | Disk, MB/s | Disk busy | Wait for credit, ms | Credit held, ms | Append, ms |
|---|--:|--:|--:|--:|--:|--:|
| 0 s | 9.2 | 514 | 53% | 170 | 304 | 20 |
| 5 s | 8.5 | 808 | 91% | 315 | 184 | 34 |
| 10 s | 8.2 | 824 | 84% | 360 | 166 | 21 |
| 15 s | 6.5 | 865 | 73% | 80 | 75 | 20 |
| 25 s | 4.0 | 764 | 46% | 0 | 49 | 17 |
| 35 s | 4.3 | **438** | **100%** | 707 | 330 | **251** |
| 40 s | 6.1 | 611 | 97% | 735 | 400 | 218 |
| 45 s | 9.2 | 1,148 | 88% | 477 | 282 | 35 |

There were three causes.

1. **The disk.** The nodes wrote 51 bytes an event: four copies, each twice. In all three runs the virtual disk slowed down after 21 to 26 GB, and in two it fell to between 440 and 610 MB/s for 10 to 15 s. Probably its host's cache was full.
   That is the state with idle cores. The 510 MB/s of 0.3.0 just fit. Each copy is now [written once](../decisions/storage/write-once.md).
2. **Credit's limit.** An event counts as 24 bytes, so 4 MB were about 180 ms of a group's traffic. Whenever a batch held its credit for longer, the limit capped the rate below the offer, whatever the cores could do. At 30 M/s that would be 90 ms, which is under two beats.
   With 15 MB, the backlog of the cold start was gone after 10 s and not 20, and results came after 0.43, 0.46 and 0.52 s, against 0.75, 0.48 and 8.8. That run's disk also stalled for less long, so the last figure is not the limit's gain alone.
3. **The cold start** fills all ten cores for 10 to 15 s, and leaves a backlog that a warm-up of 20 s does not always clear.

The generator was at most 64 ms behind, on 6 of its 22 cores. Storage's limit is not to blame either: appends took 17 to 35 ms whenever the disk kept up.

## The choice

A group on a node of two cores now gets 8 MB. With 15 MB, the four groups of a node could take in twice what its inboxes hold, and 2,341 batches were refused in the cold start, against 541.
I had expected the limit to be the whole cause, and the disk none of it.

## Afterwards

These runs have the new limit, each copy written once, and the day's other changes up to "Say that a first query reads from the disks". Each is one run, and the host kept their processors waiting for 55 to 186 s.

| Offered | Results, s | Median receipt | Server cores | The disk |
|---|---|--:|--:|---|
| 15 M/s | 0.68, 0.51, 0.22; 0.007% redated | 66 ms | 3.1 to 4.0, or 0.234 CPU-s for a million | 390 MB/s, at times 80% busy |
| 22 M/s | 4.4, 4.4, 11.2; 29% redated | 4.9 s | 4.4 while it kept up | 550 MB/s at 43%; after 22 GB, 340 to 450 at 100% |
| 30 M/s | the run timed out | | 7 in the first 30 s, then 4.4 to 4.9 | 750 MB/s; after 18 GB, 320 to 460 at 100% |

**So the goal of 30 M/s is not shown.** One such disk for five nodes carries about 15 M events a second for long. With a disk each, they would need 160 MB/s.
The processors seem to suffice. One node of two cores, with four groups and one copy, took its quarter of 30 M/s on 0.8 cores, with results after 0.2 to 0.5 s. But the generator of those two runs, on four cores, began 3 s behind, so they do not count as a pass.
