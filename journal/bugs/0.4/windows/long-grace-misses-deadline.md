# With a grace of over 7 s, one node's fault makes a result late

Status: fixed, as the last section tells. For a while it was called stated behaviour, and its test asserted the bug.

Found by the author of the fix that left it open.

## How it showed

Left open by [the fix for shorter graces](grace-puts-deadline-off.md), and then shown by the author in the simulation. With a grace of 7.5 s, one owner stalled twice and then hung.
In all of 20 seeds the result took 17 s. P60 promises 11 s, and names no limit on the grace.

## Cause

Any owner may hold a window for 3 s beyond its grace, and a result needs up to a second more. With a grace of over 7 s that leaves no time for a takeover, so `ResultDeadline` counts [its two times](../../../../docs/design/failover.md#the-deadline-of-a-result) from the end of the grace.

## Fix

None yet. With a grace of 11 s or more none is possible, since a window must wait that long for a sender that is not done (P34).
Below that, a standby would have to take the log during those 3 s or even during the grace, when an owner that seals nothing may be quite well. That risks the fight that P61 forbids.

We tried that for graces below 9 s. A standby took the log from an owner that had stalled 9 s after the window's end, and sealed a second later. The failing test then passed.
But the time is taken from the senders. With senders that the same fault held up, the result came after 10.5 s instead of 11.05 s, and about 440 events were redated instead of 320, in each of three seeds.
That extends [another open bug](deadline-cuts-backlog.md) to these graces, and a redated event stays so while a late result is only late. So we took it back.

## Cost

None.

## Test

`StutterScenariosTest.norDoesAGraceOfOverSevenSeconds`, which is expected to fail.

## When it was called stated behaviour

[The closing rule](../../../decisions/windows/closing-rule.md) was replaced. A new owner gives senders the whole `grace` again, so a long grace delays a result twice. The test is `StutterScenariosTest.withAGraceOfOverSevenSecondsTheResultComesSoonAfterTheTakeover`.

## The fix

With a grace of 7.5 s, the logs moved after 12.1 s and the seal came after 19.6. Now the second grace ends 10.5 s after the window's end, if that leaves senders their usual pause.
And a standby takes the log from an owner that is stalled 9 s after that end. That no longer risks a fight, since [an owner that runs is left alone](../../0.5/failover/move-restarts-wait.md).
A sender whose watermark is behind is awaited as before, so the earlier attempt's cost does not return for it. One without watermarks may get less than a second whole grace.

`StutterScenariosTest` holds graces of 2, 5 and 7.5 s to 11 s. Over 8.5 s there is no room for a takeover after the grace, and no hurry is made.
