# `status` does not say that results wait for lost windows

Status: fixed.

## How it showed

Found by a tester of the operator's tasks. With `partial_after = "never"`, all storage was lost and given up. The groups served again, but results stood still before the lost windows, as documented.
`status` showed a lag of 37 to 48 s and an empty `waiting_for` (P66), so nothing told the operator to change the setting.

## Cause

`status` lists the troubles of logs and nodes, and none had any. Only the publisher knew that the owners had called the next window lost.

## Fix

The publisher's node now reports that window and its groups, and whether `partial_after` must be changed.
The cluster still counts as ready: its nodes can work, and the remedy is a rolling restart, which waits for that.

## Cost

None.

## Test

`GivenUpScenariosTest.thePublisherSaysThatResultsWaitForLostWindows` checks the publisher's words, which did not exist before. In the tester's case on real nodes, run as far as that wait, `status` now named the window, its four groups and the setting.

## Review

A tester who did not write the fix gave up all storage on real nodes with `partial_after = "never"`, twice. `status` named the window and its groups on both nodes that were asked, also after a change of the publisher.
Results went on waiting while only some nodes had the finite setting, and `status` said that they differed. Five seconds after the last node had it, results were on time and the line was gone.

## A test that relied on the bug

`DamagedJournalIT.damageOnEveryNodeHoldsTheLogsUntilAnOperatorGivesUpEach` failed with the fix. Its cluster publishes no partial results, so after its `give-up` they stand still, as documented, while the test demanded a status that names no wait.
It now allows this one sentence, which the status could not say before, and no other. Its faults, limits and other checks are the same.

A reviewer who did not write that change agrees that the old test was wrong. The wait was documented before the fix, which only reports it, so the test passed only while the status broke P66.
The new test is as strict: any other wait still fails it, and it still demands readiness, three copies, a saved batch and the audit of the old window. It allows the sentence but does not demand it, so only the simulation checks that it is said.
All three tests of the class passed in one run at eda9de6e. By reading, no other test, torture or drill demands an empty `waiting_for` while results wait for windows that were given up.

The class once failed for another reason, on crowded cores: `give-up` got `CONNECTIONLOSS`. That run was not traced, but by reading it can recur.
`GiveUp` tries its write to the metadata once, the command asks once, and a node may close its connection to a voter that has answered neither a request nor a probe within 200 ms. The answer is then 503, and the operator must repeat the command, which the test does not do. That has [since been fixed](give-up-tries-once.md).
