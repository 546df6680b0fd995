# While a voter is down, a fast clock source moves the cluster's time

Status: open for three machines, and fixed for more.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In the simulation one of three voters was down, and another's clock source ran 10% fast. The time of all nodes gained a tenth of a second each second. With all voters up it stayed right.

## Cause

Of two voters' times the later one is followed, unless their clocks agree on the earlier. A fast clock source drives its machine's clock too, so they soon agree on nothing.

## Fix

None is possible for three nodes. Each of the two sees just what it would see if the other machine's clock source ran slow, and then the later time is the right one. Any rule is wrong in one of the two cases.
We looked at following the earlier time instead. A slow clock source would then hold all results back, so that only trades one fault for the other.

In a larger cluster a node without a vote now decides it. When an even number of voters answer, each node also asks the first member that is up on a machine without a voter.
It follows the median of the times, which always lies between the voters'. That member has no say if the voters' times are over two seconds apart. Such a step comes from a suspension, which it may have shared, and the time must not go back.
So the time still gains up to a second or so until that member is asked, and it gains what the fast voter has gained during a cut or a pause of the other, if that is over two seconds.

The first version of this fix failed for half of all seeds, in which the time gained up to 3.5 s in 20 s. A poll that waits for the absent voter is half a second old when it ends, and could undo a later one.
The fast voter then got over a second ahead, which was the limit at first, and the others took that for a suspension. Now a node follows no poll that a later one has overtaken, and the limit is two seconds.
The member was also asked only once the clocks disagreed, which gave a second away. In 120 runs of 40 seeds the time now leads by 1.3 s at most.

With three machines nothing is lost or counted twice, but windows are sealed early and events are redated. [Nothing expires early](../0.4/history/fast-clock-expires-early.md). Stopping that machine, or starting the absent voter, should end the drift.

Those windows [are marked `cut_short`](../terms/fast-clocks-at-a-start.md#fix), also after the third voter has returned, unless their events show that the senders' clocks agree with the time. `EarlyWindowScenariosTest.earlyWindowsAreMarkedAfterOneOfTwoClockSourcesRanFast` shows it.
Its first version passed without the fix, since steady senders that are missing beside a dead node mark a window anyway.

## Cost

One more question in each poll, and only while a voter is down. If a voter and that member are then suspended together for under two seconds, the time can go back by as much.

## Test

`ClockRateScenariosTest.aFastClockSourceDoesNotMoveTheTimeWhileAVoterIsDown`, which is expected to fail.
`aFastClockSourceDoesNotMoveTheTimeIfAFourthMachineCanDecide` fails without the fix, and `aFourthMachineDoesNotHoldTheTimeBackWithAClockSourceThatRunsSlow` has the opposite fault.
`aFastClockSourceDoesNotMoveTheTimeWhenPollsEndOutOfOrder` fails with the first version. The test of the opposite fault was wrong at first: its machines gained a random 9.2 to 9.9 s where it assumed ten, so it failed for many seeds. They now gain exactly ten, and its limit is the same.

## Review

Another engineer only read the argument, and found no hole in it for three nodes. That was before the fix for larger clusters.

A tester who did not write the fix ran four real nodes with one voter down, and gave another a clock source that was 50% fast. For 55 s the time stayed within 0.1 s. It gained 3.7 s while the fourth node was paused for about 7 s, since only three machines were then left, and 1.5 s while the other voter was paused for 3 s. Nothing was lost.
A slow clock source was not tried on real nodes. By reading, the test with exact speeds is as strict as the one that it replaces.

A second tester measured both versions of that test, for 20 seeds. The old one failed in 30 of 40 runs, because its machines gained only 9.1 to 9.7 s, and each another amount. The new one passed all 40, losing 0.7 s at most, and fails if the nodes follow the earliest time.
It is looser in one respect: it allows the whole second that its limit means, where the old one left 0.1 to 0.7 s by chance.
So it has since gained a second check: a second after the two machines have stopped gaining, every machine must be within 0.1 s of them.

A third tester, who did not write that check, read and ran the test with and without it, and found it no less strict. The first ten seconds and their limit are unchanged. Both versions pass, and both fail in both cases if the nodes follow the earliest time.
