# An independent review of the last changes of 0.4.0

Status: a review. Reading found no loss. Nine scenarios or checks demand less.

It covers f0a8f65a to 8216b33a, by reading only. The reviewer wrote none of that code, ran no test and reproduced nothing.

## The product

We found no change that loses an event, counts one twice, or fails on the data or the client of 0.3.0.

| Change | Verdict |
|---|---|
| Announced batches | A dead node's last report is never dropped. A batch without an id that is retried elsewhere still counts as lacking, which can give a false `cut_short`. An unread request is announced for at most two windows, from its first event's. |
| The closing rule | After an outage, `noteArrival` ignores events dated over `max_wait` before it. A window that began after the outage waits only while the backlog arrives. Both can redate more events, and lose none. |
| Notices of a restore | No wrong denial found. One silent member keeps a restore from ending. |
| Backups | A killed later run makes the whole folder need `--skip-damaged`, or another run. |
| The index of marks | No missed mark found. 0.3.0 lacks the checkpoint item that was deleted. |
| Suspects | No fault found. |
| Packed names | Lengths are checked, the unpacked size is bounded, and each try unpacks to the same bytes. Forms 1 to 4 parse as before. |
| Credit for a group | Its test weighs both sides by `wireBytes`, and has no packed batch. |
| The splits of `GroupOwner` and `Sessions` | The lines that did not merely move are wiring and new invariants. We did not compare the order of the moved lines. |

## The tests

No default seed was changed. These now demand less, or have an easier workload. [Their author's reasons](../bugs/open/scenarios-depend-on-their-seed.md) are plausible, but we did not repeat the failures.

| Scenario | What it no longer checks |
|---|---|
| `LateSender` | A late result after the first 8 s. It demands one within them, which the pause alone may cause. |
| `Watermark`, full memory | That the backlog is saved in 2.5 s. It may take two more windows. |
| `QuietSenders`, the next owner | A sender that tries the stopped node, and never says that it is done. |
| `HeldUpSenders`, hanging disks | A sender that stays away for over a second after receipts resume. |
| `HeldUpSenders`, no owner | The last 50 ms of 8,000, which is the clocks' error. |
| `BusyProcessors` | Promptness right after 90 s. With 30 of 50 in place of 6 of 10, the first 20 may all be late. |
| `Crowd` | Partners that only forward batches. |
| `Backlog` | A sender that stays irregular after it has caught up. |
| `RangeReaders` | That a rollup from before the first window repeats, once a restore has begun. That holds even after it is done. |

`LogsIT` is unchanged, but the libraries' errors during a stop are now warnings, so it cannot see them.
`UpgradeIT` now waits for the releases, and demands three nodes. `PlantedBugsTest`, `FailoverRulesTest`, `BatchFuzzer` and the shared fixtures are as strict as before. The quick run leaves out more tests, and the full run does not.
