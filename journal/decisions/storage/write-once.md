# Writing each event once

Status: in force. Yes, with pointers in the ledgers' files. It halves the disk's traffic, and takes a quarter of the CPU for writing.

## The problem

Each node wrote every entry to BookKeeper's journal, and again to its ledger's file. With four copies that is 51 bytes an event, or 1,520 MB/s at the goal of 30 million events a second.
The benchmark's one disk takes 1,270 MB/s for its first 20 GB, and then at times less than 600. The two writes also took [over half of storage's CPU](storage-cpu.md).

## The roofline

A small C program wrote and synced one beat of a node again and again, on ext4 in a busy virtual machine. Each figure is the mean of one run, in microseconds.

| | 1.2 MB: time | CPU | 6 MB: time | CPU |
|---|--:|--:|--:|--:|
| One growing file, through the page cache | 2,579 | 618 | 10,588 | 4,468 |
| **One growing file, direct** | 1,653 | 202 | 5,051 | 397 |
| One reused file, direct | 1,675 | 200 | 3,997 | 493 |
| One file after `fallocate`, direct | 1,920 | 235 | 4,142 | 311 |
| A file for each of 13 ledgers, through the page cache | 11,963 | 1,942 | 17,979 | 3,387 |
| A file for each ledger, direct | 7,052 | 1,073 | 12,952 | 1,855 |

## The options

| Design | Verdict |
|---|---|
| No journal, and a sync of each ledger's file | Space would be simple. It takes four times as long and five times the CPU, and grows with the number of logs. Not built. |
| Direct writes to reused files | I expected this to be the cheapest, and it is not cheaper than a growing file. It also leaves old bytes where a torn write leaves zeros, and zeros are how a replay tells a power cut from damage. Not built. |
| A new store with its index in memory | Seven days of retention are 150 million entries on a node, and a start would have to read them. All rules about damage would be new. Not built. |
| Slots that lead straight into the journal's files | It saves one small read. But a store could no longer see that an index has lost its end, which it does by the bytes that no slot accounts for. Not built. |
| **The journal's files are kept, and a ledger's file gets a pointer in the place of the entry** | Checkpoints, the replay and every rule about damage stay as they were, and each engine reads the other's folders. |

BookKeeper's journal does not say where it put a record, and writes through the page cache. So the new engine has a journal of its own, with the same records.
It copies an entry once, into the buffer that the disk reads from, and has one thread where BookKeeper has two.

## Getting space back

A shared file can go only when all its ledgers have. Java 17 cannot punch holes, so there are two defences.

- **What lives longer is still copied:** results, summaries, tails, and anything under 4 KB. Compaction alone would not do. A node whose full disk keeps its store from opening can only delete, and one result would hold on to each file.
- **What remains is moved** once a third of the shared space is unused. A move appends the entry again, as one to be copied. That writes it three times in all, but needs no crash protocol of its own.
  My first plan copied straight into the ledger's file. A crash between that and the new slot would have looked like an index that had lost its end.

The price is space. The segments of different logs end at different times, so a file waits for the last of them: up to a segment's age, which is a quarter of the retention at most. That is by reasoning, and was not measured.

## What it gained

Five nodes with two cores each took 12 million events a second on one disk, in turn with the commit before. One node was paused at the end of the first of three windows.

| | BookKeeper's journal | Written once |
|---|---|---|
| The disk takes, MB/s | 600 to 630 | 305 to 315 |
| Cores of the threads that write files | 1.72 †, 0.45, 0.47 | 0.14 †, 0.11, 0.11 |
| The result of the window with the pause, s | no end in 86 s †; the same, with the disk at 100%; 1.60 | 2.95 †, 1.75, 1.67 |
| The next result, while that node catches up, s | 0.61 | 0.42 †, 0.46, 0.50 |

† The host was short of processor time.

**A takeover now reads its window from the disk**, where it used to find it in the page cache. Here that cost a tenth of a second at most, which is within the noise of one run against two. A replay reads ahead of its own work.
On a volume that reads 125 MB/s, one log's window at the reference load would take 0.1 s (an estimate). `storage.engine = "buffered"` is for such disks.
I did not build a cache of the open window, since it would take 200 MB of each node's memory at the reference load, and more with the rate.

## Which engine is the default

`StorageBench` ran five nodes in one process, on four cores of a busy machine and with cold code. Each figure is one run, in cores.

| Engine | The reference load: all of storage | Its threads that write files | Four times that load: all | Those threads |
|---|--:|--:|--:|--:|
| `bookkeeper` | 0.38, 0.37 | 0.19, 0.19 | | |
| `buffered` | 0.30, 0.26 | 0.11, 0.09 | 0.78 | 0.41 |
| **`direct`** | 0.25, 0.24 | 0.07, 0.06 | 0.43 | 0.11 |

So writing once gained 0.09 cores, and writing directly another 0.03. The second grows faster than the rate, probably because fresh pages are dear in a virtual machine.

**Direct writes cost queries most.** One thread reads a log at 200 to 480 MB/s from the disk, and at 3 to 7 GB/s from the page cache. A first query over five minutes of the reference load reads 1.2 GB on each machine.
Reading one log of 13 took 1.0 to 2 times its bytes from the disk, so read-ahead wastes little. We chose `direct` because every event pays for its write and few are ever read, and because a retention of an hour would not fit the page cache anyway.

## What came after

| Change | What it gained by itself |
|---|---|
| A frame that takes several reads is no longer copied together | The bookies' socket threads went from 0.20 and 0.16 cores to 0.19 and 0.14, at four times the reference load. |
| The journal keeps its buffers | They went on to 0.13 and 0.15, which is within the noise. In a profile, clearing memory that Netty's pool had just freed was 9% of those threads. |
| A row of entries opens its files once | Reading an entry of 60 KB from the page cache went from 26 to 18 µs. |

I expected a gain from one frame for each peer and one answer for each beat. But a bookie's socket thread wakes only four or five times a beat, for three peers and their answers, so the writes are already joined. It was not built.
At high rates the sockets' threads mostly copy: into the kernel and out of it, once from the heap, and once into the journal's buffer.

Storage is now at 0.24 cores, against a floor of about 0.08. Idle logs still take 0.10 in this benchmark: the writers' tick and the probes 0.05, the marks 0.02, and looking after files and manifests the rest.
I left those alone. How soon a writer leaves a restarted member rests on the first, and what an old disk can hide on the second.

A node's return from a pause [once delayed a result by 4.5 s](../../measurements/speed-of-the-merged-code.md). In one run above, the old engine's disk was busy all the time from that moment on. The new engine had no such delay in three runs.
So the disk is the likelier cause than repair's CPU, but that run was not traced.

## The tests

The tests that fail writes, cut the power, rot bytes or delete files now run on both engines, and all others on the new one. `FailingCompactionTest` fails each call of a move.

`FailingWritesTest` demands that a sweep meets more than 20 calls. The new engine made only 18 writes for the same run, so it gets its entries in bursts of two.
The torture's usual load makes entries under 4 KB, which are copied. So it also ran with 150,000 events a second from 12 senders, through nine kinds of disk fault (seed 4101), and with five nodes through four kinds (seed 4102). Both runs kept every promise.

Planted bugs were caught as losses: no sync, deleting before all ledgers are counted, and deleting a file that a replay needs. A move without its checkpoint lost nothing, since the replay then supplies the entries.

Reading the code again showed a fault that no test had. On a full disk each seal took 12 KB of padding with its checkpoint, which came back only with a full file, and a spent disk has 12 MB. A full disk now ends the file at each checkpoint.

A direct write cannot go on where a short one has ended, so the rest of that file goes through the page cache.
