# Keeping data across upgrades

Status: partly overturned. One stop from 0.3.0. After that, the charter names the format in force, and an operator raises it. Later: [Only the last release runs beside a new one](one-release-back.md).

## The problem

Each of the first three releases needed a new cluster, and so lost every stored result. [The first design](upgrading.md) only made sure that formats were never mixed.
The next release changes what is stored, in the log's entries, the metadata and the quorums, and 0.3.0 has users with a month of results.

## From 0.3.0: one stop

A rolling step from 0.3.0 would have had to carry the old clock, the old closing rule and the old messages for another release. So format 9 reads all that format 8 stored, and the only rewriting is of two numbers:
the one in each folder's `identity`, and the one in the charter. Both are single atomic writes, so a crash at any point leaves a state from which the next start goes on.

**When a folder is marked.** The voter writes its files before any node can read the charter, so the mark must come first, or 0.3.0 could later open files that it would misread. But then an operator who restarts one
node, as for any earlier change, could not go back. So a node first asks the voters in its configuration, and waits with its folder untouched while one answers that it "speaks only format 8".
Exiting was the other choice. It would fail a parallel restart of all, in which one node is up again before the last has stopped.

**When the charter is raised.** Any node does it, once nobody is present and most voters answer in format 9. The second condition keeps a new node with an empty folder from upgrading a cluster of 0.3.0 that is just starting.
After a crash, and mostly after a clean stop too, the old sessions must first time out. That costs six seconds, once.

**Those waits prove nothing,** since an old node may be paused or cut off. What keeps old and new apart is that each channel refuses the other side:

| Channel | How |
|---|---|
| Requests between nodes, and so the voters' guard | The name of each request has the format, as before. |
| Storage | The hash that names an append's or a read's addressee has a new prefix. It is never stored, so old ledgers are read as before. |
| Metadata | The voters' leader [refuses writes](../../bugs/0.4/voters/old-nodes-write-into-new-cluster.md) from a session without the mark of format 9. |

I had first thought that the format in the requests was enough. It is not: storage and ZooKeeper have connections of their own, and a session that survives the voters' restart is never checked against the charter again.

Five real nodes of 0.3.0 were upgraded under that release's own load generator, at 10,000 events a second, with everything on three cores:

| Step | What happened |
|---|---|
| One voter restarted with the new build | It waited, its folder stayed in format 8, and 0.3.0 ran on it again. |
| Four nodes killed and upgraded, and the fifth forgotten | I had expected the others to wait for it. But its new session could not write, so its presence timed out, and they went on as if it were down. Some logs waited for its copies. |
| The fifth upgraded | All 849,999 events had receipts and were in the replay, none was dropped, and all 49 windows verified. The 16 results from before had the same bytes, and their replay and rollup were the same. |

A second run stopped all five cleanly, with the same outcome and no event redated. The cluster was ready 34 s after the stop, of which 6 s were the wait for old sessions. The machine was very busy, so that says little about real ones.

## From format 9 on: one node at a time

This is Kafka's way. A release knows a range of formats. It serves requests in all of them, and writes and speaks the one that the charter names. `magpie upgrade --finalize` raises the charter.

- A node tells its release in the entry that says that it is up, and not in its member entry, which would go on saying so after the node had been taken back. So every member must be up to finalize.
- A node may be going back at that very moment. The charter's write is conditional on each member's record of starts, and a node reads the charter again after writing that record. So either the write fails, or the node is refused.
- A node uses the new format only after its folder is marked with it. Otherwise a crash could leave new data in a folder that the old release accepts.
- Finalizing by itself, once all nodes are new, was turned down: it would end the way back just when a fault of the new release begins to show.

Nothing branches on the format yet, since this release knows only one that it can write.

## How a break is noticed

- `UpgradeIT` starts on three folders that 0.3.0 wrote, two of them after `kill -9`, with a window open. It compares the bytes of every result, a rollup, and each window's replay with the receipts, and sends the old client's own bytes and token.
  A fixture ages, so this one was written with clocks that showed 2020, and the test sets the nodes' clocks to its end, moves the ports and makes new certificates. It first took 102 MB, of which 100 were the storage's ballast.
- `RollingUpgradeIT` compiles another `Version` class, which knows formats 9 and 10, and puts it first on a node's class path. So the product has no switch for it. For that, the formats had to stop being constants that the compiler copies into their users.
- `FormatShapesTest` keeps the shape of each stored record, and the bytes of a sample of each request and reply. Requests are now named by an annotation. A table of names in one place was not possible, since the types are private to their packages.

Nothing runs two truly different builds side by side yet, since there is only one of format 9. The first release that adds a format should add folders of format 9 as a fixture.

The tripwires for 0.1 are gone. Formats 2 to 7 are still refused by their number.
