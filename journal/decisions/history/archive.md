# The archive

Status: partly overturned. A file is named by its group and first window and written only if absent, so no two files ever overlap. Later: [gaps, the beginning, memory and the check](archive-from-facts.md) and [the client for S3](s3-calls.md) have changed.

## The problem

Events are gone after the `retention`. Keeping 30 days in the cluster means four copies on SSDs, and no query can scan them in time. A trial of 0.5.0 as a new user got Parquet into S3 only with `replay`, DuckDB and an upload by hand.

## The protocol

The promise is that each saved event is in exactly one listed file. But people query `events/*/*/*.parquet` and ignore manifests, so an unlisted file must not hold an event twice either.

| Option | Verdict |
|---|---|
| Files named `FROM-TO-gN`, and a manifest that is written last and only if absent | The first plan. A kill before the manifest, and a rerun with another end, leave two overlapping files. A sweep cannot stop a paused writer's upload. |
| One file for each group and window | No overlap, but 138,000 files a day. |
| A fixed grid of five minutes | No overlap, but a file cannot end early: at `--to-window`, at a size, or at a new label. |
| First claim a range with a conditional write | Right, but a third write, and the end is fixed before the events are seen. |
| **Name a file by its first window alone, and write it only if absent** | Chosen. The first writer decides the end, and the footer tells it. Whoever loses, or reruns, reads the winner's file and writes its manifest. |

So an export needs no lock, lease, delete or overwrite, unlike [a backup](backup-to-s3.md). A gap is a file without rows, and so races like any other. Since a file may end after any window, a label can be a real column: a window with a new key begins a new file.

The cluster answers 410 both for expired windows and for lost entries. Only the first says that all earlier windows are gone too, which allows skipping a year in under 150 replays a group. The exporter tells them apart by the refusal's words. If those change, it goes window by window, which is slow but loses nothing.

## The libraries

Sizes are those of the jars that a release did not have yet.

| Option | Adds | Verdict |
|---|---|---|
| parquet-java 1.18.2 | 10 MB | Chosen. `ParquetFileWriter` and its page store load nothing of Hadoop, if one brings one's own compressor. |
| parquet-floor 2.3 | the same | It wraps that with stand-ins for Hadoop's classes. Not timed. |
| DuckDB 1.5.6 through JDBC | 83 MB | Twice as slow, and larger files. It reads the files in the tests instead, as an independent judge. |
| Hardwood 1.0.1 | | It needs Java 21. |
| AWS's SDK 2.59.7 with the JDK's HTTP client | 9 MB | Chosen, for its conditional writes and its ways to find credentials. With its own HTTP clients it has 15 MB. |
| MinIO's client 9.0.4 | about 5 MB | Smaller, but it brings Kotlin, and other versions of libraries that nodes use. Not tried. |

`lib/archive` has 19 MB, which the first build also downloads. The release grew from 65 to 82 MB. DuckDB is in a profile that the launcher's build leaves out.

## Writing quickly

One thread parsed and wrote one window of one group of the reference load, 1.9 M events, five times. The table has the thread's processor time in the last three. The machine was overloaded throughout, so only the ratios count.
The labels are 2,000 combinations of three keys, and half of those events have an amount.

| Writer | ns an event | Bytes | With labels |
|---|---|---|---|
| DuckDB's appender and `COPY` (three runs) | 1,400 to 1,670 | 7.2 | |
| parquet-java's column writers, with all statistics | 780 to 870 | 5.9 | |
| Statistics only for times and latencies | 650 to 770 | 5.9 | 1,660 to 2,080 ns, 8.4 bytes |
| That with pages of version 1 | 750 to 800 | 6.0 | |
| That without a dictionary of merchants | 280 to 350 | 7.6 | 1,210 to 1,390 ns, 10.1 bytes |
| **`TextColumn`: our own dictionary, in the library's pages** | 330 to 360 | 5.9 | 1,280 to 1,520 ns, 8.4 bytes |

Merchants take 2.5 bytes, latencies 2.4, and times 0.65. All use zstd at level 1; no other level was tried. The shard is left out, since it follows from the source and the merchant.

## Against a cluster

[export-rate.sh](archive/export-rate.sh) saves 20 or 30 s of the reference load at 3 M events/s on three local nodes. An exporter on two of the machine's 32 processors then writes it to a folder.
The figures include its start and its compiler. About 50 other threads were runnable, and took up to a third of those two processors. The labels are as above.

| Build | Load | ns an event | M events/s | Bytes |
|---|---|---|---|---|
| The table's last | plain | 602, 483 | 2.2, 2.8 | 5.3 |
| **Today's** | plain | 464, 488 | 3.6, 3.5 | 5.3 |
| The table's last, under a profiler | labels | 1,773 | 0.8 | 7.9 |
| Whole pages, and tuples read once, under a profiler | labels | 682 | 2.1 | 7.8 |
| The same without one, on a shorter load | labels | 774, 890 | 1.6, 1.6 | 7.7 |
| **Today's:** a tuple may lie in either of two slots | labels | 733, 688 | 1.6, 2.0 | 7.7 |
| That with pages of 8,192 rows, not 32,768 | labels | 779, 822 | 1.5, 1.8 | 7.9 |
| Those pages with the parallel collector | labels | 817, 776 | 1.5, 1.9 | 7.9 |

So the goal was met without labels, and missed with them, for which two cores allow 667 ns. The last four rows differ by little more than the noise.

Four changes went in together, and were not timed apart. These are their shares of the first profile with labels:

| Before | Share | Now |
|---|--:|---|
| A replay spells its tuples out in every batch, and each was made into strings and compared | 31% | `SeenTuples` knows a tuple by its bytes |
| The keys were counted event by event | 10% | once for each tuple of a batch |
| The library's encoder of runs took one number at a time | 12% | `PackedRuns` takes a page |
| Two threads waited for replays for part of the time | | four threads |

The profile is now flat: merchants' lookups have 20%, encoding 19% and parsing 16%. Going further needs a replay that sends its list of names once, which was not built.

## The tests

`ExporterTest` ends a run, or lets a rival overtake it, before and after each call to the store. DuckDB then reads every file, listed or not. Six bugs were planted, and the first tests found four. Taking a lost window for an expired one passed, and so did a file that ran past its hour, so each got a test.
`ExportIT` kills two racing exporters between a cluster and SeaweedFS 4.18. AWS itself has not been tried.

That test passed once, and then an exporter ended at its start: the server had refused `archive.json` with 400 and "The Content-Md5 you specified is not valid". The first guess was the race. But with the SDK's defaults, SeaweedFS refused 7 of 60 writes that had no rival.
With the checksum in a header, and not trailing in a chunk, it refused none of 240, and each of 60 races had one winner. The exporter's retries had hidden these refusals, so the test now also fails on any write that fails.

[export-under-faults.py](archive/export-under-faults.py) ran once, on a secured cluster with a token for `read` and `replay`. Two nodes were killed in turn, and then the exporter, for longer than the retention.
Of 1,700,000 replayed events, the files had exactly the 1,339,997 outside the five gaps that the manifests named, column by column. The export exited with 1, and `verify --archive` listed the same gaps. Arrow read every file as DuckDB did.

## Not done

- No rate was measured on a quiet machine, to S3, or while the load still ran.
- A gap from a lost entry has been tested only against a made-up cluster.
- `verify --archive` checks checksums and counts, but not the results' bounds.
- If a log has lost an entry in the middle of a window, the replay may break off without a status. That group then waits until the window expires. This follows from the code, and was not tried.
