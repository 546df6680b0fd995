# A retry could save events in any region

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

With the list of regions fixed to one name, batches with 12,288 other regions got receipts. Their window was published partial, or was too large to read (P30, P85).

## Cause

A batch with a refused region was let in if any of its groups had saved its number, since it might be a retry whose region had been retired. A sender can arrange that one group has saved a number and the others have not. Those others then took their pieces unchecked.

## Fix

Each piece that its group has not saved is now checked by itself. Its regions must be registered, or have been retired within the last hour, for which the stored list keeps up to 4,096 names.
Otherwise the answer is 409, since some of the batch is saved. An owner says that a piece is saved only once it is durable, so its successor cannot take that piece as new.

That left the hour, in which a made-up retry could use a retired region. A group compares digests, but there were two ways round that: `may_differ`, and a search for two batches with one digest, which takes under a second.
Now a retired region passes only if a group has saved a piece with this very digest, whatever `may_differ` says. Where a batch spans groups, its digest takes the regions' names through a keyed hash.
The key is made when the cluster is founded, and no sender sees it. So a matching digest shows that these events were once let in, while their regions were registered. A guess succeeds once in four billion requests.

Comparing the time of the first piece with that of the retirement would not have worked. A try that was let in just before a retirement can be saved just after it, and its retry must be completed (P25).
And a made-up retry could use a number that was taken long before.

## Cost

The stored list of regions and the cluster's charter each have a new field. Where a source's shards lie in several groups, which is not the default, its node reads each batch's events once more. That was not measured.
A batch that is saved in part gets 409 if its retry comes over an hour after its region was retired, if the list had no room for that name, or if the retry does differ.

## Test

In `RegionScenariosTest`: `aNumberThatOneGroupHasSavedLetsNoUnlistedRegionIntoAnother`, `aTryThatDiffersLetsNoEventIntoARetiredRegion` and `aBatchThatWasChosenForItsDigestLetsNoEventIntoARetiredRegion`. The tests beside them keep the honest retry working.
The last two replace a test that handed a group one piece of the very batch after the retirement. Only an honest try that was under way can do that.

## Review

Someone else read the first part of the fix, and found no way to save a region that was never registered.
`RegionScenariosTest.anOwnerThatCannotWriteKeepsOnlySoManyQuestionsAndCallsNothingSaved` now covers the wait for durability.
A third person read the keyed digest. Saves and withdrawals get it in one place, whatever their protocol, and it travels in the label, so no node works it out differently. One long way round it was [shown and closed](differing-try-vouches-for-region.md).
