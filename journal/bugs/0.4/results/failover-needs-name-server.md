# Without a name server, the cluster could not fail over

Status: fixed.

Found by a tester of the core, and confirmed by the one who fixed it.

## How it showed

A tester of the core suspected it, and the author showed it on three real nodes that knew each other by name. Their name server fell silent, which did no harm by itself.
After 30 s one node was killed, and the survivor that was asked gave no latest result for the remaining 40 s. One machine's failure is enough for that if the name server ran on it.

## Cause

A failover takes new connections, and the JVM forgets an address after 30 s. ZooKeeper's election, BookKeeper's client and Magpie's own links all waited for lookups, and then had no address.

## Fix

`KnownAddresses` wraps the JVM's resolver. For a name that it has resolved before, it waits 100 ms for a fresh answer, and otherwise gives the last one. In the same run, results then stayed complete.

To resolve names in Magpie's own code would not do, because ZooKeeper resolves the voters' names whenever it reads a vote. To cache addresses for ever would strand a node that moves, as pods do.
Java 17 has no interface for resolvers, so the launcher opens the package `java.net`, and the wrapper is put in by reflection.

## Cost

It depends on a private field of the JDK, and was tried on Java 17 and 25. A node warns if the field is missing. The JVM now caches an address for 10 s instead of 30, so that a node which moves is found no later than before ([later 1 s](../../../decisions/operations/kubernetes.md#names)).
A process that starts while the name server is away knows no addresses, and waits for it.

## Test

`KnownAddressesTest.aNameKeepsItsLastAddressWhileTheNameServerFailsOrIsSilent`.

## Review

A tester who did not write the fix silenced the name server of three real nodes, and paused each node and killed one. Receipts and complete results went on, and no node made a reverse lookup. TLS was not tried.
One pause stopped the cluster until it ended. It began a second after another voter had woken, and did the same with a working name server, so it is [the known wait](../../open/pause-beside-lost-voter.md). With three seconds more between the pauses, all went on.
The tester also found that the fix made an older bug likelier, which is now fixed: a node could [stay connected to the wrong member](../storage/address-passes-to-another-member.md).
