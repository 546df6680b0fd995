# A request whose nested spans straddled the upgrade from 0.5.0 counted twice

Status: fixed in 0.7. The outer span of a counted child is a retry.

An outside check of 0.6.0 sent the inner span to 0.5.0 and the outer one to its successor, with the merchant on the resource. 100 requests counted as 200, of which 100 were doubtful.

## Cause

0.5.0 counted the inner span as the request, and would have ignored the outer one. `PairedSpans` only made the outer one doubtful.

## Fix

If the log has a counted span that names this one as its local parent, this one has counted. The outside script runs 0.5.0 beside its successor, which this release does not allow. The same case with one stop is in the test.

## Cost

Such a request keeps the latency of its inner span, as it did in 0.5.0.

## Tests

`SpanUpgradeIT.noRetryCountsAgainAndNoHeldSpanIsLost` with the real 0.5.0, and `SpansOfRelease05Test`.
