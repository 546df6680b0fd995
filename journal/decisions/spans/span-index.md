# Finding retried spans in the log

Status: in force. Their fingerprints stay in the log, and are found by source and time.

## The problem

A group [kept each span's fingerprint on its heap](../../bugs/0.4/spans/spans-in-other-company.md) for six minutes, and its [nesting marks](../../bugs/0.4/spans/nested-spans-apart.md) for one. So a cluster took 22,000 spans a second, whatever its cores.
A million a second would be 380 million fingerprints: 240 MB a group, where it has 15.

## The design

1. The log already holds each span's fingerprint and marks, beside its event.
2. A retry has the source and the end time of its first try.
3. So the heap keeps only *runs*: one source's earliest and latest time in up to 64 neighbouring entries, and which of those entries it has.
4. A batch is compared only with the entries of the runs that its times overlap, and a source's next export overlaps the last one at most.
5. Times are compared only within a source, so a wrong clock costs nothing.
6. A nested span's partner ends after that span starts, which picks the runs for its marks; the source's latest run is always among them, in case its clock was just set. The last minute's marks are now [found by id](../../bugs/0.4/spans/nested-spans-clock-step.md#the-second-fix).
7. The last seconds' entries are cached, and a batch that needs others is put aside while they are read, with sources taking turns.
8. Runs go into checkpoints and age by seals, so a new owner reads nothing more before it serves.
9. Entries are not trimmed while a run names them, unless the disks are full; a span that needs a lost or trimmed entry is rejected as too old.
10. Spans without a source, and those over 15 minutes ahead, stay on the heap as before. The former have since got [an index of their own](trace-index.md).

## The roofline

These are estimates for a span of 330 bytes with eight attributes.

| Step | Least cost |
|---|--:|
| Socket to heap, two copies | 0.15 µs |
| Walk 35 protobuf fields | 0.2 µs |
| Five blocks of SHA-256, for the fingerprint and three marks | 0.25 µs |
| Forward 96 bytes, judge and summarise | 0.25 µs |
| Write four copies of 30 bytes | 0.15 µs |

That is 1 µs, or ten million spans a second on ten cores. At a million, each of five nodes reads 66 MB/s and writes 24 MB/s, so the processor binds first.
Magpie takes 5.9 µs. In a profile, reading the export is half of that, the JIT compiler a sixth, and the groups a sixth. No method has over 5%.
The next step would be a reader for protobuf alone that makes no object for a span. It was not built, since both encodings would then have their own walk.

## Measured

`journal/decisions/spans/span-index/run.py` made all these runs, once each. One source in twenty has a wrong clock, and one export in a hundred is followed by half of an earlier one. In every run the results counted exactly the spans that were confirmed, but for one early run that was 4,096 short.
The script then left out the windows from before the load, into which slow clocks' spans can be redated. That is the likely cause, and was not proved. It now counts all windows, and the 15 runs since were exact.

Five nodes with two cores and 2 GB each, for 44 s on a quiet machine:

| Offered | Export | Sources | Fault | Saved | Cores | Answer, p99 |
|--:|--:|--:|---|--:|--:|--:|
| 300,000/s | 50 | 6,000 | a node killed | all | 3.9 | 104 ms |
| 1 M/s | 512 | 2,000 | a node killed | all | 5.9 | 265 ms |
| 1 M/s, without flags | 512 | 6,000 | a node killed | all | 8.1 | 432 ms |
| 1 M/s | 8,192 | 120 | none | all | 5.5 | 212 ms |
| 3 M/s | 512 | 6,000 | none | 1.0 M/s | 9.6 | |

Those runs end long before the index is full. So one node on three cores of a busy machine took 300,000 a second from 6,000 sources for 450 s: 135 million spans, none refused, on 1.4 cores.
With an export of 40 spans from each source every second, it took 101 million in 420 s, on 1.5 cores. Exports of 10 spans took 0.63 cores for 30,000 a second.

| Change | By itself |
|---|---|
| The index, with one SHA-256 object for each export | From 22,000 a second to 840,000. The host was short of CPU in that run. |
| Unwanted attributes are skipped by their raw key, and a resource is checked once | From 1.55 to 1.13 cores for 200,000 a second, on one node of a busy machine |
| An entry that is read does not push the latest out of the cache | Not measured by itself. With it, exports that are 6 s apart and miss the cache took 1.36 cores for 250,000 a second, against 1.32. |

**Not explained:** under overload a span cost 9.6 µs on five nodes, but only 4.8 µs on one. The last change above was made on the guess that the cache was thrashing. That run was not repeated.

## Weighed, not built

| Option | Why not |
|---|---|
| Remember a span only while its window is open, and look late ones up in their window | A window of 10 s is 1.2 million keys a group. And every span of a slow host is late. |
| A Bloom filter before the log | 2 bytes a span is 47 MB a group, and each mistake costs a read. |
| Sorted files on the owner's disk | A takeover must rebuild them from six minutes of log, and a slow disk would stall the group. |
| A hash table of the latest keys | Two cache misses for each span. Scanning the source's last batch against the new one's keys needs none. |
| The same index for spans without a source | Many hosts share each `otlp-N`, so a batch of two spans overlaps hundreds of others. Their resources cannot tell them apart, since [those may change between tries](../../bugs/0.4/time/slow-clock-without-a-source.md#the-second-fix). |
| The same index for spans that are hours ahead | One sender could keep a day of log. If it were trimmed instead, a host whose clock was mended would lose its spans when that time came. |

## What it costs

- Memory now limits the sources: a run takes 87 bytes for six minutes. That is about 11,000 sources that export every second, by arithmetic. At first a run had 32 entries, which at a million spans a second would have held only 5,600.
- A log with spans is kept for six minutes, or 21 if they are dated ahead, even under a shorter retention.
- A batch that needs a read waits for one more beat, and a window waits up to 250 ms for such batches.
- Marks with a source now last six minutes, where most lasted one. But two nested spans were missed if the host's clock was stepped between their starts *and* a later run of that source lay between their exports, which is [a bug of its own](../../bugs/0.4/spans/nested-spans-clock-step.md).

## What went wrong on the way

- A run that grew during a step made a complete search need an older entry. An assertion caught it in the simulation. A search now takes only entries that are newer than its last look.
- Batches that came back from a lookup were saved on the beat, in the break that a group takes after 2,048 spans, and `aFloodOfSpansOnAFullProcessorCostsTheOwnerNoLogAndTheWindowNoSpan` lost a log. Now nothing is saved during that break.
- A source's list was charged to nobody, so one token could take more than its share.
