# Folds that stayed slow sent the logs round every two minutes

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In the simulation each fold of a result was made to take 7.5 s, on whichever node published. In six minutes logs changed hands 124 times among three nodes and 175 times among five, and results were up to 31 s late again and again (P61).

## Cause

A node forgot after two minutes that its work had been slow. As a standby it then applied [the deadline of a result](second-hang-found-late.md) to the publisher, and as the publisher it took its next fold for a hang.

## Fix

The two minutes begin again whenever a result is over 3 s overdue. In the same runs, no log moves after [the first round](../../open/slow-folds-go-round-once.md).

## Cost

While results keep being that late, a node whose work once was slow keeps its higher limit for a hang, and does not apply the deadline to others.

## Test

`SlowComputeScenariosTest.foldsThatStaySlowDoNotGoRoundAgain`.

## Review

Someone else only read the fix, and found no fault beyond its stated cost. Any late result renews the memory, whatever made it late, so one such result every two minutes is enough to keep it.
