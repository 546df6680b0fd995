# Review of form 6, pinned counts and late owners

Status: a review. It found no loss of saved data. Some checks had been eased, and four cases that were terms of the guarantees are merely costly.

The reviewer wrote none of the changes, and read the changes to existing tests from d1769a5a to 1dc2ccac, and the product's code up to 71e3e932. Nothing was run on real clusters.

## Tests that were eased

| Test | What had changed | What came of it |
|---|---|---|
| Three scenarios of balancing, now in `LateOwnerScenariosTest` | They ended by demanding that no log moves, and then only that no owner calls itself late. On machines that differ threefold, a slow one could have four logs, where it had three. | The limit of three is back, and the equally full machines move nothing again. The other two failed the old check by one move each, which they are now allowed: a node that has shown room earns a log back. The hot groups also need 32 senders now, and had 24 in their first rewriting. |
| `OverloadScenariosTest`, processors that have just filled | The scenario gave the nodes an earlier sign of contention. | Restored. It passes without that sign. |
| `LogScanTest` | Its log had names that one entry spelt and later ones used. With the dictionary gone, every batch spelt all names, and no list took its place. | Restored with twelve lists. It passes, and fails if a filter keeps the rank from an earlier list. |
| `RollingUpgradeIT` | It asked for the status once, just after two restarts, and then retried. | It asks only once, as before, but first waits until the logs are back, which by design takes several windows now. `magpie status` can fail during those moves, and an operator's script will see that too. |
| `CutShortJudge` | A complete window next to a missing batch may be marked on the usual seeds too. | Accepted. The documented rule demands that mark. The excuse now needs the model's own record to show it, and an unmarked window in that state is a failure. |
| `audit/late.py` | A mark on a merchant's history is excused as if every redated event of the point were that merchant's. | Left so. The old judge forbids marks that the product now makes on purpose. But the product subtracts only the merchant's own and the unnamed ones, so the judge excuses more than it needs to. |

Some tests that were new in these commits became weaker when their mechanism changed again. A node with a slow link may keep one log, where it kept none. A limit takes no log away in `PlacementTest`.
In `SenderTest` a fleet has 29 s to come within 24 ms of the beat, where it had 9 s for 23 ms, and a distant client's wait is no longer checked.

These changes are no easing:

- `RestoreScenariosTest` mutes the other readers. Without that, one of them makes the node read the record, and it gives the true answer where the test expects "cannot tell".
- The simulation's plans have standbys that follow, as the default now has. Random plans still draw each kind. The scenarios of failover, stutters, slow computing and partial results also pass with the old default.
- A simulated source sends form 6 in two tries of three, and keeps long names in rows, so floods weigh what they did. It never uses a list: only `ListedSender` does, in two classes of scenarios, and in none of the 2,000 seeds.
- `ColumnsTest` and `BatchCursorTest` went with their classes. `EntryReaderTest` has their scenarios and limits, except those about the dictionary's own slots and the listing of slow events. The limit on a flood's bytes is checked only for format 11.
- The nemesis and `PlacementTest` lost the weights with their mechanism. Hot groups now part only once they make their owner late.
- Two scenarios of late owners and one of failing recoveries got more load or more nodes, and three planted bugs got a new scenario. None checks less.
- The torture's judge of marks and `SpanUpgradeIT` are stricter.

## The risky changes

| Change | What we looked for | Outcome |
|---|---|---|
| A retired list | Events that are sent under a new number while an old try can still be saved | None. The owner logs a withdrawal under the batch's number and digest, and answers once that is durable. Only then does a node name the list, and only that field makes the three clients encode again. The withdrawal has no watermark and leaves a gap, so the window waits or is marked. |
| Lists in the log | A batch whose list a reader lacks, or two lists with one id | None. Wherever `reached` rises, the lists are stated first or lapse, also on a full disk and after lost entries. An id covers the content, so a restored cluster cannot reuse one for other names. |
| Entries of format 10, which have a new writer | An entry that 0.5.0 reads otherwise | None. Its own jar read 400 random entries with 1.85 million events alike. They had names that are prefixes of each other, 128 bytes long, or more than its dictionary holds. |
| Pinned counts | A key in two places, or a bound that is too narrow after an eviction | None. The proof holds as written. `CodedBatchesTest` had never been seen to fail; it does if a listed event of another window is counted. |
| Blind cells | An extreme that is counted blindly, a rounded float, or room that outlives its allowance | None. The sum in the proof comes to at most 0.657ε, against 0.667ε. |
| `SpareCopy` | A receipt on fewer copies than promised | None. A silent member is excused sooner than a slow one, and a witness is still asked. |
| `Rehearsal` | State that it shares with the real result | None that changes an answer. It merges copies of the parts, and reads a baseline of its own. |
| A restore with other shards | A merchant that is bounded by another column's floor | None. A summary whose columns differ gets its highest floor for all. |

No simulation had a sender with both lists and watermarks. `ListScenariosTest` now shows that a batch which is withdrawn for its list marks its window, and fails if the withdrawal leaves no gap.

### The single voter

We found no way past its check on three or more machines, but for the one transaction that a snapshot catches between the answer and the proposal.

The fault model said that it cannot ask on two machines, since the metadata must outlast a crash. But two machines give no receipt while one is away, and a voter that restarts already waits for the other.
So asking would cost only what can be read meanwhile. That is a known issue now. The term keeps the snapshot from before there was a second machine.

## The argument about senders

Each of its four pairs is sound for today's messages. But a pair shows only that a rule marks both runs or neither, and marking both is always possible: the mark means *not shown to be complete*.
A case is impossible only if a promise forbids the mark in the complete run, and no further message could part the two.

| The short window | Verdict |
|---|---|
| A small sender with watermarks surges while it is cut off. | **Impossible,** as long as senders with under 1% mark nothing. The 13% and 90% are right for their assumptions. A declared peak rate would cover only the senders that know theirs. A cap in the client drops the events or dates them later, and the window is as short. Waiting for the sender holds results for each dead one. |
| It surges behind a slow link. | **Costly.** A batch could state the backlog, as the argument itself admits. Only a surge after the last batch that arrives was written stays impossible, and that is the first case. |
| A sender without watermarks was late before, and is late again. | **Costly.** Its redated events are a logged fact. The complete windows that would be marked are those that take a backlog of over 1%, and are already too high by that much. No promise keeps those unmarked. |
| Its batch is missing, and the next number has come. | **Costly.** Timed sessions, whose numbers are times, are known by their names and can be left out. Other senders that skip numbers would be marked, as they are today if they send watermarks. It is also untrue that no bytes could part this pair: the previous number would. |
| Such a sender turns late, and none of its late events has come. | **Impossible,** since a healthy cluster marks nothing. The table lacked this pair, which is the one that the term needs. |

The three costly cases were known issues, and are [fixed now](../decisions/windows/late-senders-and-backlogs.md). The two without watermarks have tests that are expected to fail: one window lacks a quarter of its events, and others have 27 of 97 and 29 of 110 redated, all unmarked.
The slow link has none, since it needs the new field first.

## What was only skimmed, or not read

Skimmed: the changes to the closing rule, to the storage's buffers and recent entries, and to scans and replays; the model's new parser; and the Python and Node clients' sending loops, encoders and courier.

Not read: the Java codec of form 6, `summary.view`, the new placement and takeover, the port's intervals and gate, the audit's new drills, and most new test classes.
