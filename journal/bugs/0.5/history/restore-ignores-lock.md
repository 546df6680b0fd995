# A restore did not lock its folder, and gave a wrong reason for long windows

Status: fixed.

## How it showed

A tester of the operator's tools read that `restore` does not take `backup.lock`, so that an hourly backup could delete files under it. The restore would fail, and have to be repeated.
The same tester saw `restore` blame the default `results_retention` for missing summaries, where the windows were over an hour long and the cluster thus has no history.

## Fix

A restore holds the lock as a reader, and each command waits for the other. Two backups still refuse each other. `ReadBack` names the length of the windows where that is the reason.

## Cost

A backup can start as much later as a restore takes. A backup of 0.4.0 is refused meanwhile.

## Test

`RestoreCommandTest.itHoldsTheFoldersLockWhileItReads` and `itNamesWindowsOfOverAnHourAsTheReasonForNoHistory` failed without the fix.

## A lead that is left

By reading, a backup between two runs of a restore can change its plan. If the first was interrupted while it read back, the second then says that another backup was restored. All is stored by then. That was not tried.
