# What an upgrade can promise

Status: partly overturned. One format number, checked in three places. Later: Data is [now kept](keeping-data-across-upgrades.md), and the tripwires for 0.1 are gone.

## The problem

Formats changed after v0.1.0, while the version did not, and nothing compared them. I had expected a new build to open old data, since each change
had kept its old reader. When tried, it did not start: a stored counter had gained a map. With that mended it ran, but the way back was gone. One start of the
new build on old data left v0.1.0 waiting for ever on "a log entry was written by a newer version". A new node could also simply join an old cluster.

## One number, in three places

`Version.FORMAT` names all that nodes store and send. It is not the release's number, so that releases of one format can be mixed.

| Where | Checked | Why there |
|---|---|---|
| The data folder's `identity` | before any other file or port is opened | A file of its own could be lost to damage, and a good folder would then look like 0.1's. A damaged identity counts as none, and the next check stands. |
| The charter | before a node announces itself or opens its storage | It covers empty folders, and external ZooKeepers. The number is read alone, so the rest may change. |
| The name of each request between nodes | at each request | A voter takes part before it can read the charter, but only once others have answered it. Unlike a handshake, this costs no round trip. |

Magpie 0.1 checks no format, so it is made to trip over what it does check. The identity reads `n1@format-2`, which it takes for another node's. The
charter's `counter_tree` holds a sentence, which it prints as a differing setting. Requests used to be named by their Java class, package included, so
that tidying the code changed the wire. The package is now left out.

## What was tried

Builds of v0.1.0 and `644caa0`, each against this one and in both directions, on three nodes under load: joining as a new node, starting on a voter's data, and
replacing that voter with an empty disk. All twelve exited with a reason. The data folder kept every byte, and the cluster's windows verified. The client
of v0.1.0 still sends. `FormatTest` keeps samples that v0.1.0 wrote, but no test builds an old version, and none notices a change that should have raised the number.

## A later rolling upgrade

Nothing here precludes one. A release that knows formats 2 and 3 can join as 2, as the charter says, and announce in its member entry that it also knows 3; unknown
fields are ignored. Once all do, it raises the charter, and each node its identity. From then on a forgotten 0.2 node is refused by all three checks. None of that is built.

An upgrade in place from 0.1 was left out on purpose: "0.1.0" names many formats, and events are kept for an hour.
