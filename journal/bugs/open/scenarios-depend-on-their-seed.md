# Some scenarios pass only with their own random numbers

Status: partly fixed. The last section has the latest sweep.

A simulation draws all delays from one generator. So one more request to the voters, anywhere, gives every later step other numbers.
At cde0c247, readers of windows before the cluster's first asked the voters in another way and waited longer for them. Four tests that have nothing to do with that then failed:

| Test | What happened |
|---|---|
| `HeldUpSendersScenariosTest.aWindowWaitsForASenderWithoutWatermarksThatWaitsForASlowTakeover` | 13 events were redated. |
| `BusyProcessorsScenariosTest.aSenderThatHasLeftIsNotAwaitedForAsLongAsThePausesGoOn` | Four of ten results were prompt, where it demands six. |
| `BacklogScenariosTest.theBacklogOfAnOutageCountsInItsOwnWindowsOneAfterAnother` | A window long after the outage had all its events, and was marked as cut short. |
| `FailoverRulesTest`, case 19 | Not looked into. |

The readers' request is now as it was before, which is also cheaper. The first three then passed again, unchanged. **That fixes nothing:** with other random numbers, Magpie still does what the table says.
None of the three shows a lost event or a false bound. Each is either a fault of the closing rule, or a test that demands more than is promised, and we have not found out which. That commit repeats them.

The last scenario that proved to depend on its seed showed a missing `cut_short`. Scenarios should run with several seeds each.

## With other numbers

`-Dsalt=N` now changes every seed, and the soak uses it. One salt of all scenarios took 1,700 CPU-seconds on a busy machine. So we ran nine classes of the closing rule with 12 salts, of which 8 had a failure, and most others with three.
We did not give each link and disk a generator of its own. The order of the tasks in one millisecond would still pass any change on, and it would only hide these cases.

The rule was wrong in four ways:

| Scenario | Cause | Fix |
|---|---|---|
| A silent sender of over 1% (2 of 12) | **Its second window lacked `cut_short`.** What it owed was judged by its last window, which was nearly empty, so one group found it negligible | The window before counts too, as it did for its weight. Then 0 of 14 |
| A slow takeover, without watermarks | The last roll call had found a group unserved, and the next was slow because of the dead node. The window closed in between | The finding holds until the next call ends, for 3 s at most. Still 4 of 12 |
| The same | The backlog's first batch ended the sender's silence, and the window closed on the rest | Waiting for this window's arrivals left 2 of 14, since a later window's batch can come first. With half a second after the silence too, 0 of 15 |
| A backlog of five minutes | Its last events came before their window was due, and so did not count as arrivals. Three were redated | Behind a backlog, events count that are late by themselves. Then 0 of 12 |

These tests were wrong:

| Scenario | Why | Now |
|---|---|---|
| `Backlog` | Its sender's own pauses could exceed the grace, so the mark was by the rule | It is punctual once it has caught up |
| `HeldUpSenders`, a group without an owner | 7,999 ms by the true time is 8,000 by the cluster's | It allows for the clocks' 50 ms |
| `HeldUpSenders`, hanging disks (1 of 12) | The sender stayed away for 5.5 s, even if the disks hung for only 3 | It returns a second after the receipts do |
| `QuietSenders`, a pause before a stop (2 of 12) | The sender kept trying the stopped node, and never said that it was done | It leaves that node, and ends its backlog |
| `BusyProcessors` (1 of 12) | 33 to 41 of 50 results are prompt, so six of ten was a matter of luck | 30 of 50. That can still fail, by estimate in one run of a hundred |
| `LateSender` (3 of 14) | It demanded a late result over 8 s after the pause, though a constant lag gets only one round | It demands one in the first 8 s |
| `Watermark`, full memory (1 of 5) | Redated events filled the present window, which must stay open | In the same time the backlog is saved or all overdue windows are published. Then it must be saved |
| `Crowd`, the busiest node (2 of 2) | 92 of a node's 100 partners forwarded batches, since simulated senders pick any node | Those are no partners. Their requests still count |

## Still open

None of these was traced: `Watermark.afterACrashOfAll...` (1 of 3 salts; it passed once the numbers had shifted again), `Failover.theHeirsOfAPublisherThatHung...` and `Restore` (one each).
`FailoverRulesTest` has had no sweep.

## Seen since

At d37d96af, `OverloadScenariosTest.onFullProcessorsADeadOwnerIsStillReplacedWithinSeconds` failed with its first seed. The takeover took its usual 2.1 s, and the next results were on time.
But the window that ended 1.5 s after the takeover then came after 3,121 ms, where 3,000 are allowed. No log moved meanwhile. It is not traced.
The next change shifted the random numbers, and the unchanged test passes again, so the cause is probably still there.

`FailoverScenariosTest.theFailureOfTheVotersLeaderNeedsNoTakeover` had a result after 1,967 ms, where 1,500 are allowed. A trace showed a punctual sender that still lacked batches after the node had died.
One came 1,396 ms after the window's end while another was missing, so the window waited 500 ms more, as it must for events that a fault held up. The test's senders retried after up to 2 s, which no limit of 1.5 s can allow for.
The code of 0.4.0 missed the limit too, in 2 of 80 runs. The senders now retry within 200 ms and stay with their node, as clients do. The limit and the fault are unchanged, and 100 of 100 runs passed.
This changes the workload. On [the review's advice](../../reviews/review-of-replaced-tests-0-5.md), a second test keeps the old senders, allows the promised 6 s, and forbids any takeover.

`FailoverScenariosTest.aPauseOfAllMachinesMovesNoLog` took 4,050 ms of its 4,000 in 1 of 48 runs. A group without senders had waited half the pause's length for senders that might have begun meanwhile.
Clients pause for a sixth of their trouble. So where no sender is known to be missing, the wait is now a third, which allows two tries. Then 48 of 48 runs passed.

The strict form of the hanging disks is back, as `aWindowWaitsForASenderWithoutWatermarksThatBackedOffWhileAllDisksHung`. After an outage of over 2.5 s, a punctual sender without watermarks that has not been heard now gets 3 s, where it got half the outage. It passed with 12 of 12 salts.
That delays such results by up to 1.75 s.

The dead owner on full processors passed 24 runs before these changes, and 60 after them. The two slowest closed after 2.7 s. A punctual sender's event came 1.9 s after the window's end, and the group waited three quarters of its outage for more.
The test's senders keep trying the dead node at random, with pauses of up to 2 s, so such an event can come at any time. That probably explains the 3,121 ms. We changed nothing, and the test can still fail.

## A sweep of all scenarios

Every salt had failures. Seven were run, where the aim is fifty.

| Commit | Cases | Failures by salt |
|---|---|---|
| About 107a84c8 | 1,543 | 101: 8, 102: 4, 103: 5, 104: 6 |
| About 187df73d | 1,562 | 201: 4, 202: 6, 203: 8 before it was stopped |

The sweep was not repeated after the fixes. These are its 41 failures:

| Scenario | Failures | Finding |
|---|---|---|
| `Export` and `NestedSpan`, random faults | 21 | [Fixed](../0.5/spans/retried-export-holds-later-window.md) where traced. Two still fail and are not traced: `spansThatAreRegrouped...` case 18 with salt 201, and `eachRequestCountsOnce...` case 1 with 203 |
| `Stutter` | 8 | [Fixed](../0.5/windows/heir-gives-the-deadline-up.md) |
| `ResultsLogOutage.afterALongOutage...` | 3 | [Fixed](../0.5/results/unnoticed-outage-counts-against-groups.md) |
| `Failover.anOwnerWhoseGroupsHangBriefly...` | 1 | [Open](hung-thread-holds-batches.md) |
| `ShortWindow.anySendersMeetAnyFault` | 2 | Both at a clean stop, and not traced. Case 2 with salt 101 still has a false mark. Case 36 with 103 **missed a mark**, and passes since the rule for `cut_short` was rebuilt |
| `CutShort.aRequestThatWaitedAtANodeWhichHasDied...` | 1 | A false mark with salt 202. It still fails, and is not traced |
| `SourceCount.anExporterIsBehind...` | 1 | With salt 202, a result was not at hand. It still fails, and is not traced |
| `Failure.aCleanRestartOfEveryNode...` | 1 | Open: 3 of 600 further cases miss the 1.5 s. In the one traced, a sender's retry came 1.4 s after the window's end, and the window waited 500 ms more |
| `Export.aFloodOfSpans...` | 1 | Open. With salt 201 the owner reported a stall of 1,180 ms, and lost a log |
| `Overload.aStruggleOfMostMachines...` | 1 | 6,369 ms of 6,000, with salt 104. Not traced |
| `BusyProcessors.aSenderWhoseWatermarksHaveAlwaysLagged...` | 1 | Too few prompt results with salt 203. Not traced |

Two of 720 further cases of `Export` fail in another way: case 24 with salt 102, and case 80 with 103. After an outage of 41 s, the test repeats its exports in random order, so new spans of the open windows still arrive 20 s later.
The windows wait for them, as they must, and the test allows 20 s. We left it unchanged.

## A second sweep

At 6d380794, all 1,569 cases ran with 21 more salts: 301 to 313, and 321 to 328. That makes 28 of the fifty. Only 324 passed, and the others had 33 failures. No judge found a short window without its mark.

| Scenario | Salts | Finding |
|---|---|---|
| `ShortWindow.anySendersMeetAnyFault` | 301, 304, 311, 322, 327 twice | [False marks](../terms/whole-windows-still-marked.md), not traced |
| `UnevenSenders.aNodeThatNobodyUses...` | 303, 304, 309, 325, 326 | The same |
| `UnevenSenders.oneLateSpan...` | 302, 305 | Not traced |
| `CutShort.aRequestThatWaitedAtANodeWhichHasDied...` | 307 | A false mark, not traced |
| `Stutter.afterTwoFaults...` | 301, 302, 303, 308 | In the three that we read, the window closed at the deadline of 10.5 s, where the test wants it to wait. By reading, the rule finds time for one try after the outage |
| `Watermark.throughOneFaultAtTheClose...` | 303 | Traced: [an overtaken batch](../0.5/ingest/overtaken-batches-not-awaited.md). At 594 ms a later batch of its sender came, so the group stopped waiting for the roll call, and 15 events were redated |
| `Watermark.overdueWindowsThatFillTheMemory...` | 303 | [The backlog was not saved in time](full-memory-stalls-backlog.md) |
| `Restore.aNodeThatIsCutOff...` | 313, 323 | The node named the restored window, which is true, where the test wants "cannot tell". We left the test unchanged |
| `Failover.anOwnerWhoseGroupsHangBriefly...` | 321 twice | Probably [the hung thread](hung-thread-holds-batches.md) |
| `Failover.theHeirsOfAPublisherThatHung...` | 306, 312 | 7,573 ms of 7,500 with the first. Not traced |
| `Failover.aColdNodeGetsNoLog...` | 310 | Not traced |
| `Failure.aCleanRestartOfEveryNode...`, `BusyProcessors.aSenderThatHasLeft...` | 307 | Not traced |
| `Stutter.aLateFailureOfItsWriter...`, `Watermark.afterACrashOfAll...` | 312 | Not traced |
| `PartialResult.aMemberThatIsDown...` | 313 | Not traced |
| `HeldUpSenders.aWindowWaits...WhileAllDisksHung` | 328 | Not traced |

## The second sweep's marks, traced

We ran those salts again at 13f8a2fc. Three of the five of `UnevenSenders.aNodeThatNobodyUses...` no longer failed there. A salt repeats only until the random numbers shift, so each kind that stays is pinned by a test that does not depend on them.

| Scenario and salt | Cause | Now |
|---|---|---|
| `ShortWindow` 322 | An heir knew too little of a sender's rate | [Fixed](../0.5/windows/heir-overcharges-senders.md) |
| `ShortWindow` 304, 311, 327 | One small batch was missing, and owed a whole window | [Open](../terms/whole-windows-still-marked.md). `RosterTest.aMissingBatchOfAFewMilliseconds...` |
| `ShortWindow` 301, 327 | With a back-off of 20 s, batches were missing across many windows. All windows up to the last of them owe | Open. `RosterTest.aWindowBetweenTwoMissingBatchesOwesNothing` |
| `ShortWindow` 311 | A watermark stood 24 ms before the end, and the sender owed the 12 events by which its count was low. Counts run from seal to seal, so they vary with a seal's delay | Open, since a burst at the end looks the same. `RosterTest.aSenderThatLacksOnlyItsLastMilliseconds...` |
| `UnevenSenders.aNodeThatNobodyUses...` 309 | Clocks differed by 35 ms | [Fixed](../0.5/time/skew-makes-pause-a-hole.md) |
| The same, 326 | Random exporters paused for ten mean gaps while a node stayed down. One missing export leaves a hole of that length | Open. `RosterTest.anExportersRarePause...` |
| `CutShort.aRequestThatWaited...` 202, 307 | The window closed before the roll call had found the node dead | Open: the new test fails with 1 of 12 salts. `CutShortScenariosTest.norDoesOneThatWaitedAtANodeWhichHasJustFallenSilent`. [The old test was wrong](../0.5/ingest/dead-nodes-report-forgotten.md) besides |
| `UnevenSenders.oneLateSpan...` 302, 305 | The test's job repeated its batch by chance, which rightly put it in doubt | The job no longer repeats it |
| `Stutter.afterTwoFaults...` 301 to 303, 308 | The window closes at the deadline of 10.5 s, as the rule says. The test forbade a result before 10,500 ms by the true time, and got one after 10,481 to 10,498 | It is named for the deadline. An allowance for the clocks' 50 ms [was taken out again](../../reviews/review-of-the-last-tests-0-5.md), so those salts still fail |
| `Watermark.throughOneFault...` 303, `afterACrashOfAll...` 312 | An overtaken batch | [Fixed](../0.5/ingest/overtaken-batches-not-awaited.md) |

Those fixes shifted the numbers, and three tests failed:

| Test | Cause | Now |
|---|---|---|
| `Failure.aCleanRestartOfEveryNode...`, case 8 | As in the first sweep. A retry came 1,051 ms after the window's end, and the result after 1,601 ms, where 1,500 were allowed. | [Fixed for this case](../0.5/ingest/last-retry-prolongs-wait.md). For a few commits the test allowed such results, and it is strict again. `CleanRestartScenariosTest` tries more seeds, and is expected to fail |
| `ResultsLogOutage.aShortOutage...` | 4 ms too late | [One cause is fixed](../0.5/results/unnoticed-second-counted-twice.md) |
| `FailoverRulesTest`, case 20 | Two scenarios begin with the name that it looks for, and reflection gives them in any order | It takes only a repeated test |

## In 0.6

All 1,500 seeds of `CleanRestartScenariosTest` pass, where 3 of 600 failed in 0.5.0, so it is an ordinary test again. Which change did that was not traced.
The candidates are the logged time to catch up, and the watermarks that are now kept for each gap in a session's numbers.

**That was partly luck.** On two commits of the same day one seed failed: 919 with 1,547 ms, and 1111 with 1,535 ms (at d73b4dc4), where 1,500 are allowed. At b2f2f1e3 all pass again, and nothing was fixed.
[The cause in seed 1111 is now fixed](../0.6/windows/planned-move-counts-as-outage.md).

Eight more salts of 24 small classes, and more for two tests, showed these:

| Scenario | Failed | Cause | Now |
|---|---|---|---|
| `Failover.machinesThatStallInTurns...` | 1 of 164 cases | A first watermark | [Fixed](../0.6/windows/first-watermark-passes-a-gap.md) |
| `LateOwner.machinesThatDifferThreefold...` | 0 of 16 | | |
| `Stutter.aPublisherThatStallsInALongBacklog...` | 2 of 8 | Each part of a backlog put a task for `Lateness` on the controller's loop. Behind over 300 of them, heartbeats waited 400 ms | Fixed: only the last window's parts do |
| `Takeover.anHeirReads...`, `anHeirThatHears...` and `Snapshot.withoutASnapshot...` | 14 cases | In the one traced, the four senders' random names left the failed group without a sender. Such a group waits 500 ms for new ones, and has logged little | Open, in the tests' set-up. The names are drawn first, so few changes shift them |
| `Backlog.overdueWindowsThatFillTheMemory...` | 2 of 8 | Probably [the full memory](full-memory-stalls-backlog.md) | Open |
| `BusyProcessors.aSenderThatHasLeft...`, `Takeover.onlyThePublishersFirstStandby...` | 1 of 8 each | Not traced | Open |
| `CutShort.aSenderWithoutWatermarksThatSendsEveryFourWindows...` | 1 of 20 | The sender repeated its last batch 12 s later by chance. By the rule that is a fault, and marks another minute | The test was wrong. Its sender now ends when the test says so; 20 of 20 pass |
| `NestedSpan.eachSpanThatIsFoundByItsTrace...` | After a shift | A flood of 5,859 events was over the limit for one batch on its heaps of 32 MB, and rightly got 413 | The test was wrong. It now allows that from 5,000 events on, if none of them is saved |

## In 0.7

`Overload.onFullProcessorsADeadOwnerIsStillReplacedWithinSeconds` failed again with its second seed, and this time it was traced. The last log had its heir 1,130 ms after the crash.
The test's senders pick any node for each try, also the dead one, and pause for up to 2 s. So three windows got their last events 2,403, 2,163 and 2,363 ms after their ends, and their results came about 890 ms later, where 3,000 are allowed.
That wait is three quarters of the outage, as the closing rule says. A rule that closed sooner would redate such events, and a batch can miss the live nodes any number of times.

**The test was wrong, and two tests replace it.** The server is unchanged.

| Test | Senders | Demands | With 80 seeds |
|---|---|---|---|
| The old name | retry within 200 ms and stay with their node, as clients do | 3 s, now with six seeds | the slowest result took 2,583 ms |
| `soItIsBesideSendersThatRetrySlowly` | as before, with the same seeds | every log has an heir within 2 s, and from then on live nodes give each receipt within 500 ms. A result takes 3 s, or 1 s after its window's last event if that is later, and never over 6 s | one seed had results over 3 s. The slowest heir of all 160 runs took 1,220 ms |

`Failover.aSplitOfThePeerNetworkMovesOnly...` failed once with its third seed, after 3,299 ms of 3,000. It fails with 3 of 24 salts on 0.6.0, and with 2 of 24 on the new code.
The rule holds a window for 3 s beyond the grace for a sender that tries the other side of the split. Later changes shifted the numbers, and the unchanged test passes again. **That fixes nothing.**

On one tree in between, 4 of the simulation's 2,000 seeds failed. In two a group trimmed a window that the model still wanted, after full logs and a takeover. In two results stayed 1.5 and 3.4 s late after the faults.
They were not traced, and the seeds passed once the numbers had shifted. We did not measure how often other seeds fail on 0.6.0.

`CutShort.aMissingBatchOfASenderWithoutWatermarksMarksItsWindow` failed after a shift, since its sender repeated an answered batch by chance. By the rule that is a fault. The sender now repeats none, and the assertions are unchanged. Someone who did not make that change has read it, and found it as strict.

`Overload.soItDoesWhileAResultIsDue` failed with its second seed when readers began to wait for results: three logs were claimed. By reading, the test makes the processors contended 200 ms into the pause, and a standby whose last heartbeat was 100 ms old claims at that very moment. It was not traced, and the next change shifted the numbers.
