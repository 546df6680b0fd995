# One event with a refused region could cost its whole batch

Status: fixed.

## How it showed

Under faults, 21 events with a refused region took 8,826 good ones with them. All counted as `unknown`, and none was saved.

## Cause

A refusal speaks for one try. After a 429 or a move to another node, the client could not rule out that an earlier try would be saved, so it could not send the good regions again.

## Fix

A node withdraws a stamped batch before it refuses one of its regions, and says so with the field `withdrawn_regions`. The client then splits the batch, however often it was sent. Senders over HTTP withdraw for themselves, as before.

## Cost

Such a refusal takes an entry in the log, as a saved batch does. If the refusal is lost and the region is allowed before the retry, the retry gets 409 and counts as `unknown`.

## Test

`RegionScenariosTest.aStampedBatchIsWithdrawnBeforeItsRegionIsRefused` and `SenderTest.aBadRegionLosesOnlyItsOwnEventsAlsoInARetryThatTheNodeHasWithdrawn`.
