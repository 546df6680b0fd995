# A verdict asks the owners for late events that no result shows yet

Status: in force from format 12. `UnpublishedWindows` asks, and `UnpublishedLate` answers.

## The problem

[A range's doubt](doubt-once.md) came from summaries alone. So a verdict [could read `met`](../../bugs/0.7/answers/verdict-omits-saved-late-events.md) for a window's length after the receipt for events that overturn it, and longer while results are delayed.

## The options

Only the chosen one was built.

| Option | Why not |
|---|---|
| Call every verdict `unproven` while a later window is open | One always is. |
| Hold the answer until the open window is published | It needs no new message, but each verdict would take up to a window. |
| Owners announce late events with their heartbeats | A receipt would have to wait until every node has heard, or the gap only gets shorter. |
| Scan the open windows | It reads up to a window of the whole cluster's events for each question. |
| Ask each owner for what its recorders and parts already hold | Chosen. It adds no state, and nothing to saving a batch. |

## Why it holds

A receipt comes after its events are in the owner's recorder. The owner answers from its open recorders, and from the parts of its sealed windows, which a new owner makes again from the log. It then has its storage nodes confirm the log's end. So a deposed owner cannot answer, and all that is told is durable. No vote is needed.

The reply says from which window on it speaks. The asker makes sure that it knows the results before that one, and drops the windows that have been published meanwhile. So each event counts once: by a summary, by the reply, or as the doubt of a partial window.

An objective with a condition on `source` asks only the groups of those sources' rows. The readers of one node share one question to each group, with 10 ms between two.

## What stands in the way

**Other ranges do not ask.** Any node now answers them from what it has, with the same bytes, also while a group has no owner or the node is cut off. With the question, each would cost a round trip to every owner and its storage nodes, and would wait 2.5 s and be refused by `complete_only` during every longer fault. That is [still open](../../bugs/open/late-events-before-their-result.md).

A node of 0.6.0 cannot answer, so nobody asks before the upgrade is finalized. A group with over 32 sealed windows that await their results refuses, and verdicts are then `unproven`. Events that have no receipt yet remain unknown.
