# A fuller try saved events after its batch was withdrawn

Status: fixed. Found by an outside test of the core.

With `spread = 1`, a batch with `may_differ` was withdrawn with three of its six events, and the answer said that none was saved. A delayed try with all six then got 409. Yet 54 of 120 such events were in the replay.

A withdrawal went only to the groups in which that try had events. That is enough where all tries are equal. Now one that may differ goes to every group of its source's row, as the batch itself does.

So such a withdrawal needs all those groups to be up. It still names only the saved events of the try that was sent with it.

`WithdrawalScenariosTest.aFullerTrySavesNothingOnceABatchThatMayDifferIsWithdrawn` failed before.
On real nodes, none of the 120 events is now saved. A tester then raced 311 withdrawals with fuller tries, across a kill, and all matched the replay.
