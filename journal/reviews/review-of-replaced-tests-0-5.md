# A review of the tests that 0.5 replaced

Status: a review. Most were. It names the others, and what was done about them.

A test is never eased. Only one that is itself wrong is replaced, by one as strict. A reviewer who wrote none of them read every removed or changed line of the tests, judges, fixtures, models, audit and torture between 8b2b0f91 and 66196fd2. Nothing was run.

## Eased

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `NestingMarksTest.threeNestedSpansCountOnce` | Only for the two orders in which the middle span comes last. | No. It allows a second, doubtful event also where the ids connect on arrival. With flags, only the order from the top down must still be exact. It should demand one event in all four such orders. **It now does,** and one sure and one doubtful event in the other two. |
| `NestingMarksTest.twoNestedSpansCountOnceWithoutTheSpansBetweenThem` | Only where the span between comes after both. | No. Just one of the other orders must still be exact. All should be. **They now are,** and the rest must give one sure and one doubtful event. |
| `InterruptionsTest.aSenderThatFellBehindAfterCatchingUpIsNotBlamedOnTheInterruption` | No. Only the method that it called is gone. | It has no successor. A scenario should let a sender of under 1% catch up after an outage and then stop, and forbid any mark. |

## Narrower, for a reason

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The seven tests in `NestingMarksTest` of pairs by time alone, or across a step of the clock | Yes. They demanded that a span be dropped without proof. | They demand one event without doubt. They would also pass if the second were dropped, so they should demand that it counts. `RequestTreesTest` looks for such losses. **They now demand that it counts, in doubt,** or one event where the times still agree. |
| `InterruptionsTest.aSenderOfAnySizeThatHasNotCaughtUpMarksOnlyTheWindowsThatItOwes` | It held a row of the old reference. The chosen rule marks only a lack of over 1%, which was already the stated limit. | The new judge is stricter for large senders. A sender near 1% that stays behind after an outage needs a scenario. |
| `DatabaseTest.anEarlierWriteThatLacksASectorIsDamage` | Yes. A plain power cut can leave those files, and must not count as a bad disk. | It is stricter for writes that are known to be committed. Damage to later ones now passes for a torn write, which a single voter does not notice. That cost is recorded. |
| The recorded shapes and messages of format 9 | No. They were recorded again for format 10, as the contributors' guide says. | For format 10, yes. Format 9 is still spoken, and `RollingUpgradeIT` now guards it with the real 0.4.0. That release's `restore.is-ruled-out` is no longer answered. |

## Rightly replaced

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `InterruptedBackupTest`, after an earlier run had finished | Yes. It demanded a refusal that was a known bug. | Yes. All must come back, and the gap must be named. The other case stays. |
| `RestoreScenariosTest.withoutARestoreEarlyWindowsAreDeniedWithoutTheVoters` | Yes. It demanded a denial without evidence. | Yes. The faults are the same, and it demands a refusal. |
| `RestoreScenariosTest`, with a node that is cut off | For format 10, yes. It demanded that a silent member block the restore. | It is unchanged for format 9, and two tests cover format 10. |
| `QuietSendersScenariosTest`, `WatermarkScenariosTest`, `LiveSenders` and its test | Yes. They demanded or excused the early close that redated a punctual burst. | They are stricter. No sender is excused, and nothing may be redated. The result may be later by the sender's own delay. |
| `CutShortScenariosTest.theWindowsThatTwoMinutesDownLeftEmptyAreMarked` | Yes. It demanded marks on whole windows. | Yes. It forbids those, and still demands the others. |
| The simulation's dead senders | Yes. They went on repeating answered batches, which a dead process cannot do. | Yes. The workload changed, but no assertion did, and a new scenario has a sender that only repeats. |
| `NoQuorumReadsTest` | Yes. Its set-up assumed that all nodes open a window in the same millisecond. | Yes. It sends up to 200 ms later, with the same fault, seed and assertions. |
| `UpgradeFromFormat8Test` | Yes. It let silence prove that an old voter had stopped. | It is stricter, with three more cases. |
| `ResumedWriterTest.oneOfThreeMembersKeepsItFromConfirmingItsOldEnd` | Its set-up was. It had two members confirm an end without the voters. | Yes. The member's answer must still refuse, and a new test covers the old set-up. |
| `BadDiskTest` and `DeletedLedgerTest` | Yes. Each had a wait that could end too early. | They are stricter, with the same assertions. |
| `CopiesTest`, `NodeConfigTest` and `LocalCluster` | Yes. Three copies on four machines, and one on two, were known bugs. | Yes, with more rows. |
| `TokenLimitsIT` | Yes. It waited for the client to throw a batch away. | Yes. Nothing may be saved, and the batch must be kept and tried again. |
| `TracesTest` and `audit/spans.py` | Yes. Not every SDK retries a 429. | Yes. They take only 503. |
| `OpenTelemetryIT` | Yes. It let a caller's trace state take `certain` away. | Yes. The service's own sampling must do so. |
| `RangeMergerTest` | No. Two methods that it called are gone. | Yes. One test moved and now reads its block back. The other is no longer expected to fail. |
| `SpringBootTest` | No. It copies the guide's bean, which gained a line. | Its assertions are the same. It no longer runs the old bean. |

The other changes follow new signatures, move helpers, add cases or print more after a failure. No existing model changed, and neither did the torture's faults or its verdict. The simulation's seeds from 9,000 to 9,999 in each ten thousand have a new storage plan, but no test used them.

## The promises

| Page | Change | Is a promise taken back? |
|---|---|---|
| Limits | A group follows about 13,000 live sessions, where it followed 15,000. | Yes, a little. Beyond that it waits for the grace, and loses nothing. The cost should be recorded. |
| Guarantees | In exactly three zones, one slow machine pauses every log with a copy on it for a second or two. | It gives up some availability to keep data, and says so. |
| Limits | A summary that is too large for the publisher is not stored. | No. The size rose from 3 MiB to at least 4. |
| Limits | Beyond about 2,000 sources without watermarks, a group judges the rest by their sum. | It is a new limit, of a new rule. |
| Both | They say which deployment can lose what, and drop several limits. | No. Three delays "by design" are bugs again, with tests that are expected to fail. |

Two smaller retreats lie on other pages. A sender of under 1% no longer marks a window after an interruption. Without a quorum, a request for windows before the cluster's first gets 503.

## Added by the author of the rule for `cut_short`

The reviewer has not seen these.

- The two deleted tests of `InterruptionsTest` have a successor, `CutShortScenariosTest.anOutageDoesNotChangeThatShare`. A sender of 1 in 70 that stays behind marks just the windows that it owes. One of 1 in 150 that catches up and dies marks none.
- The fall to 13,000 live sessions is [recorded as a cost](../superseded/cut-short-by-one-rule.md#cost).
- The senders of `FailoverScenariosTest.theFailureOfTheVotersLeaderNeedsNoTakeover` [now retry sooner](../bugs/open/scenarios-depend-on-their-seed.md#seen-since).

## A second review

Another reviewer, who wrote none of them, read every change to the tests between 66196fd2 and 07e211d4, and so also the two tests in the section above. Nothing was run. No assertion or limit was loosened. Two tests have an easier set-up, and each was wrong before.

- **The three eased tests are strict again.** The two in `NestingMarksTest` demand exactly one event in every order in which the ids connect on arrival, and one sure and one doubtful event in the others. The pairs by time alone no longer pass if a span is dropped that should count. `CutShortScenariosTest.anOutageDoesNotChangeThatShare` is the scenario that the first review asked for.
- **`FailoverScenariosTest.theFailureOfTheVotersLeaderNeedsNoTakeover` was wrong.** Its senders kept picking the dead node and retried after up to 2 s. A window must wait while their batches still arrive, so 1.5 s was never promised for them. The fault, seeds and limit are the same. A takeover would wait 3 s for the voters and miss the limit, and `FailoverRulesTest` still demands that the scenario fails without its rule. So it is as strict about takeovers.
- **Its workload is narrower, though.** The senders now repeat any unanswered batch within 200 ms. Real clients are that quick after a broken connection, but by default wait at least 400 ms for a machine that falls silent. The scenario says nothing about those. The old senders should get a case of their own, with the promised limit. The reviewer did not repeat the author's trace or counts of runs.
- **`DoubtfulSpansIT` was wrong.** It demanded that one export lands in one window, with a grace of 300 ms, though the guide says that later spans are redated. The grace is now 10 s. The other settings, the export and every assertion are the same, so it is as strict.

The other changes add tests or seeds, or follow a new signature in `MemoryStores`. Only new tests were marked as expected to fail.
