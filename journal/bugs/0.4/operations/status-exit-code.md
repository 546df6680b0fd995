# magpie status always exited with 0

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

With two of three nodes killed it printed "NOT READY" and exited with 0, so a script went on.

## Cause

The command ignored what it had printed.

## Fix

It exits with 1 unless the cluster is ready, with `--json` too.

## Cost

A script that only wants the output must allow for that status.

## Test

`ScriptOutputTest.statusFailsUnlessTheClusterIsReady`, and `WaitingIT` on real nodes.

## Review

A reviewer only read the fix, and found no way round it.
