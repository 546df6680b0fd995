# No critical alert fires for a dead cluster beside a live one

Status: fixed. Found by an outside test of the alerts.

One Prometheus watched two clusters, and all nodes of one were killed. After 200 s only the warning `MagpieNodeDown` fired, in 2 of 2 runs. Without the second cluster, `MagpieUnreachable` fired after 135 s.

That rule is `absent(magpie_node_ready)`, which a node of any cluster keeps quiet. The other critical alerts need series from the dead nodes.

The rule now also fires for each cluster of which no target is up. `PrometheusIT.aDeadClusterIsUnreachableBesideALiveOne` failed before.
