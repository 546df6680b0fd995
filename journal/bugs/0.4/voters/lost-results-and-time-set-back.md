# Results that were given up are published again if the time has gone back

Status: fixed by [reserving windows](../../../decisions/results/reserved-windows.md), which also says what was wrong with the argument below.

## How it showed

Found by a tester of the fixes to storage, on real nodes, in one run. Two results were read, and then all nodes crashed. The three storage nodes were given up, the voter's file of the time was deleted, and the clocks were set back.
The first window then answered 410, but the second was published again with other contents (P7).

## Cause

If nobody can tell where the results log ended, [the gap](../results/published-again-after-give-up.md) covers every window that has ended by the cluster's time, and at least one. If that time has gone back, the gap is too short.
With the voters' files of the time it can go back by a few seconds, and without them by as much as the clocks are wrong.

## Fix

None.

## Why no whole fix is possible

Take a run in which the cluster crashes at a time t, and one in which it goes on publishing until a later time, and then crashes. In both, all storage nodes are given up, as in the tester's case. In the second, the voters also lose their memory of the time, and the clocks are set back to t.
What is left is the same in both runs, so the cluster goes on at the same window in both. The later time can be anything, so whichever window that is, there is a second run that has published it.

The only way out is to record each result a second time before it is shown, which means with the voters. But results are promised to go on without voters, and the voters can lose that record as they can lose the time.
Where the logs of some groups survive, their seals would tell how far the cluster had come. Asking them was not built.
A wider gap would cover the few seconds by which an intact file of the time can be old. It would call [more windows lost that never were](../results/open-window-called-lost.md), so it trades one wrong answer for another.

## Cost

None. Before a `give-up`, an operator should check the clocks.

## Test

`GivenUpScenariosTest.noLostResultIsPublishedAgainThoughTheTimeHasGoneBack` is expected to fail. It asks the publisher where it would go on, and does not lose the log itself.
