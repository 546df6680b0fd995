# A rolling restart in Kubernetes stops a second pod while one is dead

Status: fixed. Found by an outside test of the chart.

With `magpie-0` not ready, `helm upgrade` made the controller delete the healthy `magpie-2`, in Kubernetes 1.33.4 and 1.34.3. No container ran. By the design, three voters then have no quorum until the dead pod returns or is given up. Five keep one.

With `podManagementPolicy: Parallel`, a roll goes down from the highest pod and ignores the lower ones. The preStop hook can only delay a stop by 90 s, and a disruption budget does not apply to rolls.

## Options

| Option | Finding |
|---|---|
| `OnDelete`, with a script that evicts each pod when that is safe | `helm upgrade` and `kubectl rollout restart` would silently do nothing. |
| A hook of Helm that refuses an unsafe upgrade | It misses a restart, and a pod that dies during the roll. |
| `OrderedReady` | The first pod cannot get ready alone. |
| Let the preStop hook wait as long as it must | Chosen. The pod is marked for deletion, but its node runs on. |

A hook that waits without end would keep the last pods of an uninstalled release, and a pod that is broken itself. So it waits only while its node is ready and its name resolves, and 90 s beyond that. The two probes keep a grace of 120 s.

## Cost

A pod that waits is out of the clients' Service. The drain of its machine waits with it.

## Test

`integrations/kubernetes/test/pre-stop.sh` runs the hook in made-up time. The step `dead-pod` of `rehearse.py` runs it against real nodes. In its one run, the deleted pod ran on for over two minutes until the dead one was back, and all 634,240 events counted in their own windows.
The script that showed the bug counts a pod as down once it is marked for deletion, so it cannot see this fix. No kubelet was tried.
