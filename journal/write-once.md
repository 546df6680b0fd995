# Writing each event once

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

## The tests

The tests that fail writes, cut the power, rot bytes or delete files now run on both engines, and all others on the new one. `FailingCompactionTest` fails each call of a move.

`FailingWritesTest` demands that a sweep meets more than 20 calls. The new engine made only 18 writes for the same run, so it gets its entries in bursts of two.
A direct write cannot go on where a short one has ended, so the rest of that file goes through the page cache.
