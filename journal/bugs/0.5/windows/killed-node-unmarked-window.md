# After a kill, a window lacked a third of its events and was not marked

Status: fixed.

Found by two outside tests, of ingest and of recorded fault runs.

## How it showed

One node of three was killed 4 s before a window's end. Senders without watermarks paused for 5 s and tried another. The window lacked 14% of its events, or a third behind a load balancer, and was `complete` without `cut_short`.

## Cause

The roll call took a closed port to mean that the node held nobody up. Senders were suspected only once its session had expired, 6 s later. And one batch cleared a suspect, though its next might go to the dead node again.

## Fix

A node that does not affirm that it was open puts every sender in doubt, anew in each window. A fresh batch does not hide an older one that is still being retried.

This is part of [the one rule](../../../superseded/cut-short-by-one-rule.md), where the costs and the failed attempts are.

## Test

`ShortWindowScenariosTest.sendersWithoutWatermarksBackOffFromANodeThatIsKilled`. Without the fix all three cases failed, with unmarked windows that lacked up to 53%.
