# Replacing all ingest nodes cut running clients off for good

Status: fixed in 0.7. A node tells its clients of nodes that come and go.

An outside test of the operator's tools started two ingest nodes, and drained and stopped the two old ones. All three clients went on trying the dead addresses, and dropped their events.

## Cause

A node greeted again only for news of the voters or of a standby. The Java and Python clients learnt addresses only from a connection's first greeting. A draining node sent a client on only if its source had one owner that took events.

## Fix

A node greets again, with the next receipt or as it shuts down, when an ingest node has come or begun to leave. All clients learn from every greeting. A draining node names one that stays in its receipts, which the clients of 0.6.0 follow too.
A client without a connection can still know only the addresses that it has.

## Cost

One greeting of under a kilobyte on each connection, for each node that comes, returns or leaves. A failure brings none.

## Tests

`ClientFaultsIT.clientsOutliveAllNodesThatTheyFirstKnew`, with a drain and with a kill.
