# A node stays connected to the wrong member after an address has changed hands

Status: fixed.

## How it showed

Found by a tester of [the fix that remembers addresses](../results/failover-needs-name-server.md), on three real nodes that knew each other by name and used the same ports.
Two were killed, and their names ceased to resolve, as those of stopped containers do. After 35 s n3 started at the old address of n2, and ten seconds later n2 started at that of n3.

The name server was right from then on, but 100 s later n1 still had no connection to n2. It called n2 down, its voter stayed out, its segments were short, and `status` said on every node that the cluster was not ready (P59).
A restart of n1 mended it. Results stayed complete, and no wrong answer was seen. When the nodes came back at their own addresses, all was well after 13 s.

The build before that fix recovers from this case. But it fails too if the addresses change hands at once, while the JVM still has them in its cache. In that run n1 also gave some sources no receipts.
So the fix did not make this bug, but it has widened the time in which it can happen from 30 s to however long a name does not resolve.

## Cause

n1 dialled the last known address of n2, and reached n3. A request names its cluster but not its addressee, so `PeerResponder` answered it, and a `PeerLink` that was answered was never dialled again.
The bookie of n3 did refuse what was meant for n2. But `BookieConnections.probe` hung up only after a timeout, so that connection was kept as well.

## Fix

A node now tells its own address before its first answer on a connection. If that is not the address that was dialled, the asker looks the name up once a second, and hangs up once it leads elsewhere.
To hang up at once would be wrong, since a configuration may have another name for a voter's host. To look up the names of all links would let a name server that gives wrong answers break connections that are right.

A bookie now refuses a probe that is meant for another node with an error code of its own, and the prober hangs up. To hang up after any failed probe would also cut off the reads from a bookie that merely takes no appends.
The connection for restoring entries is never probed, so it is closed when a restore is refused.

## Cost

Each connection between peers carries one more small frame. Until the name leads to the right node again, the wrong one still gets its requests, as it does where nodes are known by IP addresses.

## Test

`MovedNodesTest.aNodeIsReachedAgainAfterAnotherHasTakenItsAddress` covers the links between peers, and `WrongBookieTest` both connections to a bookie. All three tests fail without the fix.

## Review

A tester who did not write the fix read it, and ran the case that first showed the bug once on real nodes. All were well 20 s after the second node started at the other's address. TLS and a name server that gives wrong answers were not tried.
