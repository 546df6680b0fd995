# After a fault, a lone exporter passed for several and marked whole windows

Status: fixed.

Found by the simulation's judge of `cut_short`.

## How it showed

With seeds 13000, 14030, 14060 and 14170 of `UnevenSendersScenariosTest`, up to three whole windows were marked after all nodes were back.

## Cause

Retried exports come in any order, and leave more holes than the eight that are kept. An export that filled a dropped hole seemed to overlap another, which is the sign of a shared name.
The exporter was then judged by its count, and that varies by chance.

## Fix

If a sender is known to be alone, a late batch that would fit a dropped hole shows a shared name only once its window has closed without doubt.

## Cost

A second exporter that joins a name during doubt, with a longer lag and only tiny batches, is not recognised until the doubt has ended.

## Test

`RosterTest.anExporterWhoseRetriesComeInAnyOrderIsNotTakenForSeveral` failed before. The four seeds then passed.
