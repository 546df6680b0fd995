# Before Kubernetes 1.34, the chart's pods roll without a pause

Status: fixed. Found by an outside test of the chart.

The chart sets `minReadySeconds` to 30. Under the real StatefulSet controller of 1.33.4, the next pod was deleted 0.1 s after the last was ready. With 1.34.3, or with `OrderedReady`, the pause was 30 s. No container ran. By reading, only the preStop hook then separates two restarts, which risks late results but no data.

Older controllers ignore that setting in a roll if `podManagementPolicy` is `Parallel`, as the chart's is.

The preStop hook now makes the pause itself, and the StatefulSet has none. So it also lies between evictions. To demand 1.34 would have shut older clusters out. Each stop of a pod takes those 30 s longer.

The first case of `integrations/kubernetes/test/pre-stop.sh` checks the pause. The script that showed the bug times only the controller and runs no hook, so it cannot see this fix.
