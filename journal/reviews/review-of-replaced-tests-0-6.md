# Review of the tests that 0.6 replaced

Status: a review. Three checks had been eased and several scenarios lost, and they are restored; five terms claimed more than is true; 0.5.0 reads the stored baseline rightly.

The reviewer wrote none of the changes, and read the differences of all tests, checkers and test scripts since 0.5.0. The dashboard's new tests and most other new test classes were not read.
The later commits that only rename were checked by their changed numbers and assertions. No restored test failed, so the review found no bug that loses data or gives a wrong answer.

## Eased or lost, and restored

| Test | What had changed | What we did |
|---|---|---|
| `CutShortJudge` | A new excuse let any complete window be marked if a batch near it was unsaved at its seal. It covered senders with watermarks, whose promise has not changed. | All 75 cases pass without it. It now applies only with `-Dseed` or `-Dsalt`, since other seeds reach such marks, which the documented rule allows. |
| `LateJudge`, `SAME_ROLLUP` | `cut_short` left the comparison of repeated rollups. If `late_events_exact` was false, nothing checked it at all. | Such an answer must keep each result's mark and invent none, unless it lists its whole range or a restore has marked the window. Our drafts forgot those documented cases, and failed 4 of 2,000 seeds and one scenario. |
| `UpgradeIT` | It read old results through any node, with retries. No promise had changed. | It asks the first node once, as before. The seven fixtures and the backup pass. |
| `RosterTest`, `RefusedEventsTest` | The estimates went, but so did scenarios that the new rule must still meet. | Restored in `SenderProgressTest` and `SenderRosterTest`: a surge, a burst before quiet windows, stragglers, a second cut just after a backlog, a refused batch that is saved elsewhere, a timed session, and jobs that pause. With the fading of weights removed, only a restored test failed in those two classes. |
| `CutShortScenariosTest` | Its sender that drops events now leaves a gap, so a sender that leaves none was no longer tested. | That is a test of the term now. 0.5.0 marked those windows and 0.6 does not, so users must upgrade their client libraries with the nodes. |
| `LogsIT`, `PrometheusIT`, `SecurityIT` | They kill a node under load, but reserved three cores. | They reserve five again. |

## The seven tests of terms

Each passes, and fails with a planted bug. So does the test of the remedy, in the fourth row.

| Test | Planted bug | It fails with |
|---|---|---|
| `BadDiskTest`, two old disks | Recovery ends one entry early. | an end of 9, where 10 is needed |
| `BadDiskTest`, a resumed member | the same | the same |
| `ResumedWriterTest`, the term | Recovery ends before the tenth entry. | a log that refuses to open |
| `ResumedWriterTest`, the remedy | A receipt takes two copies in spite of the setting. | a receipt |
| `LostVoterTest` | A voter forgets its newest write at a start. Also: votes prefer the voter that is behind. | a lost write; no leader |
| `BranchTest` | A voter forgets its newest write at a start. | a lost write |
| `FormerVotersTest` | Handovers supersede no former voter. | founders that go on serving |
| `SuspensionScenariosTest` | The time never slows. Also: it starts twice as far ahead as the clocks. | results that stay 55 s ahead; results 84 s ahead |

The last test missed a start that was 75 s ahead with clocks 60 s ahead, because results were still catching up when it looked. It now checks the nodes' time too, and catches that.

## As strict as before, for the new promise

- **Spans.** `NestedSpansTest`, `ExportTest`, `TracesTest`, `RequestTreesTest` and `NestedSpanScenariosTest` demand the exact events and flags, with the same seeds and faults. What went belonged to pairing, its index, or entries of 0.4. One gap: spans that 0.5.0 left held are no longer tested with full disks.
- **Six minutes of retention.** The assertions are unchanged, and the shortest memory is the hardest case for recognising a retry. `TracesTest` covers forgetting at an hour. The work of a seal is bounded only at six minutes.
- **`BufferHeapTest`.** The heap and the limit are the same, and the buffer ends at least as full. It would no longer notice a single early drop, which is not its subject.
- **`BaselineTest`.** `MarkedWindowsTest` keeps the scenario, and compares the baseline's bytes with those of an undisturbed one. The two longer lists of findings are still exact.
- **`ShortWindowScenariosTest`, `UnevenSendersScenariosTest`, the torture's `CutShortCheck`.** They excuse marks for the minute that senders without watermarks now get. The rule for short windows is unchanged, and the two scenarios demand that the marks end. The torture's further 11 s are an allowance for recovery that we did not measure.
- **The torture's `HeldUp`** excuses a minute after a sender without watermarks got 429 or 503, or went a second without a receipt. The sender records that itself, and it fits the rule's fifth sentence. A needless refusal now excuses marks too, and we did not count how many windows a run still judges.
- **`OldDiskTest`** lets a storage node confirm its restarted voter, and asserts the same. **`ExportDelayScenariosTest`** follows the wait's new end, a day after the last span, and tests both sides of it.
- **`QueryAudit`, `IngestIT`, `KafkaBridgeIT`, `FullStopUpgradeTest`, `SeatGrowthTest`, `CopiesTest` and the clients' tests of clocks** assert their new promises exactly. `FailoverRulesTest` lost one rule together with its code, and its scenario stays.
- **The audit's P49 and P51** now let late events change a range, and new judges check those changes against the replay. We read them, and did not run them. A refusal during a fault is no longer judged once later windows have redated events.
- **`RestoreCommandTest`.** An expected failure became a test of a limit: a shared hour that cannot be split is named as missing. That is a cost and no impossibility, but the backup keeps the hour.

## The full run

By reading, it runs every class that Surefire and Failsafe ran, with the same seeds, and every other check. A class that matches no stage's pattern falls to the last stage, so a move cannot drop it.
`VoterDisksIT` keeps four cores for each test. `FailoverIT` has eight, where it had the machine. `AnswersIT`, `BackupIT`, `QueryIT`, `TokenLimitsIT` and `UpgradeIT` kill nodes without load, on three cores. Fewer cores ease no test.

## The terms

| Term | Verdict |
|---|---|
| An application's first lateness | **It holds, but not only the first time.** Until an event comes, an application that is behind makes the same calls as an idle one. But the clients forget a delay within a minute, and the cluster counts late events only against the window in which they arrive. So every new or greater delay is exposed. |
| A sender that is silent for over a minute | **It holds that some limit is needed,** since a killed sender is silent for ever. The minute and the eleven minutes are choices. The row also left out a sender that loses its own network, and that a long-silent sender counts as new. |
| A sender without watermarks in a healthy cluster | **It holds for a first silence.** A missing sequence number, or redated events in the last window, are facts that a rule could use. To ignore them is a choice. |
| A first voter that is resumed with its memory | **Broken.** The argument that fixed its restart applies: alone it can give no receipt, so it could ask a storage node before each answer. By reading, receipts and `latest` already need a second machine, and only metadata is stale. No test resumes it. |
| Nested spans without `flags` | **A choice,** since 0.5.0's index paired most of them. The table's first sentence had called every row forced. |

Any short window could be marked by marking every window. What no rule avoids is one of the two errors, and the fault model now says so. We corrected all five rows.
The row for a sender under 1% whose traffic grows while it is cut off is a choice too, and says so.

## The stored baseline beside 0.5.0

We loaded 0.5.0's jars and this build into one process, and passed the baseline between them 282 times in 1,500 windows. The windows were complete, marked or partial, with incidents and backlogs.
In 467 windows the bytes had the new ending. Each time 0.5.0 read them, and wrote exactly the part before that ending. This build read all of 0.5.0's bytes, and wrote them back unchanged.

A listed change kept its first window in 187 of 190 handovers. In the other three the incident had changed during marked windows, and the next publisher caught up with it.

There are two costs:

- A publisher of 0.5.0 drops the count of marked windows and the usual backlog. This build then needs up to 90 windows to learn them again.
- If an idle cluster had redated events in its last 90 busy windows, the new ending holds the next window's number. So each result stores the whole baseline, 1,754 bytes here, where 0.5.0 referred to an earlier one in 99 of 100 windows.

## Left open

- `LateJudge` checks a merchant's count of late events, but not its marks. Only unit tests and the audit do.
- Two terms came too late for more than a reading. The one on old batches holds for any finite memory. The one on uWSGI is a limit of that client, and we did not try to break it.
