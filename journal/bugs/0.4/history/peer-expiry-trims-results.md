# One peer's word could make the publisher delete all old results

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

After nodes of a second cluster had run at members' addresses, the first cluster's oldest results were trimmed, long before their retention had passed.

## Cause

Each node keeps the highest expiry that any peer has reported, and the publisher and the archivist trimmed their logs up to it. A young cluster reports that everything before its own first window has expired.

## Fix

Nodes of other clusters [are no longer heard](../ingest/other-cluster-at-address.md). In addition, logs are now trimmed only up to an expiry that this node has read from the results log,
or has made durable in it (`ResultFeed.resultsTrimmableBelow`).

## Cost

None.

## Test

`PublisherTest.thePublisherTrimsByTheLogAndNotByAPeersWord`.

## Review

A second engineer only read this fix, and followed each trim back to its source. The publisher's next expiry starts from the log's last entry, so no peer's word gets into the log either.
A peer's word can still make a node answer 410, and make the archivist leave a block unstored. That needs a peer with this cluster's id.
