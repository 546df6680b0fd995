# An exporter's stragglers hold windows for some seconds after a fault

Status: open. It is new in 0.6, and makes results late. Found by running a scenario with many salts.

## How it showed

`ExportScenariosTest.spansThatAreRegroupedThroughRandomFaultsAreSavedOnce` passes without a salt. With salts it failed in 6 of 820 runs, and on 0.5.0 in none of 840.
Each time the cluster had recovered, and a later window did not come in time. No other promise was broken up to then.

The failures, as salt and seed: 8 and 102, 14 and 108, 20 and 103, 21 and 104, 21 and 113, 25 and 119.

## Cause

The scenario's exporter sends a few spans that are seconds old, all the time. In each of the six runs a group counted it as punctual, and so took those spans for a backlog.
Each one held the oldest window for up to 3 s more. While windows are held, the stragglers find them open, so the exporter stays punctual. The closing rule's limit, five times the outage, was kept.

In 0.5.0 an exporter became punctual only once it was no longer in doubt after a fault, which ended when it had caught up. Now one timely window after the fault is enough (`SenderRoster.noteSeal`), and this exporter has such windows by luck.
That this is the whole difference is not proved. The exporter becomes punctual at some time in nearly every run of both builds: 60 of 60, and 57 of 60 on 0.5.0.

## What was tried

| Change | Result |
|---|---|
| A takeover's outage is reckoned as in 0.5.0 | Five of the six still fail. |
| An exporter does not become punctual while it is in doubt ([patch](stragglers-hold-windows-after-faults.patch)) | None of the 560 runs of salts 0 to 27 fails, and those include all six. `ExportScenariosTest`, `ExportDelayScenariosTest` and `HeldUpSendersScenariosTest` pass. |

The patch is not applied. The doubt now lasts a full minute, so an exporter that missed one window would not be waited for in a second fault within that minute, as in a rolling restart.
Its backlog would be redated, which is worse than a late result. `SenderRosterTest.anExporterIsPunctualUntilItMissesAWindowAndAgainOnlyAfterATimelyOneWithoutFaults` demands today's behaviour, and fails with the patch.

One case is fixed. An exporter that missed a window stayed punctual until the next seal, and could keep that very seal off, for five times the outage. `NestedSpanScenariosTest` failed so in 1 of 48 runs with salts, and twice without.
Now the spans that such an exporter has passed stop counting at once, and none of those 48 runs fails. Its backlog still holds the window as far as it comes in order, but its retries no longer do.
`StragglerScenariosTest.anExporterThatMissesAClosedWindowHoldsNoneWithSpansThatItHasPassed` fails without that. The 820 runs above were not repeated, so the bug stays open.

A better fix would ask for a few seconds of timely windows. The roster would have to store that time.
