# A storage node with an old disk

Status: in force. Believe its "no" only for ledgers made since it started.

## The problem

BookKeeper ends a ledger where two of three members say "no such entry". A member whose disk was put
back to an earlier state says that of entries that it acknowledged. Its cookie still matches, so the
protection against wiped disks does not notice. `BadDiskTest` shows it: of 20 acknowledged entries,
stock BookKeeper keeps 10, with no error. The same disk has also forgotten its fences.

## Options

The first three were tried in early measurements.

| Option | Result |
|---|---|
| Mark the bad bookie as "in limbo" | Lost nothing, but somebody must know which one it is. |
| Mark every bookie so at each start | Every ledger stuck. |
| Always hear all three | Lost nothing, but no takeover while one is down, which is when we need it. Forgotten fences remain. |
| A counter on the disk, compared with one in ZooKeeper | Not built. A snapshot from the last run carries the right counter, unless it is raised with every write. |
| **Believe a "no" only from a bookie that has run since before the ledger was made; otherwise hear all three** | Chosen. |

The chosen rule never asks whether a disk is old, which cannot be known. One number, taken from the
ledger counter at each start, divides the ledgers that a run has witnessed from the rest. We keep that
counter ourselves, by compare-and-set, so that it certainly rises. [docs/design/storage.md](../../../docs/design/storage.md)
has the argument.

It had two welcome effects. Fences no longer need the disk, so they cost no fsync and work when it is
full. And "never had it" comes from a bit set in memory, so damage to the index cannot produce it.

The price: every restart makes each writer roll over, and the node read all that it holds. And after a
crash of all nodes, a log waits for all three of its members, or for an operator.

## Wrong guesses, and bugs

- **"Unknown" never arrived.** The bookie has an error code for it, but the V2 client does not know
  that code and reports an I/O error. After a restart of all nodes every takeover waited for ever. We
  now use "no such ledger". The random fault test had passed with this bug, because its writers
  survived and rolled over by themselves. It now crashes them too.
- **An empty segment and a lost one looked alike**: three members with nothing. Hence the marker.
- **A stale manifest can give wrong bytes**, not just an error: the old ledger may hold an
  unacknowledged entry at an index that the next writer used again.
- **Deleting a ledger deletes its fence.** A bookie now also distrusts every ledger of a log up to the
  newest that it has deleted.
- **Setting a broken store aside is dangerous.** Three full disks fail to open at once, and would all
  have been emptied. The store is blamed only if there is space and an empty one opens.
- **Repair was too slow.** In a long run of the random test, a wiped node did not get its copies
  back within the minute allowed; two sister runs held 730 MB in small segments by then. It fetched
  one segment at a time, asked itself first, and took its own "no" for damage, so it checked
  everything twice. It now asks only the others, for six segments at once.

A review by reading found three more. None was seen in a run.

- A passing read failure, such as running out of file descriptors, counted as "may have lost it" on
  a good disk. It is now no answer.
- A node that was given up while alive went on taking appends to a ledger for which nobody would wait
  for it. It now distrusts that ledger, and the writer rolls over.
- A fenced writer could be handed the answer to a recovery's write of the same entry, if both ran
  in one process.

## Can the tests fail?

We planted each of these by hand, and ran the tests named.

| Planted bug | Caught by |
|---|---|
| Believe a restarted bookie's "no" | `BadDiskTest` (4 of 4 cases), `LogFaultsTest` |
| No fence | `LogWritingTest`, `LogFaultsTest` |
| Acknowledge on one copy | `LogWritingTest`; one run of `LogFaultsTest` missed it |
| Write only to the old ledger during a roll-over | `LogWritingTest` |
| Read by a stale manifest | `LogWritingTest` |
| Go on after a failed flush | `FailedFlushTest`; `SpaceTest` missed it |
