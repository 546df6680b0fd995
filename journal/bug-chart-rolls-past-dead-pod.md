# A rolling restart in Kubernetes stops a second pod while one is dead

Status: open. Found by an outside test of the chart.

With `magpie-0` not ready, `helm upgrade` made the controller delete the healthy `magpie-2`, in Kubernetes 1.33.4 and 1.34.3. No container ran. By the design, three voters then have no quorum until the dead pod returns or is given up. Five keep one.

With `podManagementPolicy: Parallel`, a roll goes down from the highest pod and ignores the lower ones. The preStop hook can only delay a stop by 90 s, and a disruption budget does not apply to rolls.

No fix was tried. The chart could use `OnDelete` with a script that asks `/-/safe-to-stop`, or ask in a hook before each upgrade.

It has no test. One needs Kubernetes' API server and controllers.
