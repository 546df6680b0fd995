# A connection's rejected span drops its later requests, or replaces its only one

Status: fixed in 0.6, which [judges each span alone](../../../decisions/spans/each-span-alone.md).

In 0.5.0 it was: partly fixed. Found by an outside test of [the fix for connections' spans](../../0.5/spans/connection-replaces-request.md).

A connection's own server span has no merchant, and failed after 60 s. Its requests take 2 ms. All are in separate exports.

1. The first request came, then the connection's span, then more requests. Each export got 200, but only one event of 60 s counted, in 16 of 16 cases.
2. The connection's span came, then its only request, then a retry of the first. The request counted as failed after 60 s. Without the retry it kept its 2 ms.

## Cause

A nameless span around one held request takes that one's place (`OwnerJudgement.judgeNameless`). It also logged the marks of an outer span, so each later request found it, and was left out as nested.
In the second case, the first try leaves no record, since it finds nothing within it. So the retry looks like an outer span that comes after its inner one.

## Fix

Such a span now logs only the marks by which a span around it finds it. A later span within it has no proof of being nested, and counts as doubtful. No record or message is new.

## Cost

If the nameless span really was one request's, and a second inner span beside the first comes after it, that one now counts too, as doubtful. It was rightly left out before.

## What remains

In both cases, the first request still gets the connection's latency and status. At that moment the two have the same bytes as a request's nested spans.
The second case could be told apart by logging each nameless span that is dropped, at the cost of a record for each. That was not tried.

## Test

In `ExportTest`, `aConnectionsSpanBetweenItsRequestsDropsNoLaterOne` failed before.
`aConnectionsSpanBetweenItsRequestsLeavesTheFirstAsItIs` and `aRetryOfAConnectionsSpanLeavesItsOnlyRequestAsItIs` are expected to fail.
On a real node, the outside test then counted every request in all 16 cases, the first of each with 60 s.
