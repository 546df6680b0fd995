# A batch could be saved after its 400 for a region

Status: fixed in 0.6. A node withdraws every batch before it refuses the batch's region.

## How it showed

An outside review of 0.5.0 found it among the known issues, where it was filed as a refusal. It is a false answer. One try of a batch is delayed. A second try gets 400, because its region is not on the list. An operator allows the region, and the first try is saved.
A sender that believed the 400, and sent the other events under a new number, has counted them twice.

## Cause

0.5.0 withdrew a batch only if its session was stamped, or if its region had been on the list within the last hour. The exception was deliberate: it let a sender repeat the very same batch once the operator had allowed the region.
That repeat has the same bytes as the delayed try, so a cluster must take both or neither.

## Options

| Option | Outcome |
|---|---|
| Take both, as 0.5.0 did | A 400 can be false, and the sender cannot tell. |
| Take neither, and use the number up | A sender that mends the batch under its number, as the guide allows, gets 409. |
| **Take neither, and leave the number to other events** | Chosen. The repeat gets 409 with the field `withdrawn`, whose documented meaning is "send the events under a new number". Nothing is lost, and nothing counts twice. |

The earlier reasoning was that refusing both "would lose events in plain use". That holds only for a sender that ignores the 409.

## Cost

Each such refusal writes an entry without events, and needs the batch's groups to be up; otherwise the answer is 503. The entry is one that 0.5.0 already knows, so the fix needs no new format.

At first `magpie verify` took that entry and a later one of the same number for a batch that was saved twice, and failed a true window. The audit found it. It now compares only batches that have events (`GroupReplayTest`).

An OpenTelemetry export has no number and cannot be withdrawn. Its spans are known by their fingerprints, so a delayed try cannot make them count twice.

## Tests

In `RegionScenariosTest`, `aTryThatIsDelayedUntilItsRegionIsAllowedIsNotSavedAfterARefusal` was an expected failure, and now passes. `aBatchThatMayDifferIsWithdrawnBeforeItsUnlistedRegionIsRefused` and `aBatchWithAnUnlistedRegionCanBeMendedUnderItsNumber` are new.
`IngestIT` repeated a refused batch once its region had room, and expected a receipt. It now expects the 409, and the receipt under a new number.
