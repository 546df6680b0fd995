# A retry could save events in any region

Status: partly fixed.

## How it showed

With the list of regions fixed to one name, batches with 12,288 other regions got receipts. Their window was published partial, or was too large to read (P30, P85).

## Cause

A batch with a refused region was let in if any of its groups had saved its number, since it might be a retry whose region had been retired. A sender can arrange that one group has saved a number and the others have not. Those others then took their pieces unchecked.

## Fix

Each piece that its group has not saved is now checked by itself. Its regions must be registered, or have been retired within the last hour, for which the stored list keeps up to 4,096 names.
Otherwise the answer is 409, since some of the batch is saved. An owner says that a piece is saved only once it is durable, so its successor cannot take that piece as new.

Comparing digests would have needed no new state. But a sender chooses both batches, and so can search for two with one digest.

## Cost

The stored list of regions has a new field. A batch that is saved in part gets 409 if its retry comes over an hour after its region was retired, or if the list had no room for that name.
During that hour, a sender who makes up such retries can still add events to a retired region.

## Test

`RegionScenariosTest.aNumberThatOneGroupHasSavedLetsNoUnlistedRegionIntoAnother`. The test beside it keeps the honest retry working.
`aNumberThatWasTakenAfterARegionWasRetiredLetsNoEventIntoIt` shows the hour that remains, and is expected to fail.

## Review

Someone else read the fix, and found no way to save a region that was never registered. The hour in which a retired region can be used remains.
`RegionScenariosTest.anOwnerThatCannotWriteKeepsOnlySoManyQuestionsAndCallsNothingSaved` now covers the wait for durability.
