# Are the changed tests as strict as those of 0.3.0?

Status: a review. Six checks were mended, and so was a bug of the time. One workload was made easier, which has been undone.

Four copies, five voters, the time's floor, reserved windows and flow control changed or deleted many tests. A reviewer who wrote none of it read the changes to existing tests and checkers from 3c945623 to 7b57f99b.
That took twenty minutes and was mostly reading. Of the deleted tests of the external stores, only the names were read.

## What was weaker or wrong

All of these are mended, in 7aa3fdb7 and 68193afe.

| Where | What |
|---|---|
| `Poll.rememberedMs` | A bug, also in 0.3.0. One drill's file `time` moved the time for good if the third voter started over 3 s late. In the simulation all three nodes were then 598 s ahead. [The floor](../decisions/time/time-floor.md) had been thought to end that. |
| `FormatTest` | It had lost its sample of 0.1.0. That identity file then counted as damaged, so the folder passed the check of its format. |
| `StoragePlan.random` | Only dedicated storage nodes got four copies, so no seed had one of four members on the writer's machine. With that forced, 476 seeds ran and none failed. |
| `LogChecker`, `Rig.awaitWhole` | Each took the number of copies that it demanded from the product. |
| `ManifestTailTest`, the two tests of forgotten nodes | They took any one failed takeover for the wait. They now await its reason, and pass. |
| `BranchTest` | The expected failure of a resumed voter among three had gone, though the loss remains. Its heir shows only that two of five are no quorum. |

One finding was wrong. The replies that the client of 0.3.0 reads seemed to have lost their check in `OldClientIT`, but `UpgradeIT` has it.

## A workload that was changed for a pass

`WatermarkScenariosTest.overdueWindowsThatFillTheMemoryAreSealedSoThatSendersGoOn` gives a backlog 2,500 ms, and failed with [credit](../decisions/ingest/flow-control.md). Commit 7b57f99b then made every simulated sender skip its retries while its batch is held.

| The backlog is saved after, in simulated ms | One seed | The other |
|---|--:|--:|
| 0.3.0 | 1,101 | 1,001 |
| Credit, with the same senders | 1,501 | 4,601 |
| Credit, with senders that wait | 1,201 | 1,701 |

The Java client does wait. But a sender may repeat a batch without hanging up, and each copy then takes a place in the line. So the new test is not as strict, and the slowdown is real for such senders.
The fix would give a batch one place, however often it comes. The random seeds need not change at all: this test also passes if only the senders that stay with their node wait.

## The other verdicts

| Tests | Verdict |
|---|---|
| Leaps, `TimeFileTest`, `LastNodeTest`, `StrangersTimeTest` | As strict. What went, went with the leap in the files or with the external ZooKeeper. |
| `FailureScenariosTest`, `NoQuorumReadsTest`, `DashboardIT` | As strict, now that results wait after a minute without voters, and reserved windows count as lost. The other scenarios that take the voters away for longer need no result after that minute. |
| `GivenUpScenariosTest`, `PausedVoterScenariosTest`, `BadDiskTest` | Former expected failures, with unchanged bodies. |
| The rest of `ManifestTailTest` | Its old setup is now refused, and a test asserts that. The others reach the same loss through full disks, and check every entry. |
| `WitnessTest`, `FormerVotersTest` | Two expected failures became tests of stated behaviour. They are no fixes. `RestoredFoundersIT` has the callers' refusal. |
| Tests that use `Rig.withThreeVoters`, and the audit | They keep the voters that they had. So the audit's runs never have five. |
| `RollupIT`, the audit's views | `complete_only` also refuses a window that was cut short, and both directions are checked. |
| `PacerTest`, `InFlightTest`, `InboxTest` | They went with their mechanisms, and `CreditsTest` has their scenarios. The bounds in `BinaryTest`, `ParsersTest` and `TracesTest` became tighter. |
| `FairnessScenariosTest` | In one case the light sender's 200 ms count from the last answer to an older batch. It must still never be refused. |
| `LimitsTest` | Two bodies now hide their source, to reach the port's buffer as before. New tests have the bodies that show it. |
| `PlantedBugsTest` | Three bugs moved from the seeds to scenarios, each with a run without the bug. Nothing now shows that the seeds would find a read by a stale manifest. |
| The seeds | Some that had three copies now have four, and no seeds were added. |
| External stores | Gone with them. The drill of a backup stays. Its form under running nodes is gone, and `FormerVotersTest` still has that eviction. |
| `scripts/models`, the torture, `verify`, the simulation's `Model` | They only gained checks. |

## The code that was read

`TimeFloor`, `ClusterClock`, `Reservation`, `Publisher` and `ResumeGuard` showed no other fault of safety. Nor did one reading of `Recovery`, `WriteBack`, `ProvenRead`, the changes to the writers and to repair, `LogVersions` and `Guard`.
The new models and the code of flow control were not read.

Two suspicions about the time were not shown:

- A voter that is suspended while two of its polls wait for a silent voter may compare the second, stale one with a fresh floor. It would begin a new timeline there, and set all nodes back by up to two seconds.
- A timeline that began at the floor is newer too, though no clock was trusted for it. A voter that misses it, and reads its floor, would give wrong clocks a say.

## The last fixes

Another reviewer, who wrote none of them, read 95a76c5f to cbf99294, and 579423cd and a259e4f6. Nothing was run, so no finding below has been reproduced.

| Test | Verdict |
|---|---|
| The simulated `Source` and `Port`, `WatermarkScenariosTest` | As strict again: they are the same as before 7b57f99b. But they join HTTP's copies side by side with a binary frame's sequence number. A real binary connection has one frame in line at a time, and HTTP gets no single place. So the slowdown above remains over HTTP, as [the journal](../decisions/ingest/flow-control.md) says, and no test shows it. |
| `TracesTest`'s nested span | Weaker, and truthfully stated in the README and the docs. Its body is unchanged and now expected to fail. A new test keeps the check of the parent and flags in protobuf. `ExportTest` asserts the new rule exactly. |
| `PlantedBugsTest`'s hasty takeovers | Weaker by one of three bugs, and [truthfully stated](../decisions/storage/four-copies.md). `TWO_ANSWERS` checks the design only, so nothing shows that a test would catch `silent.size() <= 2` in `Recovery`. The other two are still planted, each with a run without the bug. |
| `TrimTest`, now `PublisherTest` | As strict. Its new test of a confirmation asks before the next tick, so the end of the tenure does not hide it. |
| `RetryScenariosTest`, the users of `MemoryDocuments.withoutThreads` | As strict. No assertion changed. |

`Credits`, `GroupQueue`, `Interruptions`, `Publisher.tick` and `Nesting` showed no new loss or wrong answer beyond that double count. These were found:

- **`TableStart` still passes over rows without a word** if they have under five fields. In `time_ms,merchant,region,latency_us`, `1,m,r,7`, then a whole header, the first file is taken for titles, though its header was noted as incomplete. The docs say that it is refused.
- **"About a second" for a resumed publisher holds only with the role `storage`.** [Its journal](../bugs/0.4/storage/resumed-publisher-stale.md) says that others notice only at their next append. The README and the guarantees leave that out.
- The try that asks last takes a batch's place, and need not be the one that was sent last. A copy from an abandoned connection can so end the live one, which costs a reconnection. `Claim` still says that a lie changes only the liar's place, though it can now displace a batch of the same token.
- Server spans over 32 levels apart count twice even in one export. Only the audit's record has such a case, and the docs do not name the limit.

## The fixes after those

A third reviewer, who wrote none of them, read the Java changes from b87b3956 to 92166b3d. Nothing was run, so no finding below has been reproduced.

| Test | Verdict |
|---|---|
| `BinaryTest` | As strict. The old tests used one batch to stand for many, which became wrong when a batch got one place in line. Sizes and assertions are unchanged, and `CreditsTest` has the repeated batch. |
| `Rig.awaitWhole` | It was wrong to demand three copies of a single node. With three or more nodes it is unchanged. Only the commit recorded this. |
| `PlantedBugsTest`'s lost fence | The same edits must break the same promise, and the scenario also runs without them. But the old test was slow, not wrong, and nothing now shows that the seeds find this bug. [The journal](../decisions/storage/four-copies.md) states the move and the miss truthfully. |
| `CrowdTest` | Slightly weaker, which [its journal](../bugs/0.4/testing/crowd-test-keeps-stale-members.md) does not say. A stall of 850 ms in the test's own thread now excuses any move, even an earlier one. So does a probe that is unanswered for somewhat less than the product's second. That the old test was wrong is an inference, as stated. "Cannot miss" says too much, since a silence that began before the first look counts only from that look. |

The checksum's offsets, its sign and the counter's overflow are right. It has two limits that [its journal](../bugs/0.4/storage/resumed-forwarder-false-receipts.md) leaves out:

- **The answerer never checks it.** If the forgotten bytes end within a frame, TCP joins that frame's start to the resumed node's later bytes. If the mixture parses, it is carried out, so a `Forward` could save mixed events. The asker would refuse the answer, but too late.
- Requests with equal bytes, such as two of `ResultFeed.Confirm`, have equal checksums. So an old answer can still pass for a fresh one.

The docs name only a *paused* storage node or voter as the remaining danger. One whose answer is held up by a cut link seems to do the same.

**`TableStart` still passes over some rows without a word**: those with under three filled fields, or with no plain number. `time_ms,latency_us`, `1,7`, then a whole header loses the row, though the first header was noted as incomplete.
Refusing whenever a line with text follows an incomplete header would cover that case. The lower threshold also refuses a title such as `Report,Q1,2027`, with a clear message.
