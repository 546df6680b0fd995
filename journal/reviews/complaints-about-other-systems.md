# What goes wrong elsewhere

Status: a review. Nine kinds of fault, each with the tests that rule it out here.

Users of other systems have reported each of these. This is what Magpie does instead, and the tests that show it.

| Complaint | In Magpie | Tests |
|---|---|---|
| A percentile differs from run to run ([Druid 11854](https://github.com/apache/druid/issues/11854), [8095](https://github.com/apache/druid/issues/8095), [7160](https://github.com/apache/druid/issues/7160)) | Nothing is random, and a result is the same bytes from every node, for good. | `FoldPropertiesTest`, `RecoveryIT` |
| … or p50 exceeds p99, or comes without bounds | Each has hard bounds. Neither it nor they fall as q rises. | `BoundsPropertyTest` |
| The stated error is too low, or is lost in a merge of several levels ([Elasticsearch 134073](https://github.com/elastic/elasticsearch/issues/134073), [40005](https://github.com/elastic/elasticsearch/issues/40005)) | A summary carries its own error through every merge. `magpie verify` checks any result against its events. | `CounterPropertiesTest`, `FoldPropertiesTest`, `RangeSummaryTest` |
| A summary forgets its capacity when it is deserialised ([ClickHouse 73507](https://github.com/ClickHouse/ClickHouse/issues/73507)) | Its bounds and settings travel in its bytes. Folding summaries that were read back gives the same bytes, and other settings are refused. | `FoldPropertiesTest`, `ContributionTest` |
| Partial answers are silent or cached, cannot be refused, and leave no mark on a graph ([Druid 18738](https://github.com/apache/druid/issues/18738), [Pinot 7130](https://github.com/apache/pinot/issues/7130), [Thanos 622](https://github.com/thanos-io/thanos/issues/622), [Grafana 6448](https://github.com/grafana/grafana/issues/6448)) | Each lists what it lacks, and `complete_only=true` refuses it. Both dashboards mark it, and an alert fires. Only a single result may be cached, and it never changes. | `WaitingIT`, `RollupIT`, `DashboardIT`, `AnswerMetricsTest` |
| A failover or restart leaves gaps and double counts ([Mimir 7495](https://github.com/grafana/mimir/issues/7495), [VictoriaMetrics 10695](https://github.com/VictoriaMetrics/VictoriaMetrics/issues/10695), [3775](https://github.com/VictoriaMetrics/VictoriaMetrics/issues/3775)) | Every window has one result, and each event with a receipt counts in it once, or its shard is listed as missing. | `RecoveryIT`, `TortureIT`, `SimulationTest` |
| Late data vanishes uncounted ([VictoriaMetrics 9778](https://github.com/VictoriaMetrics/VictoriaMetrics/issues/9778)) | A late event counts in the oldest open window. Its receipt, the result and a metric say so. | `IngestIT`, `ClockScenariosTest` |
| An idle partition stalls windows ([Kafka 15864](https://github.com/apache/kafka/pull/15864)) | Windows close by the cluster's clock, with events or without. | `AnswersIT` |
| No top-k over a range, and no row for everything else ([Prometheus 586](https://github.com/prometheus/prometheus/issues/586), [7903](https://github.com/prometheus/prometheus/issues/7903)) | A rollup ranks any range of the last day, with bounds. The dashboard has that row, and `unlisted_upper` bounds each merchant in it. | `RollupIT`, `DashboardIT` |
