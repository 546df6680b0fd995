# Questions piled up at an owner that could not write

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was found by reading, and shown in the simulation: an owner whose storage was out of reach kept every question that it was asked. A flood of batches with a refused region would have filled its heap in the end (P63). That was not tried on real nodes.

## Cause

A batch with a refused region, a large batch and a replay each ask the group's owner a question. The asker gives up after a second or two, and gives its room back. But the question waited at the owner until that could serve again.

## Fix

An owner keeps at most 1,024 open questions of each kind, and answers 429 beyond that.

## Cost

If a group gets over about 10,000 batches with refused regions a second, some get 429 before they get their 400.

## Test

`RegionScenariosTest.anOwnerThatCannotWriteKeepsOnlySoManyQuestionsAndCallsNothingSaved`.

## Review

A second engineer only read the fix, and found nothing. Requests for parts have no such limit, but callers cannot cause those.
