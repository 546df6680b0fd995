# An outside check of snapshots and views

Status: a review, and only half done. No event was lost and no count was wrong in the two runs that ended. One short window could go unmarked, which is fixed. Two drills have no verdict.

A model that wrote none of the code read the changes since 6c97b039, extended the [audit](../../audit/README.md), and ran clusters of f8780f86.
It had the machine for a quarter of an hour, beside the end-to-end tests, at a load average of 60 to 350 on 32 cores. So no time below says anything about Magpie. No later commit was run.

## Faults

**1. A backlog that was stated early was forgotten. Fixed in e1f97acb.** The guarantees say that a small sender's surge goes unmarked only if no batch that states its backlog arrives in time.
But each seal cleared the stated backlog, and a window is sealed some way into the next: six seconds, while the cluster takes spans. If the sender had affirmed the old window, stated its backlog before that seal and then stalled, the new window closed short and unmarked.
`SenderProgressTest` showed 1,210 unaffirmed events in place of 6,210. A backlog now outlasts one seal if the session's highest batch stated it.

Three other attempts found only what the documents already say: a backlog counts only with watermarks, only after finalizing, and only as far as it was stated.

**2. One false backlog marks a minute. Open.** Beside a sender of about 5,000 events a second, one batch of one event stated a backlog of two billion. The next 61 windows of 1 s were cut short.
Before, a sender had to bring 1% of a window's events for that. The harm is of the same kind, but now costs one batch a minute, and by the code a token's `max_rate` does not bound it.
It weighs more than it did, since one marked window makes an objective `unproven` for its whole period. No count changes, and by the code no window waits longer.

A cap by the token's rate was not built: a true backlog behind that limit must mark its windows. The security guide should say that whoever may send can mark windows.

**3. A judge of the simulation was wrong.** At a3e06efd four cases of `RestoreScenariosTest` failed, and later they passed only because the draws had shifted. A rollup from before the restore (`before_first`) was compared with one from after it (`lost`).
`RangeReaders` had an excuse for that, but asked it only when the first answer came. It now asks again at the second, and all seven cases pass at that commit. The author of this change has not had it checked.

## The tests that were changed

Every changed or deleted test up to f7126fc2 was read; for the last commits, only the lines around deletions. None was restored. These are not as strict as before:

| Test | Change | Verdict |
|---|---|---|
| `ServerLayoutTest` | Two packages left the module that it counts. The comparison of like with like is expected to fail. | Eased, and it says so. [The goal is missed](../superseded/the-server-is-over-its-size.md). |
| `TakeoverScenariosTest.anHeirReadsOnly...` | An heir may read 4 s of entries, and not 1 s. | Looser, with the design. Its limit on time stays. |
| `LateOwnerScenariosTest.amongFortyNodesAMove...` (new) | After it had failed, the heir's storage turns slow only 300 ms after the claim. | The first form, a recovery of 3.7 s, has no test now. |
| `MetadataTest`, `FinalizationTest`, two cases of `FormerVotersTest` | They left two machines, for one or for three. | They write while the other machine is away, which now waits by design. Those cases are no longer run on two machines. |
| `IntervalsTest` | Trials of a shorter interval are gone. | With their mechanism. |

The tests of marks that were reversed follow the new rule, and mostly assert more. `RecentEntriesTest` went with its class. Three failover rules have new scenarios, and the old ones stay.
`isEncodedAgain` lets the tests' senders pass over one refusal, that of a retired list. Every event must still get a receipt, and the replay is still audited. Nothing there bounds how often it happens.

## Reading the snapshots

No fault was found.

| Attempt | Why it fails |
|---|---|
| A fenced owner sends entries that never became durable | The answer waits for `afterAppends`, and a term's end drops those tasks. An ended term would run the task at once, but `whenServing` refuses it first. |
| A deposed owner answers | Its durable entries are a prefix of the log. The heir keeps the state only if the new writer `follows` that mark. |
| A batch is in the sessions and not yet in an entry | `saveWaiting` appends all that it admits within one turn of the loop. So does a checkpoint of several parts. |
| A list is retired in mid-window | The snapshot has the recorders' lists beside the live ones. |
| Spans | They travel in the ordinary checkpoint, which idle groups already write in mid-window. |
| The change of format | No snapshot is asked for before finalizing, or given before the log's own seal in format 11. |
| A window is sealed but not published | It is left out, and its part is made from the log. |

The simulation has one process, so it cannot show that a table loads under another process's secret hash. Only real clusters do.

## The runs

The audit has three new drills in [labels.py](../../audit/labels.py), and promises P163 to P167. Their judges catch 26 lies in a small record.
A drill fails unless the nodes' timelines show a takeover from a snapshot.

| Run | What happened | Terms begun from a snapshot | Verdict |
|---|---|---|---|
| `torture`, TLS, 4 nodes, 300,000 events a second, 12 faults, seed 1 | 40.7 million events. The machine starved it at the end: a fifth were redated, and a receipt took 69 s. | 63 of 88 | All eight promises pass. |
| `labels-in-an-upgrade`, TLS, second try | Faults while two of four nodes ran 0.5.0, finalizing under load, and six more faults. 414,670 events, 276,473 with labels; 72 breakdowns and 54 answers about objectives. | 44 of 81, and none before finalizing | All 26 promises that it judges are kept. |
| `labels-in-an-upgrade` and `labels`, first try | Neither recovered within 120 s of a kill, at a load of 350. Nodes could not reach the voters. Both had all acknowledged events afterwards. | | **P59 broken.** Starvation is the likely cause, and was not proven. |
| `labels`, second try | Stopped just after its start. | | None |
| `labels-at-speed`, first try | A paused node shut down, at the moment when the shell that had started the drill ended. | | None |
| `labels-at-speed`, second try | It ran through its faults at 300,000 events a second, and was stopped while it judged. | 38 of 69 | None |
| `labels` on a build with two planted faults | The cluster did not start within 120 s, at a load of 350. | | None |

The first try of the upgrade also had two scrapes of `/metrics` whose answer was "withdrawn too soon" (P52), which was not traced. Its complaints about missing fields came from 0.5.0's answers, which only a drill that ends leaves out.

## Not shown

- That the new judges catch a fault that is planted in the product. To try it, pass `term.nextIndex() + 1` in `Snapshot.take`, and `reached` to `views.begin` in `GroupState`.
- The end of `labels` and of `labels-at-speed`: their last checks have never run. So spans have not been judged through a snapshot on a real cluster.
- A verdict of `met` or `missed` under faults. All 54 were `unproven`, since senders without watermarks marked 68 of 73 windows.
- Labels of known events through the Java client, and views after their events have expired.

Run `MAGPIE_PREVIOUS=... audit/drills.py --at-once 1 labels labels-at-speed labels-in-an-upgrade` on a quiet machine. An interrupted drill keeps no record.

[A later check](outside-check-of-release-0-6.md#drills) ran all three to a verdict.
