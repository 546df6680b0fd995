# Refusals that a group noticed on waking hid its pause

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

`WatermarkScenariosTest.aGroupThatWaitsForItsSendersIsNotMissing` failed in its sixth repetition once other changes had given it another story. After a pause of all nodes for 5 s, a group sealed
its overdue windows within 0.8 s, and the backlog of a punctual sender was redated (P36).

## Cause

Batches pile up during a pause, and some are refused. A group that wakes looks at those refusals before it looks at the time. `SealPolicy` counted an outage only from the end of the last one,
which was now the present, so the pause had no length.

## Fix

A pause counts from the end of the last pause, whatever refusals were noted meanwhile.

## Cost

Up to a tick of refusals counts twice.

## Test

`SealPolicyTest.refusalsThatAreNoticedFirstDoNotHideAPause`, and the scenario above, unchanged.

## Review

Someone else only read this fix, and found nothing. What counts twice cannot take a sender's hold on a window beyond its limit of 3 s.
