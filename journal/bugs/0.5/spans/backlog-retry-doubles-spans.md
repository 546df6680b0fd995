# A regrouped retry of a backlog counted again in a long trace

Status: fixed. Found by an outside test of the connectors.

A service without a source sent 60 nested requests of one trace at once, which spanned 90 s. When each inner span was retried alone, 42 counted again, as doubtful.

In a long trace, the search reads the entries whose times lie near the batch's. It passed over any run of entries that spanned over a minute, taking that for a mix of clocks. But a backlog spans as much.
That exception is gone. The price is that such a trace can make a search read up to 256 entries, where many clocks share a source.

The last case of `NestingMarksTest.aRegroupedRetryIsKnownInALongTrace` failed before.
