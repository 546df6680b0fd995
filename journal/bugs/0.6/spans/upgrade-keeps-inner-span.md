# In a half-upgraded cluster, a nested request had its inner span's latency

Status: fixed in 0.6. A node hands on an export's outer spans before its inner ones.

[An outside check](../../../reviews/outside-check-of-promises-0-6.md#remarks) found 1,411 requests that named a merchant on two nested spans of one export, and counted once with the inner span's latency. 0.5.0 alone takes the outer span, and 0.6 both.

## Cause

It was a new fault. 0.5.0 drops the inner span when it reads the export. A node of 0.6 hands on both, in the export's order, and an SDK writes the inner one first since it ends first.
An owner of 0.5.0 keeps the first span of a request. It lets an outer one take its place only if an *earlier batch* has left it held: its `HeldSpans.Changes.find` does not see the batch's own spans, since 0.5.0 never put both into one.

We first blamed `PairingMarks`, which does not ask that owner to hold a span without `flags`. But with the fix taken out, the test below failed for spans with `flags` too.

The event was marked as doubtful, so the counts' bounds held. The outer span's latency and status were lost.

## Fix

`SpanReader` hands on the spans that are not inner, and then the inner ones from last to first, which is from the outside in. An owner of 0.6 judges each span alone, so only their order in a replay changes.

While 0.5.0 owns the group, an inner span that reaches it in an earlier batch can still stand: one from another export, or with another region than the outer one.
That happens if it has no `flags`, for want of that mark, and in the cases that 0.5.0 documents. One without `flags` that comes in its own export is not doubtful either.
To set the mark would mend the first case, and has not been tried.

## Test

`SpanUpgradeIT` now also demands the outer span's latency for each request whose outer span names a merchant.
Four cases of `ExportTest` and `TracesTest` demand the new order, as exactly as they did the old one.
