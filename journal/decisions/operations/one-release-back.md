# Only the last release runs beside this one

Status: in force, and [moved on by one release](format-12.md). Only 0.5.0 runs beside 0.6; folders of formats 8 and 9 open after one stop of all nodes, and `migrate` is left to 0.5.0.

## The problem

A design review of 0.5.0 counted what served only old releases (early measurements): 1,147 lines in the seven classes of `migrate`, and 226 in branches that wrote format 9 or talked to 0.4.0.
Each branch was a second behaviour that few tests ran. A summary over 4 MiB, for example, was stored in one format and left out in the other.

## The options

| Option | Gain | Cost |
|---|---|---|
| Keep all | None | Every new format adds branches, and none ever goes. |
| Refuse formats 8 and 9, and send operators through 0.5.0 | About 200 more lines, and the readers of format 8 could still not go, since old entries stay in a log for as long as its retention | Two upgrades for whoever skipped a release |
| **Raise formats 8 and 9 to 10 after one stop** | 1,079 lines with `migrate`, and 126 in results, history and restores | An operator of 0.4.0 stops all nodes once, or goes through 0.5.0 |

The stop ends in format 10 and not in 11. So there is one way into 11, `upgrade --finalize`, and 0.5.0 can still open the folders until then.

## Why an old node that still runs does no harm

`FullStopUpgrade` is the mechanism that took 0.3.0 to format 9. A node marks its folder only when no voter runs an earlier release, and the cluster's definition is raised only when no node is present.

| A node that was paused or cut off meanwhile | What stops it |
|---|---|
| 0.3.0 | Peers refuse its requests, storage nodes its keys, and voters its writes. |
| 0.4.0 | Peers refuse its requests, and new owners fence its logs. Voters cannot tell it from 0.5.0, but it reads the definition for each session and watches it, and exits at format 10. |
| 0.5.0 in format 9 | Nothing needs to. It takes the new definition for a finalizing, and goes on in format 10. |

**A trap:** 0.5.0 answers a question in format 10 even while its cluster is in format 9, so the old test for a new node ("it answers") would have passed it. The answer's oldest format now decides.
The price is one rare wait. A folder of format 9, such as an old disk, in a cluster that 0.5.0 has finalized waits while any voter runs 0.5.0. Starting 0.5.0 on it once raises it.

A cluster whose logs are in an external BookKeeper is now refused before a folder is marked, where a voter's own database shows that. One on an external ZooKeeper is refused for its setting, also before anything is written.

## The fixtures

They were made with a build of 0.5.0 (4b89ff56) before anything was deleted.

- `direct.zip` and `bookkeeper.zip` are three nodes each, written by `WriteFixture.java`. Each engine has a cluster of its own, since in a mixed one the other copies would hide a reader's fault.
  They hold sessions, nested, doubtful and held spans, an open window, summaries, an hour of history and a backup. The clocks began 30 s before an hour's end, which gave the history its entry.
- `migrated.zip` is what 0.5.0's `migrate` left of [`external-0.3.0.zip`](../storage/external-stores.md#the-fixture), in one run with all three bookies up, without the ballast files. The answers of the old cluster lie beside the folders.
  The source archive and the code are in commit 4b89ff56.

## The jars

Without `migrate`, a node uses only BookKeeper's journal, and that only with `engine = "bookkeeper"`. A node with that engine logged the classes that it loaded, and each of those was searched for the classes that it names.
15 jars went from the release. Three of them are named by loaded classes, but only for busy waiting, for BookKeeper's own allocator and for its own requests, none of which Magpie uses.
The journal keeps BookKeeper's server and common jars, HPPC, and Commons Configuration with what that needs. The tests of real processes now run without the 15.

The review feared that BoringSSL came only through BookKeeper. ZooKeeper brings it too, but nothing promises that, so the server declares it. `ArchiveIT` checks which engine the archive's jars give each kind of connection.

## What went wrong on the way

`FormatShapesTest` failed once for no change at all. Jackson writes two properties of a batch's id from its getters, in the order in which the JVM lists methods, and that order varies. It is now fixed by an annotation.
Sorting all properties would have done it too, but changed 61 recorded samples.
