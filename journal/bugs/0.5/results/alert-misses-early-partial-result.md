# `MagpiePartialResults` missed results from before a node's first scrape

Status: fixed.

A tester found it by reading. The alert looked for a rise of a counter, which begins at a node's first scrape. After a restart of all nodes, a partial result can come before that.

The first scrape already read the last 64 results. It now also notes the last partial one, in `magpie_published_partial_timestamp_seconds`, and the alert looks at both.
That costs one series for each node, and the alert lasts ten minutes, not five.

The case in `monitoring/alerts_test.yml` failed without the fix. `AnswerMetricsTest.aPartialResultBeforeTheFirstScrapeStillShows` tests the metric.
