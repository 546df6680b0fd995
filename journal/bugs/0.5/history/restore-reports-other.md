# A restore reported another restore's end as its own

Status: fixed.

## How it showed

A tester who followed up leads paused a restore, and ran a second with `--skip-damaged` from a damaged copy. The first then exited with 0, but the rollup had 100 of 200 events, in 2 of 2 runs.

## Cause

Both plans were named by the manifest's digest. The command took any `done` for its own, and read only results back.

## Fix

The name is now the digest of the runs and of every piece's bytes. The command compares the finished plan with its own. It also asks for every restored hour, and fails if one lacks a window that it sent.
That showed one more silent gap: a cluster with a `results_retention` of 25 hours or less serves no older hours. The command now names them.

## Cost

One more request for each hour. A restore that 0.4.0 has finished counts as another backup's if it is repeated.

## Test

In `RestoreCommandTest`: `aRestoreThatAnotherHasReplacedFails` and `itFailsIfTheClusterDoesNotServeTheHistory`. Both failed with the commands of 0.4.0. The tester's script no longer shows the bug.
