# Files for each ledger, in place of BookKeeper's store

Status: partly overturned. Two plain files for each ledger below BookKeeper's journal, and no compaction. Later: Events now [stay in the journal's files](write-once.md).

## The problem

Version 0.2 kept entries in BookKeeper's `DbLedgerStorage`, which mixes all ledgers in shared files, indexes them in RocksDB, and
compacts the files to get space back. When all disks filled for a few seconds, a compaction's write failed and nothing
stopped. Later entries were indexed at wrong offsets, the journal was deleted, and acknowledged events were gone from every copy.

We had already patched that store several times. So we read every path on which a bookie writes, and asked three things of a store:

1. Any failed write or sync stops it, with its journal intact.
2. No damaged byte keeps it from opening.
3. It can tell damage from the traces of a power cut. Recovery now waits when two copies are damaged, and a power cut hits all
   machines at once, so a store that mistook the one for the other would stop the cluster.

## What we found in BookKeeper

These come from reading the source of 4.18.0; we run 4.18.2, whose source we did not have. Only the first and the one about `scanJournal` were also
seen in a running cluster.

| Where | What happens |
|---|---|
| `BufferedChannel.flush` | After a partial write, the file's position and the buffer no longer agree, and the channel stays in use. |
| `Journal.ForceWriteRequest.closeFileIfNecessary` | A failed last sync of a full journal file is only logged, and its entries are then acknowledged. |
| `Journal.ForceWriteThread.run` | It syncs the newest file, and acknowledges entries in the file before it too. A later review found this, and `FailStopJournalTest` shows it. |
| `Journal.LastLogMark.rollLog` | A failed write of the mark is only logged, and old journal files are deleted all the same. The next start finds its file missing. |
| `Journal.scanJournal` | It allocates whatever a record's length says, and nothing has a checksum. It also takes a failure to *store* an entry for a bad record, and skips the rest of that file. |
| `JournalChannel` | The folder is not synced when a file is made. |
| `SyncThread.checkpoint` | A failure is logged, and the next checkpoint may succeed and delete the journal. |
| `InterleavedLedgerStorage.flushOrCheckpoint` | The index is synced before the entries. After a power cut it can point at bytes that never arrived, which looks just like damage. |
| `IndexInMemPageMgr.grabCleanPage` | A read may write and sync index pages, so a failed write comes back as a failed read. |
| `FileInfoBackingCache.releaseFileInfo`, `EntryLogManagerForEntryLogPerLedger.onCacheEntryRemoval` | Failed writes are only logged. |
| `DefaultEntryLogger.internalReadEntry` | It allocates whatever an entry's length says. |

## The options

| | `DbLedgerStorage`, as in 0.2 | `InterleavedLedgerStorage` with a file for each ledger | **Our own files** |
|---|---|---|---|
| CPU of the storage threads, in cores, without the sizing of the store | 0.245 | 0.297 | 0.244 |
| Resident memory of a node, mean | 885 MB | 651 MB | 739 MB |
| Syncs a second on a node: the journal, and all else | 106 and 7 | 115 and 30 | 110 and 25 |
| Bytes written by a node | 10.5 MB/s | 10.7 MB/s | 10.4 MB/s |
| Stored under load, mean and most | 180 and 212 MB | 163 and 192 MB | 168 and 192 MB |
| Stored 45 s after the load, with the journal | 48 MB | 19 MB | 30 MB |
| One failed call and then a power cut (`FailingWritesTest`) | 14 of 378 runs left an acknowledged entry unreadable | none of 243 runs did; a fourth sweep ended in an unchecked exception | none |
| Compaction, RocksDB | yes | no | no |

Each figure is from one run of three nodes at 500,000 events/s from 200 sources, with a retention of 20 s. They shared four cores of a
machine whose load average was over 130, so differences of a tenth mean nothing, and the three nodes' memory differed by up to 290 MB
within a run. All three nodes together took 1.17, 1.50 and 1.20 cores. We did not measure the reference load, nor latency. We did not trace
the 14 runs to their cause.

The first row leaves out the thread that adds up the files' sizes, which took 0.01, 0.15 and 0.05 cores because it looked at
every file ten times a second. It now looks less often the more files there are.

So cost decides nothing. The stock store with a file for each ledger did better under failed writes than we had guessed from its
source. But it fails the third demand by design, and both stock stores sit on the same journal code, which fails the first two.

We also thought of writing only a `LedgerStorage`, which is BookKeeper's own point for plug-ins. That does not reach the journal's faults,
because `BookieImpl` makes and replays its journal itself. It would have taken a second plug-in for the journal's file channel, and
a parser of the journal's private format.

## The choice

BookKeeper keeps what it is good at and we could not cheaply match: the journal's group commit, the server and the client.
`GuardedBookie` implements its `Bookie` interface, and `FailStopJournal` extends its `Journal` at three hooks. There is no
reflection any more. `FailingWritesTest` notices if an upgrade stops calling those hooks. [docs/design/storage.md](../../../docs/design/storage.md#on-disk) describes the rest.

**The price is that about 1,000 lines of storage engine are now ours and not a library's**, against about 400 lines of workarounds that
went. They have had hours of tests, where BookKeeper's have had years of use. What makes it tolerable is that the job is small:
a ledger is written once, its entry ids are dense, and it is deleted whole.

A store is no longer set aside when it fails to open. That rule took three failed opens and one good open of an empty store as proof of
damage, and with 1.5% of writes failing it emptied all three nodes. Now no file's content can keep the store from opening.

## Wrong guesses

- **A gap below an entry is not proof of damage.** An append can be refused by three full disks and the next one taken. Gaps are
  marked in the index instead, so that a slot of zeros is proof.
- **At first any bad journal record cast doubt on all of a node's ledgers.** A test then showed two rotten copies of one entry
  holding up a log whose third copy was intact. A record's header now names its entry, and only that entry is marked.
- **Our first end-to-end tests passed on the old store.** A light load and a sudden fill never made it compact, and a heap of 2 GB
  had room for the damaged length.

## What is left

- A read opens two files for each entry. From the page cache, reading and checking took 8 µs for an entry of 1 KB and 13 to 20 µs for one
  of 20 KB. So scrubbing 20 MB a second costs about 2% of a core with entries of 20 KB, and 17% with entries of 1 KB.

## What the new store and the new bounds cost together

We ran `./magpie bench --nodes 5 --rate 3M --sources 6000 --warmup 50s --duration 50s` on one 32-core machine, alternating between 0.2.0 and `670b9b7`,
with a batch every 100 ms and a new seed for each run. Every answer was checked. Each run measured only five windows.

| | 0.2.0, three runs | `670b9b7`, three runs |
|---|---|---|
| Server cores | 5.05, 4.64, 4.85 | 4.78, 4.35, 4.26 |
| Worst freshness, ms | 671, 659, 830 | 650, 645, 630 |
| Receipts at p99, ms | 54, 45, 69 | 42, 42, 42 |
| A node's peak resident memory, MB | 1,085, 934, 1,033 | 1,100, 1,177, 1,206 |
| Stored bytes an event, all copies | 20.3, 20.2, 20.3 | 20.9, 20.7, 21.0 |

We claim no gain in CPU: the ranges overlap, and the old version's runs met a busier host. Memory rose by 14%, and stored bytes by 3%.
