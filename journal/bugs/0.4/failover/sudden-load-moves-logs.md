# A live node lost logs in the first seconds of a load that filled all processors

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

Three real nodes were put on one processor beside busy loops. In two of six runs a live node lost three logs, for a silence of 430 to 630 ms. In the run whose logs we read, that was one second after the load began.
Results stayed complete, but a node that is as overloaded must take no log (P61).

## Cause

A standby learnt that [its processors are full](full-processors.md) from samples of two seconds, and so up to four seconds late.

## Fix

It also looks at each heartbeat. While they have been full for a quarter of a second, it bears 1.2 s of silence. That is not remembered, so the burst at a window's end does not slow later takeovers.

## Cost

A node reads `/proc/stat` ten times a second. An owner that fails during such a burst is replaced when that ends, or after 1.2 s.

## Test

`OverloadScenariosTest.onProcessorsThatHaveJustFilledAnOwnerKeepsItsLogsThroughAStall`.

## Review

Someone else only read the fix, and found no fault; the test sets the answer of `areFullNow` itself, so no test covers the real measurement. The rule of `FailoverRulesTest` whose text changed still turns off the same condition, and the six new rules only add to the old ones.
