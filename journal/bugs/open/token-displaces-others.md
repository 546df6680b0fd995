# One token's holder could stop or displace another's

Status: partly fixed. An outside test of the guards found that a holder could stop others. The ways below were then found by reading each budget of the port.

| What one token could do | Cause | Now |
|---|---|---|
| Take every connection, with `read` and `replay` | Each scope had three quarters, and nothing added them up. | A token gets four fifths of what the others leave. |
| Take all replays, queries, questions about ranges or reads of drains | Those were plain counters. | Three quarters of what the others leave. Equal questions count once. |
| Have other readers cut off, by leaving answers unread | Likewise. | Likewise. |
| Have others' connections closed, with many fresh half-sent requests | The oldest holdings cost the most, whoever had them. | Only the token that holds the most loses any. |
| Break off others' large answers, or keep them out | The oldest reader gave way, and none within a second. | The token with more readers gives way. |
| Take the one or two replays of a heap under 600 MB | Each had 8 MB reserved, and a lone token gets two. | Replays borrow their memory, so every node has three places. |

The first try gave a token three quarters of the connections. `SecuredApiTest.readersCannotTakeEveryConnection` objected, since a reader then lost its last place to the first sender.

## What remains

- Tokens that are not tied share all source names, and so can use each other's sessions. A rotation needs just that: the new token must continue the old one's sessions while both are valid, and only the tie tells the two cases apart.
- The first ingest token may fill the list of regions until it is limited, and `max_rate` counts for each node. Both are documented settings.
- On a small node whose groups are nearly full, one token's queries and ranges can hold all [that is left to lend](small-limits-exceed-heap.md), so that another's replay gets 429. Those loans serve all tokens at once, and a scan for another node knows no token. `LoansTest.queriesLeaveRoomForAnothersReplay` is expected to fail.
  Since 0.7 a token's further replays and large answers leave 8 MB for others, which `LoansTest.aTokenLeavesRoomForAnothersReplay` shows.
- A holder can still slow others, by the work that it asks for.

## Cost

A lone token gets 12 queries at once where it had 16, 24 different questions about ranges for 34, and 8 replays for 10. Clusters without tokens are unchanged.

## Test

`SecuredApiTest.aTokenWithSeveralScopesCannotTakeEveryConnection`, `TokenPlacesTest`, `HeldBytesTest.onlyTheTokenThatHoldsTheMostLosesConnections` and `LargeAnswersTest.oneTokensReadersNeitherKeepOutNorDisplaceAnothers`.
`HeapSharesTest.oneTokenCannotTakeAllReplaysOfASmallNode` failed before replays borrowed their memory.
