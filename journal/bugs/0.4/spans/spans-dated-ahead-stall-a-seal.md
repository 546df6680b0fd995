# Spans that were dated ahead could stall a seal

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was found by reading [the table of spans](spans-in-other-company.md), and then measured. A sender filled a group's table with spans that were all dated two minutes ahead.
The seal after that time took 1.2 to 1.5 s of the group's thread with the budget of a 2 GB heap, and 5 s with that of 8 GB. A sender can aim at the same seal in every group (P60).

## Cause

When their time had come, such spans were moved into the main set one by one, all in one seal. A replay of that seal did the same.

## Fix

They stay where they are. Each minute of a source counts its own seals from then on, and is dropped whole. The same seals now take 10 ms at most.

## Cost

Spans that are over 15 minutes ahead hold their small room six minutes longer. Their item in a checkpoint has one more number.

## Test

`SessionsTest.spansThatAreDatedAheadCostNoSealMuchWorkAndAreForgottenInTheirTurn` counts the bytes that a seal allocates. They were 200 MB for 100,000 spans.
On three real nodes, 10.4 million spans were dated at one moment ahead. Results around it came after 0.6 s, and retries after a kill counted once.

## Review

Someone else only read this fix, and found no way to count a span twice. A minute's count of seals is in the checkpoint, begins again if a later span joins, and leaves a bound on the times when it ends.
