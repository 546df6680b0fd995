# A connection's rejected span takes the place of its first request

Status: open. Found by a check of [the fix for inner spans](bug-inner-span-stands.md), which caused it.

An SDK without `flags` exported three good requests of 2 ms for each of ten connections. In the same window it exported the connections' own server spans, which failed after 60 s and had no merchant.
Those were reported as rejected. Yet the result had ten failed events and a p99 of 60 s, though its interval still reached down to 2 ms.

A span without a name borrows the names of a held span within it, and counts in its place (`OwnerJudgement.judgeNameless`). Only doubtful spans are spared, and a trace's first request is not doubtful.

No fix was tried. Such a span could replace nothing if several lie within it. One request with several inner spans would then have an inner one's latency, so the bounds must allow for that.
We kept the earlier fix, since an outer span without a merchant is the common case.

`ExportTest.aConnectionsSpanReplacesNoneOfItsRequests` is expected to fail.
