# A session that only retries counts as silent

Status: open.

## How it showed

Found by a tester of the clients, on real nodes. A sender repeated a saved batch every 5 s. After 15 minutes it got 409, "too old to tell", although it had never been silent (P17, P18). Nothing was lost or counted twice.
By reading, it matters where a source spans groups and one of them refuses for over 15 minutes. The others then forget the batch that the sender keeps retrying, and it can be neither completed nor withdrawn.

## Cause

A session's age is counted from its last new batch. A retry is answered from the table of sessions and leaves no trace in the log, from which that table is made.

## Fix

None has been tried. An owner could note retries in its table, and the next checkpoint would carry that to its heirs. But the table would then no longer follow from the log alone, unless a retry of an old session got an entry of its own.
`RetryScenariosTest.aReceiptRepeatsForFifteenMinutesAndThenTheRetryIsRefused` expects the present behaviour, since it is refused soon after a retry, and would have to be replaced.

## Cost

None.

## Test

`RetryScenariosTest.aSessionThatKeepsRetryingIsNotSilent`, which is expected to fail.
