# Three checks reported success falsely

Status: fixed.

None of the fixes has a cost that was measured.

## `bench` passed while its generator was 47 s behind

It printed `generator_lag_ms`, but `ok` did not look at it. The events that were never made do not count as lost, so a run at 2.2 M events/s passed for a higher rate.
A lag over 2 s is now a problem. That is more than a pause to collect garbage; the figure was chosen, not measured. `load` only warns, since its status promises no more than that
every event was saved. With `--rate 30M` on three cores, `bench` now says `"ok": false` and "the generator fell 4.9s behind". `PacerTest` holds the limit; no test runs a lagging `bench`.

## `/-/ready` was 200 while the node's storage could not run

It looked at the metadata and the voter only. So a rolling restart that waited for it stopped the next node too early, and receipts paused for 10 s.
It now also needs the node's own storage to run. It does not follow the status's `ready`, which speaks of the whole cluster: one unserved shard would take every node out of its load balancer.
Nor does it say that the copies are whole again. Test: `ClusterCommandIT.aNodeIsNotReadyWhileItsStorageCannotRun`.

## `cluster stop` exited with 0 and left a node running

The first report, a lost folder in the middle, was already mended in 0.3.0. But the command still knew a process only by the folder's name in its arguments, and only if the folder had a configuration.
It now also finds a node by its working directory, which follows a move, and stops nodes whose folders are gone. Afterwards it tries each data directory's lock, and fails if one is held, as by a node that was started by hand.
Ports would not do for that, since a copy of the folder has the same.

The first fix only failed for a moved folder, and advised moving it back. That cannot be done: the running node makes its old folder again at once.
Test: `ClusterCommandIT.stopFindsANodeWhoseFolderMovedAndFailsForOneStartedByHand`.
