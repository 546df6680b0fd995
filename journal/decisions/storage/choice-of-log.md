# The log: BookKeeper's bookies, with our own writer

Status: partly overturned. BookKeeper's bookies, with our own writer. Later: The files below its journal are [now ours too](ledger-files.md).

## The problem

A receipt promises that an event is fsynced on two machines. A window must close within about a
second of a machine's death. So the log has to acknowledge without its slowest copy, and let a new
writer shut out the old one without waiting for any timeout.

## BookKeeper or Kafka

Early measurements on five 2-core machines, at 30 MB/s, with three copies and fsync before the
acknowledgement. They are single runs.

| | BookKeeper 4.18.2 | Kafka 4.4.0 |
|---|---|---|
| Acknowledgement, p50 / p99, 32 logs | 3.3 / 4.6 ms | 28 / 57 ms |
| The same, 256 logs | 3.1 / 6.0 ms | 157 / 289 ms |
| Stall when a storage node is killed or paused | under 0.15 s | 1.5-1.9 s |
| Stall with one slow disk | 33 ms | as long as it is slow |
| Lost to an old disk | 59-169 entries | 7,293 of 22,400 |

BookKeeper won on every line that we care about. Its price is that logs, takeover and roll-over are
ours to build. Both lose data to an old disk; [old-disk-storage.md](old-disk-storage.md) is about that.

## How much of BookKeeper

The plan was to write through its `LedgerHandle`, and keep members and closing in its own ledger
metadata. We dropped that after reading the code, without building it, so there are no figures to
compare. The reasons:

- The handle does not say which member is behind, so it cannot tell when to roll over, nor how many
  copies entries reach. By default it also queues without limit for a paused member.
- It never sends an entry again to the same member. One broken connection leaves a hole for good.
- One "fenced" or "read-only" answer ends or reshapes the ledger, and our restarted bookies must
  refuse appends while the other two go on.
- A takeover would be about six metadata writes in a row, over a second ZooKeeper session that must
  also survive the failure of the leader. With members in our manifest it is two, one of them beside
  the fencing.
- Recovery had to be ours in any case, and counting acknowledgements is the smaller half.

So we use the bookie (journal, files, index, compaction, server) and the client's connections, and
count quorums ourselves in `LedgerWriter`. The cost is that this is now our protocol to get right, and
that we lean on classes that are not BookKeeper's public API: an upgrade needs the tests run, not just
a new version number. The entries are still ordinary: `ExternalBookKeeperTest` reads them with the stock client.

## Rolling over without a stall

| Option | Why not |
|---|---|
| Stop, record the new segment, go on | Stalls for a metadata write, and for a whole election if that comes just then. |
| Record the next ledger ahead; drain the old one, then switch | Cannot leave a ledger that has lost its quorum, as in a rolling restart. |
| **Write to both until the record is certain** | Chosen. It sends a few entries twice; all of them, if ZooKeeper fails in that moment. |

## Which store inside the bookie

A file for each ledger would give space back with no compaction. We kept `DbLedgerStorage`, which
mixes ledgers in its files, because it is the one that went through power cuts in the early
measurements. With small files, a 64 MB store gave a trim's space back in 0.8 to 1.2 s.

## What we saw

On a shared 32-core machine with a load average of 70 to 130, so the times are upper bounds.

- Taking over a log with one member paused: 23 to 54 ms in five runs of `LogWritingTest`, and 123 ms in one.
- Reading 50 MB back and checking it, through the test's TCP relay: 0.33 to 0.64 s, 1.3 s on
  two busy cores, and 2.2 s beside seven other test runs. Reads are 2 MB batches, one after the other.
- At 3 M events/s on three local nodes, the log's and the bookies' threads took 1.6 of the servers' 3.7 cores.

## Traps in BookKeeper 4.18.2

- **A failed flush loses acknowledged entries.** The failure is logged, the next checkpoint finds an
  empty cache and succeeds, and the journal's mark moves past entries that are in no file.
  `FailStopStorage` stops the bookie instead. Our test with really full disks passed *without* that
  fix, so `FailedFlushTest` breaks only the flush; it fails without it.
- The V2 protocol matches answers by ledger and entry alone. So ordinary reads use batches, which
  have request ids, and restored entries go over their own connection.
- A batch arrives with one reference too many, and leaks for good if it comes after the client's timeout.
- The journal has no checksums, and replays a torn entry over a good one.
- Dropping the journal's pages from the cache needs a JVM flag, and ends the process if assertions are on.
