# A window waited half a second more after its last missing batch had come

Status: fixed.

Found by a scenario, after the random numbers had shifted.

## How it showed

After a clean stop, two senders' retries came 650 and 1,051 ms after a window's end. The result came after 1,601 ms, where the test allows 1,500.

## Cause

Each late batch of a punctual sender prolonged the wait, as the possible start of a backlog. But later batches had overtaken these, and after the second no number was missing in the whole group.

## Fix

A batch that fills the last gap of all live sessions prolongs nothing, unless the group has senders without numbers.

A chain of retries that lasts over 1.5 s still delays a result, as it must, so the test can still fail with other salts.

## Cost

A sender that shows no gap, and happens to come back in that half second, is no longer awaited by luck. Such a batch also costs a look at each session.

## Test

`FailureScenariosTest.aCleanRestartOfEveryNodeInTurnHardlyDelaysAResult`, case 8.
