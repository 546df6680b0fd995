# Windows that came back stayed lost in the history

Status: fixed.

## How it showed

It was known from [the design](../../../decisions/history/history.md#limits), and listed by a review of the journal. An operator gives up nodes, and some windows are lost. Their hour is stored. The nodes return, and the windows can be read again for a day, but the hour lacks them for 400.
The same happened if the hour's own entry was lost while its windows were still there.

## Cause

An entry of the history has a fixed index, and was never made again.

## Fix

Readers fold such an hour from its windows while those are kept. Before they expire, [the hour is stored again](../../../decisions/history/history-before-expiry.md). That entry has the cost.

## Test

`EveryHourIsKeptTest`: `windowsThatWereLostWhenTheirHourWasStoredAndCameBack`, `aWindowThatStaysLostIsNamedAndHoldsUpNoExpiry` and `anHourWhoseOwnEntryWasLostInItsFirstDay`. All failed without the fix.
