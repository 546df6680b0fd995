# Repeats outside the server

Status: in force. Merged within a module; kept where a checker must stand apart.

## The problem

The lab had grown to 10,000 lines, a tool at a time, and each tool had brought its own way to call a cluster. The Kafka
bridge borrowed one of them, and so depended on the lab and on the whole server. Before version 0.2 all of it was read again.

## Merged

| Was written twice | Now |
|---|---|
| The tally of a group's replay, for `verify` and for fault runs | `GroupTally` |
| Reading `/v1/stream` | `ResultStream` |
| Asking one node after another | `ClusterApi` |
| When a batch was due | `AckTimes.sinceDueMs` |
| A contribution's summary, depth and levels, for each type | `Folded` |

The HTTP caller moved to `client.http`, where it needs no further library. A module of its own would have had five classes.
`magpie fold`, `magpie shapes` and every help text gave the same output before and after, apart from times.

One copy had a cure that the others lacked: a single reader excused an answer that a crash had cut short. That pointed to
[a bug](../../bugs/before-0.3.md#the-commands-took-half-an-answer-for-a-whole-one) in all the rest.

## Kept on purpose

| Repeat | Why |
|---|---|
| `summary`'s `Level` and `protocol`'s, and their two kinds of varint | Neither module may need the other: one is a library, and the other is in every API server. |
| The rank of a percentile, and counting names, in the checker | A checker that shared the code would share its mistakes. |
| The peer's encoding, pacing and judge | Its published runs were made with that code, and its jobs must owe nothing to Magpie. |
| The fields of `Rollup`, `Series` and `MerchantHistory` | Each record reads as its JSON does. |

No hand-written part gave way to a library. The traffic's alias table is 40 lines, and another would change what every
published seed means. The HTTP caller needs a limit on silence within a body, which the JDK's newer client lacks.
