# `latest` answered 410 after the end of the results log was given up

Status: fixed.

## How it showed

Found by a tester of the operator's tasks. Three nodes were restored from backups of different times, and two were given up. `/v1/windows/latest` then answered 410, which the API does not list for that route (P31), and which tells a reader not to ask again.
The tester's checker stopped there, so it was not known whether that cluster's data was sound.

## Cause

When the end of the results log is given up, every window up to the present counts as lost, since any of them may have been published. Until the next result, the latest window is therefore a lost one, and `latest` passed on that window's own refusal.

## Fix

`latest` answers 503 while the newest window is lost, and says so. An older result would be a stale answer (P42). The window's own address still answers 410.

## Cost

None.

## Test

`ResultsTest.aReaderIsToldToAskAgainWhileTheLatestResultIsLost` fails without the fix.

The first case was run again on real nodes, before and after the fix, and the data was checked window by window. In the second run, the nine windows up to a little after the last backup had their old results, and replays that held every receipted event.
The next 24 answered 410, two were partial, and all later ones were complete and agreed with their replays. Results were on time again within 30 s of the second `give-up`.

## Review

A tester who did not write the fix read the change, and found no fault. On real nodes, `latest` gave complete results again after all members of the results log had been given up. The answers in between were not recorded.
