# A node stays connected to the wrong member after an address has changed hands

Status: open.

## How it showed

Found by a tester of [the fix that remembers addresses](bug-failover-needs-name-server.md), on three real nodes that knew each other by name and used the same ports.
Two were killed, and their names ceased to resolve, as those of stopped containers do. After 35 s n3 started at the old address of n2, and ten seconds later n2 started at that of n3.

The name server was right from then on, but 100 s later n1 still had no connection to n2. It called n2 down, its voter stayed out, its segments were short, and `status` said on every node that the cluster was not ready (P59).
A restart of n1 mended it. Results stayed complete, and no wrong answer was seen. When the nodes came back at their own addresses, all was well after 13 s.

The build before that fix recovers from this case. But it fails too if the addresses change hands at once, while the JVM still has them in its cache. In that run n1 also gave some sources no receipts.
So the fix did not make this bug, but it has widened the time in which it can happen from 30 s to however long a name does not resolve.

## Cause

n1 dials the last known address of n2, and reaches n3. A request names its cluster but not its addressee, so `PeerResponder` answers it, and a `PeerLink` that is answered is never dialled again.
The bookie of n3 does refuse what is meant for n2. But `BookieConnections.probe` hangs up only after a timeout, so that connection is kept as well.

## Fix

None has been tried. A request to a member could name the address that was dialled, and a node that is known by another could close the connection. A probe that a bookie refuses should hang up too.

## Cost

Until the node is restarted, the logs that it writes can have two copies instead of three, and the voters can bear no further fault.

## Test

`MovedNodesTest.aNodeIsReachedAgainAfterAnotherHasTakenItsAddress` is expected to fail. It covers the links between peers, and not those to bookies.
