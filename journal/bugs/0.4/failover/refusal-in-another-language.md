# A dead node counted as silent where errors are not in English

Status: fixed.

Found by a reviewer of earlier fixes, and confirmed by the one who fixed it.

## How it showed

Suspected by a reviewer, by reading. With `LC_ALL=C.utf8 LANGUAGE=de`, `NettyPeersTest.aPortAtWhichNobodyListensIsKnownToBeClosed` failed.
On such a system windows would wait up to 8 s for the senders of a dead node, where the documents give 3.5 s.

## Cause

[The roll call](../windows/stranded-senders-redated.md) knew a closed port by the words "Connection refused". They come from the C library, which translates them.

## Fix

`PeerLink` goes by the type of the exception, and with Netty's native transport also by the error's number. The type alone would not do there, since a route that is prohibited gives the same one, and that node may be alive.

## Cost

None.

## Test

`PeerLinkTest` has the failures that both transports gave in German. The test above was run in German again by hand, and passes.

## Review

A tester who did not write the fix read it, and [killed real nodes](../results/dead-relay-counts-as-silent.md) that ran with `LC_ALL=C.utf8 LANGUAGE=de`. Results took 3.6 s. That their errors were in fact German was not checked.
