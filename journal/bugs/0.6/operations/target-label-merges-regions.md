# A target's label `region` gave one region the latency of the slowest

Status: fixed in 0.6. The shipped scrape jobs set `honor_labels`, and an alert finds a job that lacks it.

An outside review of 0.5.0 gave Prometheus's targets the label `region`, for the place where the nodes run. Prometheus then renames the scraped label to `exported_region`, without a warning.
Three regions had a p99 of 8, 40 and 900 ms. The panel "p99 by region" showed one line, with the name of the first and the value of the last. The alerts depend on `name`, `kind`, `source` and `merchant` in the same way.

| Option | Outcome |
|---|---|
| Give Magpie's labels a prefix | It breaks every query that users have written. |
| `honor_labels: true` in the shipped jobs | Chosen. Magpie sets neither `job`, `instance` nor `cluster`, so nothing else changes. |
| An alert on series with an `exported_` label | Chosen too, for configurations of one's own. PromQL cannot match the names of labels, so the rule lists them. |

The Helm chart ships no scrape configuration. The guide names the Prometheus Operator's setting.

`PrometheusIT` now gives its targets the label `region`, and checks that the alert lists every label of a real scrape.
