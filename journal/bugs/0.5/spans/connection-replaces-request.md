# A connection's rejected span takes the place of its first request

Status: fixed. Found by a check of [the fix for inner spans](../../0.6/spans/inner-span-stands.md), which caused it.

An SDK without `flags` exported three good requests of 2 ms for each of ten connections. In the same window it exported the connections' own server spans, which failed after 60 s and had no merchant.
Those were reported as rejected. Yet the result had ten failed events and a p99 of 60 s, though its interval still reached down to 2 ms.

A span without a name borrows the names of a held span within it, and counts in its place (`OwnerJudgement.judgeNameless`). Only doubtful spans were spared, and a trace's first request is not doubtful.

## Fix

Such a span takes a place only if all server spans that are known within it were joined to one request. Otherwise it is rejected, as its export says.
Times cannot decide that, since a connection's requests may overlap. Nor can the held spans, since the other requests may have counted already.

## Cost

One request with several inner spans side by side, whose outer span has no name and comes in a later export, sends the same bytes. Its inner spans now stand for it, as in 0.4.0, and all but one are doubtful.
A connection with a single request so far has the bytes of two nested spans, and still counts as those, as it does within one export.

## Test

`ExportTest.aConnectionsSpanReplacesNoneOfItsRequests` and `norDoesItIfItsOtherRequestsHaveCounted` failed before. The first case, run again on a real node, kept all 30 requests at 2 ms.
