# A fourth review of the changed tests

Status: a review. A few had been eased, and have their strict forms as expected failures. It lists the bugs that lack one.

A model that wrote none of these changes read them, from commit b843dc4b to b39738ba. Where a test had been eased, it ran the strict form.

## Tests that were eased

| Test | What changed | The strict form | Now |
|---|---|---|---|
| `UnevenSendersScenariosTest.aNodeThatNobodyUsesIsLostAndThenAnotherFails` | It excuses the marks of sparse and ticking senders for two more windows. The excuse was taken out, and put back when runs failed. | Seed 6 of its ten fails, with two false marks. | Its author had already added `sparseSendersMarkNoWholeWindowAfterAFault` as an expected failure, and listed [the bug](../bugs/terms/sparse-senders-mark-takeover.md) in the README. |
| `FormerVotersTest.aRolloutOfNewPortsMayBeginWithANodeWithoutAVote` | It lost its mark, but now waits until the node has noted the voters' addresses. 0.4.0 leaves no such note. | It fails without the wait. | The fix was then undone, since a real node could join a drill. The test has its first form and its mark again, and is among the known issues. The test of the undone rule went with it. |
| `FailureScenariosTest.aCleanRestartOfEveryNodeInTurnHardlyDelaysAResult` | After seed 8 had failed, a result may take over 1,500 ms if it comes within 600 ms after its window's last event was saved. The promises allow that wait, but the test did not. | It fails with 3 of 600 seeds, after 1,601 to 1,694 ms. Just before the change none of 240 failed, but an earlier sweep also had 3 of 600. So we see no regression. | Its author then mended one cause, and the test has its old limit again. `CleanRestartScenariosTest` runs more seeds, is expected to fail, and is among the known issues. |
| `StutterScenariosTest.afterTwoFaultsANewOwnerWaitsAtLeastUntilTheDeadline` | A result could come 50 ms sooner, since the nodes' clocks differ by that much. | It passes with the test's own seed. | The old limit is back. With four of 21 other salts a result comes up to 19 ms before it, which is no fault of the node. |
| "windows wait again for a process that has gone on", in Node's `exit.test.js` | It gave the client 500 ms to take its last watermark back, and then recorded an event. It now waits for up to a minute, and records nothing. | It passes, in 12 of 12 runs. | It is back beside the new form, with the same 500 ms. They are two timers of 250 ms, as the client has two, so that a stall cannot change their order. |

## Tests that passed, and went with a fix that was undone

None of these changes hides its regression. What each gives up is among the known issues.

| Test | What changed | What the review added |
|---|---|---|
| `ExportTest.aCallersTraceStateIsNoSignOfSamplingAfterAPlainRequest` | It is now expected to fail, and two assertions of its neighbours are reversed. They demanded `certain` for [an export that a sampling process also sends](../bugs/terms/caller-sets-sampled.md#why-no-fix-exists). `samplingIsSeenBesideARequestWithoutItsSign` passes in return. | Its two cases had become one method, whose second half never ran. They are two tests again. |
| `LostVoterTest.twoOfThreeRestartInTurnBesideALostVoterThoughOneDiskIsOld`, and two cases of `GuardTest` | They were deleted with [the rule that they tested](../bugs/open/failed-write-beside-lost-voter.md#a-failed-attempt-absences), which had split a cluster. | The wait that came back had no failing test. `LostVoterTest.oneOfThreeRestartsBesideALostVoter` is one. |
| The first `FailingZoneTest`, two cases of `AllThreeTest` and an expected failure of `UnevenZonesTest` | Two fixes were made for the same faults, and one was taken back with its tests. The two of `AllThreeTest` pass with the other fix, and `OneSoundMemberTest` has their cases. The three of `FailingZoneTest` fail with it: they call machines slow whose probes are not late, and it takes that for slow disks. The new `FailingZoneTest` checks only the choice of members, on fakes. | `FailingZoneTest.aWriterKeepsACopyInEachZoneThoughBothOthersSeemSlowAndNoProbeWasLate` is expected to fail. It leads to [the wait that remains](../bugs/open/failing-zone-stops-logs.md). |

## Tests that were rightly replaced

| Test | Why |
|---|---|
| `LiveCopyTest.norDoesItIfTheRealVotersHaveNotRunSinceTheCopy` | It was expected to fail, and its fixture has no peer ports, on which the fix rests. `CopyOfTheClusterIT.itSendsNothingToRealStorageWhileTheRealVotersAreStopped` has the same fault on real nodes. It allows no connection, and none of the drill's events in the real replay. It looks for connections only once, but they are kept open. |
| `HeapSharesTest.theLimitsAddUpAtEveryHeapThatANodeStartsWith` | Readers now borrow from the groups, so the sum of 89% without queries has no meaning. The 93% for all stay, and less on small heaps. The sum now has the true minimums and three sets of roles. It no longer shows that readers fit beside full groups, and they do not: [that is a stated cost](../bugs/open/small-limits-exceed-heap.md#cost). |
| `HeapSharesTest.theLimitsOfASmallNodeWithAllItsRolesFitItsHeap` | It was expected to fail. That sum now covers it with a tighter limit, and a new expected failure shows what remains. |
| Two cases of `SingleFaultTest`, whose blocked voter now refuses to call back | They test that the election gets around a blocked port, which a call back would hide. A leader of 0.4.0 behaves so. Their limits and assertions are the same, and two other cases have the call back. |
| `ClosingRuleTest.aNewOwnerClosesAWindowAtOnceIfItsSendersAreDone` | It demanded [the cause of a missing mark](../bugs/0.5/windows/heir-closes-before-new-senders.md). Its successor demands exactly the new wait of 150 ms. |
| `CutShortScenariosTest.aRequestThatWaitedAtANodeWhichHasDiedMarksNothing` | Nobody sent its requests again, so it demanded that a short window be unmarked. Its input now demands the mark, and a second test retries and keeps the old assertion. |
| `UnevenSendersScenariosTest.oneLateSpanPutsNoOtherSenderInDoubt` | Its job could repeat its batch by chance, which rightly puts it in doubt. That is not what it tests. Its seed, times and assertion are the same, and the old form passes too. |
| A step of `BackupTest`'s case of a damaged history | It demanded silence about a missing file of 27 hours, which [a restore can still need](../bugs/0.5/history/backup-drops-needed-windows.md). A new test demands that it is named, and has the old step after 31 days. |

## Tests that are as strict, or stricter

- Commit 81c73185 only added tests. The helper of `StutterScenariosTest` got a parameter, and its old callers pass the old 6,700 ms.
- The fake of `FellowsTest` refuses only when the new test tells it to.
- `ArchiveRig` records its reads, and can have a silent node. Its loans are those of a real node. `MemoryBackend` lends 1 GB, and a new test takes it away.
- `workers.py` no longer waits for receipts, since its cases have no node. They count the events that a client holds when it is closed, as before.
- These lost their marks, with the same input and assertions: three cases of `HungThreadScenariosTest`, two of `RosterTest`, two of `ExportTest`, and one each of `NestingMarksTest`, `HeldUpSendersScenariosTest` and `HeapSharesTest`. One of `SingleFaultTest` also gained assertions.
- The exporters of `RosterTest` keep their name in the old cases. The case without a source is new.
- `FailoverRulesTest` looks only among repeated scenarios. It could run no others.
- `ManifestTailTest.nothingIsAcknowledgedBeforeTheMembersKnowThatTheSegmentIsListed` awaits its three nodes before it begins. Its checks are the same.
- Python's test of an earlier exit handler demands one more warning. `BackupSequencesTest` has a second variant, and its first is the same.
- `three-zones.pml` also lets disks be given up, and checks the same. Its script has one more planted case.
- `PlantedBugsTest` plants the same bug in code that has moved.
- The record of format 10, which is not released, lost the field of the undone rule, and gained a message and two fields.
- All other changes add cases, or follow renamed methods.

## The open bugs

Each bug that is [open or partly fixed](../bugs/list-at-0.5.md) has a line in the README's known issues or in [the other ones](../../docs/guide/known-issues.md).
Two had lost theirs when most of them was fixed, and have them again: the hung thread and the tokens. [The silent link](../bugs/terms/silent-link-hides-new-senders.md) shares its line with [the new senders](../bugs/terms/new-senders-held-unseen.md).

Three more had only a test that asserts the wait or the refusal. Each now has an expected failure beside it:

| Bug | Test |
|---|---|
| [A pause beside a lost voter](../bugs/open/pause-beside-lost-voter.md) | `WitnessTest.twoVotersGoOnAfterAPauseJustAsTheThirdGoesDown` |
| [Idle logs stop](../bugs/open/half-away-stops-idle-logs.md) | `ResumedWriterTest.anIdleLogGoesOnWithoutTheVotersAndMostMachines` |
| [A small node refuses a range](../bugs/open/small-node-refuses-heavy-range.md) | `RangeMergerTest.soItDoesWhileNoLargerNodeIsUp` |

These still have no test that is expected to fail:

- [The two wrong answers that are not traced](../bugs/0.6/clients/untraced-wrong-answers.md). Nobody has made them repeat.
- What remains of [the hung thread](../bugs/open/hung-thread-holds-batches.md#what-remains), and of [tokens that displace others](../bugs/open/token-displaces-others.md#what-remains).
- [The scenarios that fail with other seeds](../bugs/open/scenarios-depend-on-their-seed.md), except for the causes that have been traced.
- [Three further waits of a log](../bugs/open/log-waits-for-absent-member.md#three-more-waits), whose tests assert the waits. The first wait of that entry has one.
- What remains of [a resumed writer beside a cut link](../bugs/terms/resumed-writer-beside-cut-link.md) shares its test with [the resumed writer](../bugs/terms/resumed-writer.md).
