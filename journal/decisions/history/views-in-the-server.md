# Views in the server: asked for after the result, and never logged

Status: in force, but for the one fold, its patience and its budget, which [two lanes](views-without-gaps.md) have replaced. The publisher's question names the views, an owner's recorder is only a cache, and nothing happens before the first label.

## The problem

[The view](../summaries/views.md) is a summary with a proof. The server had to record it, fold it, keep it for 400 days and back it up, without making a result or a takeover later, and at next to no cost for a cluster that has no labels.

## Which views a window has

| Option | Cost | If an owner learns of a view late |
|---|---|---|
| Each group logs its views before each window, as it does its lists. This was the plan | A new kind of entry. 10,000 listed merchants are about 200 KB, so 3 MB a window with 16 groups, and 50 MB with 256 | The window has a gap for good |
| Log them only at a change, and in checkpoints | A reader of one window must look further back | Likewise |
| **The publisher's question names the views** | None in the groups' logs | It replays the window |

The first two were not built, and their bytes are arithmetic. The point of logging was that every replay gives the same part. That still holds, since a part is a function of the log and of the definition, which the question names by its digest.
What a window *has* is decided once, by the entry that the publisher stores.

The publisher reads the definitions with a vote before it folds a window. So a view that was confirmed before a result has that window. The first version used the cached record, which a publisher that is cut off from the voters could trust for too long.

Since any part can be made again from the log, an owner may drop its recorder at any time. That one rule covers all of these:

- A standby, a snapshot and a takeover record no views. The new owner replays the window when it is asked, after the result.
- A group that is short of memory drops its recorders before it refuses an event.
- A flood of values, such as a request id, drops the recorder too. Its slow counting then runs on the threads for queries, which give way to results, and not on the thread that sends receipts.

## Nothing before the first label

Folding always would have been the least code, at a round of messages and an entry for each window. But every cluster would pay for three more logs. Two ways to begin on demand fail:

- **The owner that first sees a label writes a record at the voters.** It may die after the seal and before the write, and then a labelled window passes as empty.
- **Call all windows before the first stored one unknown.** Then the first day's breakdowns are all partial.

So a part has one bit for "labelled", and the entry of each result says from which window on views exist. No earlier result counts a label, and the built-in view is complete there without a stored byte.
A cluster without labels pays for that bit, an empty recorder for each window, and the publisher's look at a cached record once a second.

## Folding

The publisher asks only the groups that the result has, in the result's own tree, and asks nobody for a window without events. Each round asks for what the earlier ones lacked. A group that has owed a part for a minute is asked once for each window, so it cannot make the backlog grow.
Windows are folded in order, one at a time, so their log has a fixed index for each, and a new publisher needs only the log's end.

## Rolling up

The plan made `Archive`, `PeriodFold` and `HistoryWriter` take the kind of summary. But most of their code handles lost entries, revisions and stand-ins for gaps, and a view needs none of that: it lists what it has. So `ViewArchive` shares the grid of blocks and periods,
the writers of logs and chunks, and the rule of what is kept, and has its own short walk. An hour waits for its windows, and windows are trimmed only once their hour is stored. Unlike the main history, a stored hour is not read back or revised.

**The work took about 1,500 lines of the server, where 700 were the aim.** A generic archive might have saved 150 of them; that is a guess.

## Backups

The plan had one more kind of piece, which the planner, the manifest and the checks would all have had to learn. Instead `/v1/summary` gives a range's views inside the bytes of its summary, and only if it has any. The backup's code just carries them through its folds.
That route answers 503 while a window's views are not stored, since a backup never fetches a window twice. So while full disks keep views from being stored, a backup fails for those windows, and says so.

A removed definition is not kept. Its stored summaries stay, and the same definition finds them again.

## Measurements

Four nodes of one core each took 3 million events a second from 1,500 sources, with `magpie load` and `--labels 2000`. The phases ran in turn on one cluster, with four windows measured in each, so the phases without labels still folded empty views.
CPU is the nodes' own, from `/proc`. Other work ran on the machine's other cores.

| Phase | All threads, ns an event | Without the compiler | The groups' threads | Result, s after the window's end | Breakdown, s after the result |
|---|--:|--:|--:|---|--:|
| Labels, still warming up | 539 | 399 | 130 | 0.39, 0.39, 0.39, 0.47 | 0.44 |
| None | 362 | 314 | 85 | 0.25, 0.24, 0.26, 0.27 | 0.09 |
| Labels | 361 | 327 | 104 | 0.29, 0.25, 0.31, 0.37 | 0.24 |
| None | 307 | 283 | 77 | 0.20, 0.22, 0.23, 0.25 | 0.07 |

Against the mean of its neighbours, the third phase cost 23 ns more in the groups' threads and 28 ns more in all, where 25 were the aim. **Its results came 65 ms or a quarter later, where a tenth was the aim.**
The cause was not found. No view is folded before the result, and recording the last flush should take about 2 ms, so the senders' slower encoding and the larger lists before the seal are suspects. These are two samples of four windows, on a cluster that was still getting faster.

With 50 endpoints, a window's built-in view took 22 KB, beside 208 KB for its summary. A day of windows and blocks is then about 220 MB for each copy. A part's bytes were measured only [in the library](../summaries/views.md#sizes-and-the-fold).

No real day was run. On three nodes with windows of 100 ms, ranges of about 900 to 1,000 windows, which take a few dozen blocks as a day does, were answered in 13 to 24 ms, with the events of the rollup.
A backup of that cluster was restored into a new one, which gave the same count and first row.

In that run the views fell 20 s behind, and caught up at 11 windows a second. An owner then dropped its recorders two windows after their result, so one delay turned every later window into a replay. It now keeps them for ten seconds. That run was not repeated.

## Tests

A third of the simulation's seeds send labels from some moment on, and half of those define a view and an objective. `ViewJudge` compares every row with the saved events, and demands after recovery that a view lacks only what its results lack.
Four planted bugs fail at seeds 6, 15, 34 and 71. `ViewHistoryTest` covers days, new publishers and restores.

Seed 80 failed at first, and I took it for the cut-off publisher above. It was the judge, which went by true time while the cluster's time was 11 s ahead. It now goes by the windows that were published at the confirmation.

## Open

- A core counts about 400,000 events a second that each have a new label value. Beyond that all views fall behind, and lack the windows whose events expire meanwhile.
- No metric shows how far the views are behind. Only answers do.
- After a leap of the clock, each empty window still takes one append. That was not timed.
