# Are the tests that changed with the closing rule as strict as before?

Status: a review. Most are, or a ruling covers them. Seven lost cases are back. The test of a longer grace is weaker, and hid that a deleted rule was needed.

Someone who wrote none of them read the changes to existing tests and checkers from `ffd4e997` to `e40d1f34`.
The old `StutterScenariosTest` and `ResultsLogOutageScenariosTest`, and the inputs of most dropped cases of `SealPolicyTest`, were run against the new code.
Times below are from those runs and from runs of the new scenarios. The other verdicts come from reading.

Three rulings on the promises matter here:

1. A window waits while events that Magpie held up are still arriving. With one fault, a result comes within 6 s, or as soon as those events are saved.
2. A gap in a group's own service is not the sender's doing.
3. The deadline of a partial result counts only the time in which the present publisher could work.

## Weaker without cover

**A longer grace, in `StutterScenariosTest`.** `aLongerGraceDoesNotPutTheDeadlineOff` passed with a limit of 11 s. It now allows 13 s for the takeover and 6 s more for the result, so its name is no longer true.
No sender is stranded in it, and the one that is awaited is always 20 s late, so the first ruling does not apply.
The looser test then passed without `ResultDeadline`, and that class and its line in `FailoverRulesTest` were deleted as needless. It was not needless:

| Grace | The old limit | With the closing rule | Without `ResultDeadline` too |
|---|---|---|---|
| 2 s | 11 s, kept | 9.5 s | 11.5 s |
| 5 s | 11 s, kept | 13.2 s | 16.6 s |
| 7.5 s | 11 s, expected to fail | 19.7 s | 19.7 s |

To restore it, bring that class and its rule back, and end the scenario with `assertCompleteFor(patient, 13_000, PROMISED_MS)` again. That passed for 2 s before the deletion and fails after it, so it is not committed.
For 5 s, a new owner must also not give the whole grace again.

**The end of catching up, from `SealPolicyTest`.** `shortOutagesDoNotStretchThatTimeBeyondTheLongestWait` is gone. An outage of 30 s ended 52 s before the window's end, and short gaps and a trickle go on.
The window closed after 8 s, when `max_wait` had passed since the outage. The rule now says 68 s, which only the window's own `max_wait` cuts.
The first ruling covers a real backlog, but not a sender that only trickles. Ending an outage's effect `max_wait` after it would restore the case.

**Five more cases of `SealPolicyTest`.** Four told a busy thread from a stopped one. That is now decided in `TroubleWatch`, which has no test of its own. One scenario in `WatermarkScenariosTest` has a busy thread, on crowded processors.
The fifth demanded that a new owner wait as long as the other groups do. A test of `TroubleWatch` would restore them.

**Two open bugs became stated behaviour without a ruling.** Both tests were expected to fail, so no passing check was lost. Putting the old assertions back, as expected failures, would restore them.

- `QuietSendersScenariosTest` now demands that a burst of 200 events beside 5,000, which comes within the grace, misses its window. The promise excepts only a sender that owes under 0.1%.
- `HeldUpSendersScenariosTest` now demands that windows give up after 8 s on senders behind a group without an owner. That redates 2,879 events which Magpie held up, although the first ruling prefers them to a deadline. The windows are marked.

## Restored

Each of these passes.

- Seven cases of `SealPolicyTest` had no successor, and are now in `ClosingRuleTest` with their old expected times. The one about a prompt close has an outage of 15 s in place of 30, since its 45 s came from the limit that is gone.
- The three scenarios of an heir that had stalled allowed up to 13 s for the takeover and 6 s more. They now allow 12.5 s from the window's end.
- The scenario of a group without an owner stopped before four of its seven late windows were published. It now demands their marks too.

## Weaker, but covered

| Test | What changed | Cover |
|---|---|---|
| `StutterScenariosTest`, the heirs | Two passed within 11 s, and take 11.5 and 11.9 s. The third was expected to fail, and takes 11.9 s. | The first ruling, if a wait for stranded punctual senders counts although nothing of theirs arrives. |
| The same, two faults | The sender that is never done became a stranded punctual one. With the old one the result comes after 10.2 s, sooner than the test allowed. | Design: only punctual senders are owed the wait. |
| `ResultsLogOutageScenariosTest` | Two that passed within 11 s take 11.9 and 15.3 s. Four limits grew by the time in which the publisher could not work, or to a full wait after it. | The third ruling. |
| `NewPublisherScenariosTest` | The limit counts from the handover: 17 s, of which it takes 14.2. It was expected to fail. | The third ruling. |
| `QuietSendersScenariosTest`, the slow handover | 8.3 s in place of 3.8, of which it takes 6.4. It was expected to fail. | The second ruling. |
| `FailoverRulesTest` | Besides the rule above, the heir's deadline and the sign of a second fault went with their code. | The first ruling. |
| The same | The edit of `Setback` no longer fails the heir's scenario, nor one other that was tried, and was dropped. Its code stays. | Only in part: the expiry of an owner's stall is still shown to be needed, and that of a node's own trouble is not. |
| `TracesTest`, nested spans | It asks for the inner span and not the outer. It was expected to fail. | [Design](../bugs/0.4/spans/nested-spans-apart.md). |
| `SizeBoundTest`, both `ReferenceWindowTest`s | Limits on memory grew by what the larger buffer takes: for a shard from 1.2 to 2.0 MB, and for its latencies from 0.7 to 1.5. Limits on errors and on bytes sent are the same. | [Design](../decisions/summaries/gk-from-cells.md). |
| `WindowChargeTest`, `WindowRecorderTest`, `FoldPropertiesTest` | The cases of the early fold went with it. A part is held to its charge piece by piece, and the total as before. | The same design. |

## As strict

- `CutShortScenariosTest` pins the old `max_wait`, so its workload is the same. It demands more marks, [by design](../superseded/cut-short.md), and still demands that they end and that a healthy cluster has none.
- The scenarios of busy processors and late senders, and `LeaderFitnessTest`, lost only their expected failures. The client's `SenderTest` gained a case.
- The memory test of `TracesTest` now sends spans without ids in place of 10,000 with one id. It still needs a second batch and demands that it be collected, and it passes. Why the old input timed out was not traced.
- `WrongBookieTest` breaks the open connection where it relied on there being none, and asserts the same. `StorageCluster.awaitListening` waits for more.
- `DeadThreadIT` drops a thread of the voters' former listener and adds two. `NettyPeersTest` replays a real answer in place of a made one, and has three more cases.
- The simulation's `Model` reads the new format, keeps its checks and adds two. It skips the logged limits for slow events.
- `AdmissionTest` and `CollidingNamesTest` only follow new signatures. `ColumnsTest` has larger inputs and more cases.
- `BinaryFormTest` pins a new checksum, since the summary's steps are now chosen differently.
- `FollowerTest` for a while sealed with nobody behind, which its authors have mended.
- The checkers of `verify` and `torture` also check failed events, and `verify` checks suspects. The audit's script reads the new column and ignores it.
  Its list of promises says that the checkers still allow 11 s, so none holds a result to the 6 s of the first ruling. It also lists the second grace, the 0.1% by usual traffic and the end at `partial_after` as limits, which no ruling grants.

## What was done about it

`ResultDeadline` and its rule are back, and the test of a longer grace has limits of 11 s and 14 s again. The other findings are open.
