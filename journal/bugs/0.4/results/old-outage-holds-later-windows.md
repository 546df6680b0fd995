# On busy processors, an outage held windows for minutes after its end

Status: fixed. See the last section; the others tell of the time when it was open.

Found by two testers of the promises, the second of whom named the cause by reading.

## How it showed

Five real nodes shared four cores, and all were killed and started again. Their groups were served 25 s later. But a window that ended 73 s after the restart was still held for 19 s, and results were on time only after 103 s, where 90 s are promised (P59).
[An earlier check](../../../../audit/checks/2027-01-06-repeated.md) had seen 90.1 s. Nothing was lost.

## Cause

Short pauses may hold a window for only 3 s beyond its grace, and a long outage for five times its length. The time for catching up with an outage ends after `max_wait`, or with the first prompt seal.
But `SealPolicy` remembered the outage for four times its length regardless. Each short pause, of which busy processors have many, opened a new time for catching up, and the old outage then lifted the limit of 3 s.
So after an outage of 30 s any window of the next two minutes could be held for up to a minute, by a sender whose events kept coming late. After an outage of an hour that went on for four hours.

## Fix

An outage holds no window for longer than `max_wait` after the outage's end. It is also forgotten once a window that began after it has been sealed promptly. Without later pauses, both were so already.

## What remains

An outage may hold windows for `max_wait`, by default 60 s, from when the groups serve again. If the nodes need over 30 s to start, and a punctual sender lags throughout, results are therefore still late 90 s after the restart. The review below saw 110 s on real nodes.
No fix was tried. To end the wait sooner would redate the backlog that it is there for, and on those processors results were up to 4.2 s late even before the crash.

## Cost

On processors that are so full that senders still lag by over 3 s a minute after an outage, their events are now redated, as they would be without the outage.

## Test

`LateSenderScenariosTest.shortPausesDoNotKeepResultsLateFor90SecondsAfterACrashOfAll` had results that took 11 s without the fix. In `SealPolicyTest`, `shortOutagesDoNotStretchThatTimeBeyondTheLongestWait` and `norDoTheyBringItBackOnceTheGroupHasCaughtUp` each held a window for 58 s. `resultsAreOnTime90SecondsAfterASlowRestartOfAll` in the first class shows what remains, and is expected to fail.

## Had an earlier fix lengthened the waits?

The check that saw 90.1 s ran at `447f22e3` and had a median delay of 5.9 s, where one at `1011ca5a` had 3.6 s. But they had different faults, and the first spent a third of its windows recovering from the crash.
So we ran both commits with the same checker, seed and load, on three cores, and killed all nodes once. The later build was `deac6ddc`, whose server is that of `447f22e3`.

| Nodes | Build | Longest delay before the crash | Well again after |
|--:|---|--:|--:|
| 3 | `1011ca5a` | 5.6 s, 4.8 s | 45 s, 50 s |
| 3 | `deac6ddc` | 6.8 s, 4.9 s | 68 s, 51 s |
| 5 | `1011ca5a` | 7.0 s | 146 s |
| 5 | `deac6ddc` | 9.0 s | 141 s |

Both builds are late without a fault on those processors, while the nodes' code is still cold. In both, results then stayed about 4 s late for 10 to 20 s after they had caught up. The machine was suspended during the older build's run with five nodes.
So few runs cannot rule out a small difference, but they show none of the size that was suspected.

By reading, of the changes between those commits only [the fix for paced backlogs](../windows/paced-backlog-cut-short.md) lengthens a group's wait, by up to 2.5 s. We took it out in the simulation, with nodes that paused for up to 350 ms every second or two and were down for 26 s.
Over five seeds the latest result while catching up took 3.7 to 4.0 s without it, and 3.7 to 3.8 s with it. So it stays.

## Review

A tester who did not write the fix reran the case on five real nodes and four cores, at `9e7b8e97`. It still broke P59: the cluster was well only 110 s after the restart. A second crash took 155 s, but other programs then had a quarter of the cores, and they may have disturbed the first too.
The late peaks that the fix aims at were gone. But the first result came only 40 s after the restart, results then stayed about 33 s late for 20 s, and after catching up they stayed 4 s late, as before the crash. Nothing was partial or wrong.

By reading, the fix changes a wait only where a later pause follows a long outage. How many more events it redates there was not measured. It changes no existing check of a test.

## How it was fixed in the end

[The closing rule](../../../decisions/windows/closing-rule.md) was replaced. Later windows wait behind a backlog only while it shrinks. The test is `LateSenderScenariosTest.resultsAreOnTime90SecondsAfterASlowRestartOfAll`.
