# One event with a refused region could cost its whole batch

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Under faults, 21 events with a refused region took 8,826 good ones with them. All counted as `unknown`, and none was saved.

## Cause

A refusal speaks for one try. After a 429 or a move to another node, the client could not rule out that an earlier try would be saved, so it could not send the good regions again.

## Fix

A node withdraws a stamped batch before it refuses one of its regions, and says so with the field `withdrawn_regions`. The client then splits the batch, however often it was sent. Senders over HTTP withdraw for themselves, as before.

That brought a new loss: if the refusal went astray and the region was allowed before the retry, the retry got 409, and the whole batch counted as `unknown`. That 409 now has the field `withdrawn` if none of the batch is saved, and the client sends the events again.

The withdrawal also filled the batch's place in its session. So a later batch's watermark could close the window before the good events came again, and they were redated. A withdrawn batch of a stamped session now counts as missing until the client calls it settled.

## Cost

Such a refusal takes an entry in the log, as a saved batch does.

## Test

`RegionScenariosTest.aStampedBatchIsWithdrawnBeforeItsRegionIsRefused` and `SenderTest.aBadRegionLosesOnlyItsOwnEventsAlsoInARetryThatTheNodeHasWithdrawn`. For the lost refusal, `RegionScenariosTest.theRetryOfAStampedBatchIsToldThatItIsWhollyWithdrawn` and `SenderTest.aRetryThatFindsItsBatchWhollyWithdrawnIsSentAgainUnderANewSequence`. For the window, `SessionsTest.aWindowAwaitsTheEventsThatAClientSendsAgainAfterAWithdrawal`.

## Review

A reviewer looked for an event that counts twice while an earlier try is on its way, and found none: the client sends again only after every group with events has made the withdrawal durable. The review mended the lost refusal and the early close.
