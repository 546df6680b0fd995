# The torture failed by its own fault for about half of all seeds

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

When `escaped-names` came before `long-latencies`, the run ended with `UNKNOWN`: the second attack never reached the cluster.

## Cause

The first attack uses up the cluster's allowance for retiring regions. Its clean-up tried once and ignored the 429, so the list of regions stayed full.

## Fix

The clean-up now tries until the list is clear, and says that it cannot tell if that never happens.

## Cost

A run with `escaped-names` takes about a minute longer.

## Test

`TortureIT.anAttackOnTheRegionsLeavesRoomForTheNext`.

## Review

Someone else only read it, and found that the attacks and their checks are unchanged.
