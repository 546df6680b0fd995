# A review of the tests that changed with the work on speed

Status: done. Two scenarios had been eased and were repaired. One demand is gone, and two checks are still weaker than before.

A reviewer who did not write the changes read every removed or changed line of the tests, judges, models and checking scripts from 4fae7345 to 720475e1.
Only `SuspectScenariosTest` and the one scenario that was put back were run to their end, and they passed. A run of all of `LateOwnerScenariosTest` was cut off at the reviewer's own limit of 200 s. All other verdicts come from reading.

## Eased, and repaired

| Test | Verdict |
|---|---|
| `SuspectScenariosTest.aSilentRegionIsRemembered...` | It took any `window` that was not null, so a wrong one passed. It compares all fields again. A whole result must name its own window, and one that is partial or cut short must repeat the last figures. With this seed all twenty results after the restart are cut short, so the changes must be just those from before it, as in the old test. |
| `LateOwnerScenariosTest.aPublisherThatIsShortOfRoom...`, the case `true` | Its mechanism went, but its scenario went too. The test that was named as its successor has another fault and other senders. The scenario is back with the same seed, load and fault, as `aPublisherThatIsShortOfRoomKeepsItsLogsAfterOneLateClose`. **Its demand is now the opposite:** half of the logs had to move, and now none may, while the next three results must be complete and on time. That follows [the decision](../decisions/failover/knowing-the-backlog.md) to measure the backlog, where it used to be guessed. The old demand is made only of a backlog in the sockets. |

## Still weaker

| Check | What it allows | What would close it |
|---|---|---|
| `FailoverRulesTest`, "a log that made its last owner late stays" | The planted edit now removes two rules at once: inherited logs go last, and they stay on a node that works more. Their author says that the scenario passes with either alone, so one could be deleted unnoticed. | A scenario for each. |
| `audit/breakdowns.py`, `may_hide` | During a fault an objective may list windows that nobody had seen published. Verdicts that ask the owners need that. But any fault will do, and the windows have no upper end. It can only let a needless `unproven` pass, and no wrong verdict. | Demand that the fault could reach an owner, and that the windows could have had events by then. |

## As strict, or stricter

| Test | Verdict |
|---|---|
| `MemoryScenariosTest.aLoanIsRecalled...` | As strict. The set-up waits for up to 5 s until nothing is lent, which the draw of all but 2 MB always took for granted. That may move the flood's start by as much. The seed, the flood and the assertions are the same. The cause is a real change: [a waiting range keeps its memory](../decisions/history/readers-give-way.md). |
| `LateOwnerScenariosTest`, the case `false` | As strict. It is the first repetition of `aPublisherWhoseCopiesAreSlowKeepsItsLogs`, with the same seed and fault. |
| `FailoverRulesTest`, the other changed rows | Each plants its edit in the new code, against the same scenario. The exception is "late parts count only beside slow probes", whose mechanism went. Its scenario stays as a test, and the row that took its place uses another. |
| `ViewJudge` | It excuses a gap while the answer calls it owed, as it did while the answer called it unfolded. `demandAll` excuses none, and each random run with views ends with it. So the end is judged as before. |
| `Model.trimmed` with `LogChecker` | The same for the old logs. An entry of the new log of late parts may be trimmed at any time if the voters' record never named it, but no reader can find such an entry. |
| `Network.judgeLateness` | Full sockets are a new excuse. Only the new scenarios fill them. |
| `LateJudge.checkHidden` | Stricter. Every window of a run must lack shards, unless the run holds events that came over a day late. |
| `Source`, `Port`, `Host`, `Spell`, `Logs`, `WatchedLogStore`, `Simulation`, `FailoverScenariosTest` | New faults and gauges, and new signatures. The faults are off in the old scenarios. |
| `PlacementTest.furtherMachinesStandIn...` | As strict. It demands exactly seven heirs where it demanded exactly four, which is [the change itself](../decisions/failover/one-log-for-each-heir.md). None may be slow, as before. |
| `StandbyTest`, `CopySetsTest`, `NewOwnersTest`, `FollowerTest`, `BinaryTest`, `ServedApi`, `MemoryBackend`, `MemoryCluster`, `ArchiveRig` | New signatures, stubs and helpers, with the same assertions. |
| `BacklogTest`, `BaselineTest` | As strict. They cut the same number of bytes off the previous format, which is now asked for by name. |
| `WindowRecorderTest`, `LoggedListsTest`, `ViewSummariesTest`, `LateEventsIT` | Stricter. The old cases stay. |
| `HiddenLateScenariosTest`, `ViewLagScenariosTest`, `AnswerPropertiesTest`, `MarkedWindowsTest` | Stricter. Each has lost a mark of expected failure, and that test's body is the same. The four new marks, one in the first of these, one in `LateOwnerScenariosTest` and two in `SpoolRulesIT`, are all on new tests. |
| `SpoolRulesIT.theFirstGreetingCorrects...` | Stricter, since it also demands a batch from memory. It has three rounds for that, but a wrong date fails in any round. The tolerance grows with the time of all rounds, against a clock that is an hour off. |
| `OpenTelemetryIT.anInnerSpanIsDoubtful...` | As strict. It repeats the flush, but exactly three and then five spans must have been exported with success. |
| `RestoreNoticeTest` | It came and went with the lease, and is not in 4fae7345. |
| `FormatShapesTest` and its files for format 12 | New fields and messages of a format that is not released. None was removed. |
| `audit/views.py`, `audit/late.py` | Stricter. Later windows excuse a refusal only if it names them. |
| `audit/breakdowns.py`, apart from the above | Stricter. Only the included windows' events lower a bound, and each hiding window needs a reason. |
| `audit/test_reports.py`, `audit/test_breakdowns.py`, `audit/labels.py` | The records have more fields. The assertions are the same. |
| `scripts/views-load` | The same verdict and deadline. It now also waits, within that deadline, for shards that a view lacks. |
| `scripts/scaling/machine` | It judges nothing. Its new `--light` keeps no record, so the answers of such a run are not checked against one. |

## The two arguments that no fix exists

Both hold for a fix that keeps every promise, and neither shows that nothing can be done. The verdicts are in their files: [the restored copy](../bugs/open/spool-copy-counts-again.md#a-second-opinion) and [the files from before a greeting](../bugs/open/spool-before-greeting-has-no-cluster.md#a-second-opinion).
