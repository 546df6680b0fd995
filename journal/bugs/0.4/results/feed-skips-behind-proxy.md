# Behind a proxy that drops `Last-Event-ID`, the feed skipped results

Status: fixed.

Found by a tester of the clients, by reading, and then shown with a scripted node.

## How it showed

The client's `ResultFeed` asked for window 7 from a node that never saw that header and whose latest result was that of window 50. The feed began with 50, as if the others had expired (P44).

## Cause

The feed named its place only in that header, and without it a stream begins with the latest result. Since [results may expire](feed-waits-for-expired-results.md), the feed accepts a resumed stream that begins later than it asked.

## Fix

The feed also names its place in the URL, as `?from=W`, which the dashboard does already. Either of the two is enough.

## Cost

None. Nodes have always understood `from`.

## Test

`ClusterApiTest.aFeedSkipsNothingBehindAProxyThatDropsLastEventId` failed before the fix. No real proxy was tried.

## Review

A tester who did not write the fix put a proxy that drops the header before three real nodes, cut it four times for 4 s, and killed one node. `top` showed 43 results without a gap, while the build before the fix skipped 13 beside it. `verify --follow` ran on through all cuts.
