# Suspected losses in storage, and what came of them

Status: a review. Four. The counts of shared files held.

Outside tests and reviews of 0.4.0 left these suspicions, from reading alone.

| Suspicion | Outcome |
|---|---|
| A shared file's number comes back | [Shown, and fixed](../bugs/0.5/storage/kept-file-name-comes-back.md) |
| Open segments are never scrubbed | [Shown, and fixed](../bugs/0.5/storage/open-segments-not-scrubbed.md) |
| A drain ignores the nodes that have yet to be told | [Shown, and fixed](../bugs/0.5/failover/takeover-waits-for-drained-nodes.md) |
| A full node is never replaced | [Shown, and fixed](../bugs/0.5/storage/full-member-never-replaced.md) |
| Shared files are deleted by counts in memory | Not shown; see below |
| A file system takes `O_DIRECT` but refuses the write | Not tried, for lack of one. By reading, the store's first block fails before it takes any entry, so nothing is lost. |

## The counts of shared files

A count that is too low would delete a file that is in use, and the same slip on every node would delete all copies.

We read each place that lowers one. A trim does so under the lock of the writes, and only for a ledger with nothing pending. A move does so after the checkpoint that has replaced the pointers.
An earlier run's files wait until every ledger has been read, and those that a replay needs are left out.

`SharedFilesTest.noOrderOfWritesTrimsMovesAndRestartsDeletesAFileThatIsInUse` then mixed writes, rewrites, trims, restarts with any engine, and deletions while the store is closed. It reads a whole ledger back at each step.
No entry was lost in ten further seeds of 30 runs each. Three of those were cut off by the test's limit of two minutes, which is set for its usual eight runs.
Three planted bugs each lost one within ten seconds: a move that clears the whole file's count, a start that skips one ledger, and a trim that also forgets its neighbour.
The test does not cut the power.

The review had proposed to read the pointers again before each deletion. That was not built. The ledgers to read would come from the same counts, and to read all of them would cost a scan of the store for each file.
