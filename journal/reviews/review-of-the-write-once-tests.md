# Review of the tests that changed with the write-once store

Status: a review. Three lost cases are back, of which one shows an old bug. Reading found two faults of restores.

An engineer who wrote none of the changes read every existing test and checker that changed after cc11c3f7, and then read parts of the new code for losses and wrong answers.
No test file was deleted, and no Promela model changed.

## Cases that were lost, and are back

| Test | What it had lost | With the case back |
|---|---|---|
| `BadDiskTest.findsAndRepairsDamageWhileItRuns` | It damaged only shared files. Small entries still lie in their ledger's file. | Passes. |
| `DamagedJournalIT`, flipped lengths | It no longer ran BookKeeper's journal, which `storage.engine` still offers. | Passes. |
| `SessionsTest.heavySourcesThatComeInTurnLeaveALighterOneAllThatItNeeds` | It was an expected failure. Its flood now comes from named sources, which no longer fill the table. | Fails for exporters without a source, as it did before, and is marked so. |

So [heavy exporters still crowd out a lighter one](../bugs/open/heavy-exporters-lock-out-light-ones.md) if none of them names its source. It gets 429. A named source beside them gets all that it needs, which a new case checks.

## Changes that are as strict, or follow the design

- **`SessionsTest`, 330 to 300.** The flood now has a shared source's name. With that name cc11c3f7 takes 307 batches too, so no room was lost. A named source is again held to more than 330.
- **`NestingMarksTest`.** A named source's inner span after four minutes is now known as nested. The refusal is still checked, at nine minutes, and at four without a source.
- **`SpanAttributeScenariosTest`.** Its helper now lets a node reject a span that is a day ahead, as the route does. No assertion changed.
- **`OpenTelemetryIT`.** Ids now follow from the events, so that a second run is a retry. The expected events are as exact as before.
- **`FailingWritesTest`.** BookKeeper's engine keeps its sweep and its bursts. The shorter bursts give the new engine more calls to fail.
- **`RollupIT`.** The longest range is now 400 days, and 401 are refused.
- **`QueryScenariosTest`.** Events are kept for ever, so none can be excused as expired. The case about expiry keeps its minute.
- **The simulation's `Model`** decodes the new column by itself, and still demands that an entry has no bytes to spare. It does not judge the history's log, or that of a restore.
- **Balance** is judged by machine, and then within each. Two scenarios about unequal machines now give each node its own. That changes their workload, because placement now works by machine.
- **`FailoverScenariosTest.aStandbyThatCannotFence…`** became two tests. The old workload now demands only some able heir, in the same time and the next epoch. The exact heir is demanded where the line stands still.
- **Credit and the port** have renamed calls and new cases only.

`RottenFilesTest` flips every header byte of two of a shared file's three records, and samples the rest. It still flips all of BookKeeper's.

## Small entries miss the new path

Only an entry of 4 KB or more stays in a shared file. Twelve classes of the storage's fault tests write entries of 1,000 or 2,000 bytes, among them those of four copies, damaged copies and old metadata.
They were run once with 10,000 bytes. Of 117 tests, 111 passed and five were skipped or failed as marked.
One failed, since it measures a lost segment's own file, which now holds pointers. The shared files are kept beside it, which `SharedFilesTest` checks.
Since then, every fourth entry of such classes is over 4 KB (`Written.mixed`), so each ledger holds both kinds. All passed with their assertions unchanged.

`TortureIT`'s light load gives a group about 16 events in a beat. Only the run with full disks, at 470, comes near 4 KB.
Fewer groups would make larger entries at little cost: `--shards=2 --spread=2 --rate=40k` gives 1,000. That suits the runs with bad disks, power cuts and failing writes.
It was not tried. Such a run should assert that a ledger holds pointers, or it may stop covering them unnoticed.
`TortureIT.keepsEveryPromiseWithLargeEntriesOnBadDisks` is now such a run, but lacks that assertion. In one run a node's ledger files had 1.5 MB, results included, beside 13.7 MB of shared files.

## Faults in the new code

**A node could deny a restored window.** `RestoredPast` learnt of a restore only when a reader asked, and took a failed, slow or stale read of the voters for the lack of one.
So after a restart it could answer 404, or leave restored windows out of a range. A first backup at that moment would lack them for good, since later ones only go forward.
`RestoreScenariosTest` shows the denial.

**A long series of backups could not be restored.** `RestorePlanner` cut results by file, which took two runs for each, and a plan holds 10,000.
Hourly backups, which the guide suggests, reach that after 208 days. `RestorePlannerTest` got 17,520 runs for a year.

b4e6e016 fixed both, but for one case.

**A node that ran through the restore can still deny it.** It was told at its start that none had begun, and asks again only for a reader.
If its first such reader comes while the voters do not answer, it goes by the old answer, however long ago the restore was. The simulation showed that a minute after a restore.
The node should watch the record, and stop trusting its old answer once the record exists.

These were noted by reading, and not shown:

- `restore --skip-damaged` fails if the newest file of the history is the damaged one. The plan makes those hours from their windows, but `PieceReader` still opens the file.
- A backup finds its oldest summary by folding the whole range. If that has too many regions, no summary is copied, and the command fails.
- An hour's summary may be backed up though it is too large for a request or an entry. Then only `--results-only` restores.
- A deposed publisher that has not noticed may rewrite a restore's record. If it is also given another backup's plan just then, pieces of both could mix.

## Read, with nothing found

- **The digest of raw sessions.** All three clients encode a batch once. The digest leaves out the stamp, the watermark and `settled_below`. Halves get new numbers, and pieces and the log carry the label.
  A node of 0.3.0 refuses the new clients' opening, so none of their batches has the old kind of digest.
- **The port and credit.** A direct write cannot overtake queued output or pass by TLS. Credit that was granted at once is counted before any request waits.
- **The early fold.** Its part is handed out only by the durable seal.
- **The Java client's watermark.** It can pass an event that is recorded further out of order than any lately. That event may be redated, and its receipt says so.
- **The shared files**, their checkpoints and compaction, and the lookup of spans in the log.
