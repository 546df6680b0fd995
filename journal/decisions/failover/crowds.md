# What a node may do when there are a thousand

Status: in force. Use trees worked out from the view, and pause longer as the cluster grows.

## The problem

Version 0.1 was built and tested on five nodes. Reading it with a thousand in mind gave this list. The
figures are worked out, not measured.

| Every node … | At 1,000 nodes |
|---|---|
| asked the publisher for news of results | 2,500 requests a second and 1,000 connections on one node |
| without a log to watch, pinged the first two nodes | up to 7,000 pings a second on each |
| asked each voter for the time, and the store whether it lives | 4,000 a second for each voter, and 14,000 for the store |
| watched each entry of the view, and read it at each change | 90,000 notices when 100 nodes die, and 400,000 reads and notices when they return |
| probed all storage nodes in turn | a connection from every node to every storage node |
| with storage, read all manifests once a second | 18,000 reads a second with 70 such nodes and 256 groups |
| asked all members for a status, and told each client of all | 1,000 connections for one status |

The simulation showed one more, as soon as it counted requests: if the owners have the first ids, all choose the same idle
nodes as standbys. The busiest node had 396 requests a second among 64 nodes and 1,020 among 256. With
standbys taken from a ring it had 247 and 231. `CrowdScenariosTest` keeps it so.

## The options

- **Gossip** for membership and results. It bounds everything, but is a second source of truth beside
  the store, and news takes several rounds. Not built.
- **ZooKeeper's observers.** They spread the sessions, but leave the watches as they are, and the
  guard against old disks would have to learn about them. Not built; it is [the next step](../../measurements/runs-on-many-machines.md#what-would-break-first).
- **Trees worked out from the view, and pauses that grow with the cluster.** No new state and no new
  agreement. Up to 32 members nothing changes, so the fault runs of small clusters still count. Chosen.

So results go down a tree (`Relays`), questions to all go through one (`Canvass`), and each pause
towards the voters is multiplied by `Crowd.stretch`. The view is kept by `ViewWatcher`: a watch only marks
what is stale, and who is present is one list, read at most once a second. The time still comes from
the voters themselves. Taking it from a parent would let three nodes of one machine, with one wrong
clock, seal the future.

A large cluster pays for this. A node that owns nothing notices a dead voter up to 1.6 s later, a new
or dead member up to 0.9 s later, and a storage node sees a trim up to 30 s later.

## What only real machines showed

I had bounded the steady state and thought that I was done. A thousand nodes on 40 machines then took
**122 s** to form. A node that has not joined does not know that it is in a crowd, so all probed all
voters fifty times a second, and the voters could not hear each other. Nodes that had waited five
seconds all claimed every log, and 256 owners fought over the ledger counter with pauses of 50 ms at most.

With back-off for all three it took about **95 s**. One voter's machine had by then accepted 388,000 connections, and
another voter ran out of descriptors. The cause was the quick failover: a node whose heartbeat is 200 ms
late probes every server and drops its connection, which makes the server slower for the rest.
In a crowd a node now waits four times the longest recent answer, as a standby does, and probes the
others only if its own server is silent. A machine that dies gives no such warning and is left as
quickly as before. That gave **44 s**, ten of them for starting 25 JVMs on four cores.

## The root's fan-in was bounded only on good days

The fold asks 16 nodes, which ask 16 each. But a relay answers after its wait with what it has, and the
root asks for the rest one by one. On overloaded machines the root so came to hold dozens of parts for each of
several windows, and relays held decoded parts for every repeated request. At least nine nodes with 120 MB of
heap ran out of it, the publishers among them, and results fell 114 s behind
([the run](../../../docs/benchmarks/scaling/dense.json)). No promise was broken.

Now the root folds its 16 smallest parts whenever it has more than 16 and still waits. That bounds its
memory, and takes the chain off the critical path: what is left for the last arrival is about 16 merges.
Relays keep parts as bytes until they fold them, and wait 600 ms instead of 300. The longer wait
was meant to spare the root its questions to single owners. It has not been shown to help: the one run
with it at a thousand nodes was slower than the one before, on machines that were slower too.

## Storage nodes that are not probed

In a crowd a node presumes that a storage node with a session is well, probes only those that it
uses, and hangs up on the rest. My first idea was a fixed neighbourhood of twelve for each writer. It
would have needed its own rules for zones, heirs and repair, and hanging up bounds connections as well.

Presence alone misses a node whose process lives and whose disk is dead: the node that should replace
its copies would never know. So storage nodes still probe one other each second.
