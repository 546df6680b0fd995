# Before Kubernetes 1.34, the chart's pods roll without a pause

Status: open. Found by an outside test of the chart.

The chart sets `minReadySeconds` to 30. Under the real StatefulSet controller of 1.33.4, the next pod was deleted 0.1 s after the last was ready. With 1.34.3, or with `OrderedReady`, the pause was 30 s. No container ran. By reading, only the preStop hook then separates two restarts, which risks late results but no data.

Older controllers ignore that setting in a roll if `podManagementPolicy` is `Parallel`, as the chart's is.

No fix was tried. The chart could demand 1.34, or `/-/safe-to-stop` could refuse while another node has only just started.

It has no test. One needs Kubernetes' API server and controllers.
