# What a voter does when its disk fails

Status: in force. It takes no more writes, starts again, and first puts its log on disk anew.

## The problem

Version 0.2 lost events when all disks filled for a few seconds. The cause lay in the bookie, but the voters share those disks, and
their handling of failed writes had been tested with one blocked file on one voter. We read ZooKeeper 3.9's code for each write that
it makes, asked what a failure of that write leaves behind, and wrote a test for each answer.

| Write | What ZooKeeper does | What could follow |
|---|---|---|
| The log | After a failed flush or fsync it flushes again as it shuts down. | The part of the buffer that had reached the file is written twice, or a second fsync succeeds for lost pages. |
| The log, at a start | It believes whatever it can read. | Writes that are only in the kernel's cache count as durable. After a later power cut, the logs of all voters have a hole. |
| A snapshot | It writes in place, under the final name, and a new leader often has one of that name. | A full disk or a power cut destroys a good snapshot. |
| A purge (ours) | We took its word that a snapshot is valid, which looks at the last five bytes. | Logs were deleted behind snapshots that could not be read. |

With the voter of 0.2, `VoterDisksIT` showed the second row: after failing fsyncs and then a power cut, the voters did not come back.
`DatabaseTest` showed the third and fourth. The first is from reading; the test for it passed on 0.2 in its one run there.

## Options

None of these was timed.

**How to stop.** We could end the process at a failed write, as stock ZooKeeper does for snapshots. That would take the node's
shards and its `status` away too, and all nodes at once when all disks fill. So `FailStopFiles` refuses every write after the first
failure, and `Voter` starts a new server in the same process. Its files are not even closed, because closing flushes.

**How to make the log durable at a start.**

- An fsync is enough after a kill, but not after a failed fsync, when Linux has marked the pages clean.
- A fresh snapshot would hold writes that were never committed, and ZooKeeper cannot cut those off again.
- A copy of the log needs room, on a disk that may have little.
- Writing the log again in place needs no room, and a power cut in the middle of it is harmless. We chose this, and made ZooKeeper take a
  snapshot every 8 to 16 MB, so that there is little to write.

**When to sync a snapshot.** Before, snapshots were synced at the next purge. Now each is written under another name, synced and
renamed. That adds one fsync to an election, since a new leader takes a snapshot. We considered taking that snapshot after the
election instead, but it could then race with the end of the term and record half a tree.

**When to discard files.** A voter used to start empty if it had failed to load twice and a quorum of the others had a database *open*.
An empty database counted, so three voters could empty themselves one after another. Now the others must have caught up with a
leader at some time, and a failure to write never counts as damage.

**Whether a voter stays proven** across such a restart. It could, since the process remembers how far its log reached. That would let
two voters resume while the third is down. We left it out, because it changes the argument in [the metadata store](../../../docs/design/metadata.md).

## Wrong guesses

- We expected a flipped length to exhaust the heap. ZooKeeper refuses lengths over 2 MB. It was our own code that read a whole log into
  memory. A flipped length did something else: ZooKeeper took it for the end of the log, in silence.
- We expected that setting the default handler for uncaught exceptions would catch a dead thread. Loading ZooKeeper's
  `NIOServerCnxnFactory` replaces that handler.

## Real power cuts

`PowerCutIT` gives each node a loop-mounted ext4 and shuts it down without flushing its journal, three times, under load. We planted
three bugs to see that it notices:

| Planted | Runs that failed | How |
|---|---|---|
| The bookie's journal is not synced | 3 of 3 | a result had 2 to 37% fewer events than the receipts |
| ZooKeeper's `forceSync` is off | 2 of 2 | the metadata store held no cluster |
| Our own files are renamed without a sync | 1 of 1 | a node had lost its identity |

The first was planted once more after the store had been [replaced](../storage/ledger-files.md). That run failed too, because every copy of several segments was lost.

It cannot show a missing sync of a folder, since ext4 commits all names with any fsync. Those syncs rest on reading.
