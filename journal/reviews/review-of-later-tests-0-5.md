# A third review of the changed tests, promises and proofs

Status: a review. Two tests had been eased, and were restored. One proof holds only for four machines.

A model that wrote none of these changes read them, from commit c8c87412 to b843dc4b. It ran nothing, so every verdict is by reading.

## Tests that were eased

| Test | What changed | How to restore it |
|---|---|---|
| `ExportTest.aTraceStateThatMayBeTheCallersIsNoSignOfSampling` | It passed before, and now passes only because it first sends a plain request. Without that, a span that nobody sampled counts as sampled, which is the bug that it guarded. The trade may be right, but this side of it has no failing test and is not among the README's known issues. | Delete `read(GOOD);` and mark it as expected to fail. Keep the present form under another name. Add the case to the README. |
| `GuardTest.aVoterThatHasForgottenHowTheThirdWasLetInIsNoSecondBadDisk` | It was expected to fail. It now has another set-up, and asserts the wait for the old one. The fix is real, but the old state can still occur: a voter's files may be from before the note, or it may not have saved the note before it went down. | Put the old method back with its mark, and its row among the known issues, narrowed to a voter without the note. Keep the new form under another name. |

## Tests that were rightly replaced

| Test | Why |
|---|---|
| `NestingMarksTest.onlyAnotherServiceIsSurelyAnotherProcess` | It demanded certainty for bytes that one renamed service also sends, so it demanded a false bound. Its successor has the same input and exact counts. The needless doubts are back, as their entry says. |
| `TracesTest.damagedBodiesAreReadOrRefused` | A span without a name or flags now also makes an offer. The old limit still holds for all other batches, and at most one event is now asserted too. The seed and the 30,000 bodies are the same. |
| `SuspectScenariosTest.aSilentRegionIsRememberedThroughEmptyWindowsAndARestart` | Its workload changed, which makes it the closest call. But its senders went on repeating batches, and the reference already said that this puts a sender in doubt. So it demanded more than is promised. Its seed, times and assertions are the same. |
| `RangeMergerTest.aNodeWithOnlyTheRoleApiFoldsWhatOthersDo` | It demanded one way to fix the bug. Its successor has the same heap, and demands the same bytes as from a larger node. |
| Three cases of `RestoreCommandTest` that now back up only a day later | The folder keeps more now, so the old set-up no longer lacks the windows' summaries. The new one does, and the assertions are the same. The idle hour is no longer restored with the old set-up; it could run with both. |
| `InventoryTest`, `NodeConfigTest` | They follow the new numbers of voters, as exactly as before. |

## Tests that are as strict, or stricter

- `CutShortJudge` and `ShortWindowScenariosTest`: the loop has only moved. Thresholds, excuses, seeds and the first judged window are the same.
- `WatermarkScenariosTest` again demands the whole backlog within 2.5 s, with the same load.
- `RosterTest` lost four marks, and `BaselineTest`, `TracesTest`, `RestoreCommandTest` and Python's `test_processes.py` one each. None of those eight bodies changed.
- `RequestTreesTest` now judges SDKs without flags too. The torture demands service from four and six voters as from five.
- `BackupTest` still demands that one summary is left, after the 30 days that the folder now keeps them.
- `voters.pml` is the same for three and five voters, where a cover is a quorum. The scripts and the alerts' tests only gained cases.
- The record of format 10, which is not released, only gained fields and messages. The samples that changed are those of the same messages.
- The tests of storage, history and memory otherwise only gained cases or followed renamed methods.
- No test that passed has got a mark or a skip. Every new mark is on a new test.

## The promises

No promise was withdrawn. These passages promise less than before, or more than is true:

- The API's reference now marks a whole window if a sparse sender has had no event since a fault. That narrows the promise of no mark after a takeover, and the README's list of false marks lacks it.
- It also says "recent rate" for "usual rate, or its latest if that is higher". The code still counts a surge, so the second half should stay.
- The guarantees say that four machines outvote a resume and go on, and the known issues say that they avoid five waits. For the metadata that takes four voters. The Helm chart cannot give them, which neither page says.
- The limits do not say that a summary which no node can read now gets its ranges 503, and makes the history wait. Before, they were answered with a named gap.

## The statuses

The eight marks that were removed from unchanged tests each have a true status. These entries say too much:

| Entry | What is left |
|---|---|
| [An old disk](../bugs/open/old-disk-looks-like-drill.md): "the second case is fixed" | A voter without the note still waits. |
| [A small node](../bugs/open/small-node-refuses-heavy-range.md): fixed | An answer of over 5% of its heap, and over 8 MB, still gets 503 though others give it. The known issue is gone. |
| [New ports](../bugs/open/port-change-strands-voter.md): fixed | Its test is still expected to fail, and it is still a known issue. |
| [Needless doubts](../bugs/0.6/spans/needless-doubts.md): fixed | The fix of its first case was taken back. |
| [The shared hour](../bugs/terms/restore-drops-shared-hour.md): fixed | It is still not restored if no backup ran within 25 hours, or after 30 days. The README no longer says so. |

Seven of 200 new seeds [fail with false marks](../superseded/cut-short-by-one-rule.md#the-second-build). None of them is in a test that is expected to fail.

## The arguments that no fix exists

| Argument | Outcome |
|---|---|
| A resume on three machines | It holds in the worst case. But "nobody else can be asked" leaves out clients. One that carried the position of its last receipt could be a witness, as a node without a vote is. That would narrow the loss, and not end it. |
| A resume in three zones, two of them with one machine | It holds for four machines only. With five or more, `setup` puts three of five or four of six voters into the large zone. The two lone machines are then no quorum, and nothing promises that they go on alone. So the proof does not force receipts at two copies there. The tables of voters are wrong for six such machines too: they get six, not five. |
| A resume among five voters | It holds for three zones. Without zones it is a trade: four voters would end the loss, and bear one failure less. |
| Four and six voters outvote a resume | We found no way round it. The model of six has only two writes, and no machine was really resumed. |
| Two bad disks among three to six voters | Each row holds, given that the cluster must go on beside a lost machine. |
| A restart beside a lost voter, and new ports without the others' files | We found nothing that tells the two runs apart. |
| A blocked port of the voter with the last writes | This is no proof, and says so. Fetching the writes through another port is left to try. |

## What was done

Both eased tests are restored as expected failures, and their cases are listed among the known issues. The statuses and the passages are corrected.
