# Requests whose callers hung up filled a node's heap

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A holder of a read token asked for a large series again and again, and hung up each time. `/v1/status` stopped answering at once, and the node later died for lack of heap (P63, P87).

## Cause

A connection gave its slot back when it closed, but its request went on, and kept the headers and the body alive. Each of those requests encoded the cached series anew, in a queue without a bound that the status shared.

## Fix

- A connection keeps its slot, and its share of the scope, until it is closed and its request has ended. That bounds the waiting requests on every route, and with them the workers' queue.
- A closed connection lets go of its headers and body, so that the slot pays for what is left. A binary batch that waits no longer keeps its closed connection alive.
- An answer about a range is encoded once, as a part of its question, and the cache holds those bytes. `complete_only` reads only the first fields of a result. Neither uses the workers any more.
- A replay keeps its place until its last read has ended.

## Cost

While a cluster does not answer, HTTP callers that give up and come back use more than one slot each.

## Test

`LimitsTest.aCallerThatHangsUpKeepsItsPlaceUntilItsRequestHasEnded` and `ReplayTest.aReplayThatIsAbandonedKeepsItsPlaceUntilItsReadHasEnded`. `RollupScenariosTest.readersOfOneRangeShareOneAnswer` now covers the encoded bytes. No test measures what a closed connection keeps alive.

## Review

Someone else read every route for work that outlives its charge, and found two faults, which are fixed: [senders that give up could use up all connections](abandoned-sends-use-up-slots.md),
which this fix had brought in, and [questions piled up at an owner that cannot write](questions-pile-up-at-owner.md).
