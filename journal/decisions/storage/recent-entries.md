# A standby reads from memory

Status: partly overturned. The bookie's cache of newest entries went when standbys [ceased to follow all the time](../failover/snapshots.md). One pool of buffers replaced two.

## The problem

Once standbys followed every log, a profile showed storage's readers at 0.06 cores for only a million events a second. At each heartbeat a standby read an entry that its own bookie had synced a moment before.
Direct writes leave nothing in the page cache, so it came from the disk, through four threads.

The last entry cost more still. An entry of an open segment is proven by a later one that calls it durable. The newest has none, so it was also read from a second member, over the network.

## The options

| Option | Why not |
|---|---|
| Keep every entry in the journal's buffers for half a second | Four times the memory, since a node follows a quarter of what it stores. It would also count against what may be unwritten. |
| The owner sends entries to its standby | A new message, for bytes that the standby's node nearly always has. |
| A checksum in the writer's mark, as proof of the last entry | It changes what readers trust. Not built. |
| **Keep a copy of the entries of ledgers that were read in the last half second** | chosen: a reader needs that copy anyway |
| **The standby leaves the last entry of a growing log for the next heartbeat** | chosen: a log whose owner has failed stops growing, and is read to its end before the takeover |

`RecentEntries` hears of every entry that the store takes, and forgets a ledger's row if one comes out of order. So it gives only what the store would. Readers prove what they get as before.
It holds at most a 128th of the heap, and 16 MB. Only the node's own readers use it.

## Figures

Two nodes of each build were in one cluster, on the same three cores, with 1.2 M events a second from 2,000 sources. It is one run of 20 s. The two changes were not measured apart.

| Thousandths of a core, for two nodes | Before | After |
|---|--:|--:|
| The bookie's readers | 21.9 | 2.6 |
| The threads that take their answers | 7.6 | 1.3 |
| Replaying and folding | 59.7 | 52.5 |
| The port, which did not change | 127.2 | 127.3 |
| Wake-ups a second of the first three | 463 | 129 |

## One pool for a beat

Netty frees a chunk of 4 MB when it falls empty, and clears a new one for the next beat. An early profile at 9 M events a second had 9% of storage's socket threads there. The journal had its own list of kept buffers against that.
Writers, bookies and the journal now share a pool whose chunk is up to 32 MB, and that list is gone.

**No gain was measured.** At 3 M events a second of flat traffic, on overloaded nodes, the bookies' socket threads took 53.6 thousandths of a core before and 54.1 after. A beat probably fitted one old chunk there, and five cores could not make more.
