# The journal

The journal keeps why Magpie is as it is: each problem, the options with their numbers, the choice, and the wrong guesses.
An entry tells of the code of its day, and its third line says whether it still holds. [The documents](../docs) tell of today's code.

These twenty decisions explain today's design.

| Question | Decision |
|---|---|
| How are merchants counted in bounded memory? | [Space-Saving, with small floor cells that absorb floods.](decisions/summaries/counter-table.md) |
| Which summary bounds a percentile on any data? | [GK and a histogram, intersected.](decisions/summaries/latency-summary.md) |
| Which merge tree does each summary get? | [A wide tree for counts, and a chain for latencies.](decisions/summaries/shape-policy.md) |
| Which shard does an event go to, and which shards share a log? | [The merchant and the source pick the shard, and 16 shards form a group.](decisions/ingest/key-and-groups.md) |
| How is a retry recognised? | [From the log, by the batch's name and digest. Forgetting leaves a bound behind.](decisions/ingest/retries.md) |
| What happens under overload? | [Batches wait in their sockets for credit, oldest window first.](decisions/ingest/flow-control.md) |
| How are events stored? | [In columns, with a dictionary of merchants for each run of entries.](decisions/ingest/dictionary.md) |
| Where does a late event go? | [Into the oldest open window, and its receipt says so.](decisions/windows/late-events.md) |
| When does a window close? | [When its senders are done, and later if Magpie has held them up.](decisions/windows/closing-rule.md) |
| When is a window `cut_short`? | [When recorded facts do not show it to be complete.](decisions/windows/cut-short-from-facts.md) |
| Which OpenTelemetry span is an event? | [Each server span that names a merchant, judged alone.](decisions/spans/each-span-alone.md) |
| What if a storage node returns with an old disk? | [Its "no" counts only for ledgers that were made since it started.](decisions/storage/old-disk-storage.md) |
| How many copies does an entry get? | [Four, with receipts at three, where there are machines enough.](decisions/storage/four-copies.md) |
| What if a voter returns with an old disk? | [An election needs one more vote while a voter is unproven.](decisions/voters/old-disk-voters.md) |
| Which losses does no protocol avoid? | [A few, which are terms of the guarantees.](decisions/storage/terms-of-the-guarantees.md) |
| What happens when a machine dies? | [A standby fences its log and replays it, without any master.](decisions/failover/one-detector.md) |
| What may move the cluster's time? | [A slow slew, or a leap that all clocks agree on. It never goes back.](decisions/time/time.md) |
| How is an hour or a day answered? | [From stored summaries of windows, and aligned blocks of them.](decisions/history/rollup.md) |
| How does a range learn that it lacks events? | [Each window records its redated events by their own window.](decisions/history/late-events.md) |
| Which releases run side by side? | [Each with the one before it, until the upgrade is finalized.](decisions/operations/one-release-back.md) |

[The index](index.md) lists every entry.

| Folder | Holds |
|---|---|
| `decisions/AREA` | the decisions that are in force, wholly or in part |
| `superseded` | those that a later one has replaced |
| `measurements` | runs and profiles, beginning with [version 0.1](measurements/version-0-1.md) |
| `reviews` | what outside checks and reviews of tests found |
| `bugs/open` | the bugs behind [the known issues](../docs/guide/known-issues.md) |
| `bugs/terms` | former bugs whose remainder is a stated limit |
| `bugs/RELEASE/AREA` | fixed bugs, each with its cause, its fix and its test |
