# The outside check of release 0.6.0

Status: a review. No run lost or doubled a saved event, or broke a bound. One wrong report was found and fixed, one load that 0.5.0 took is now refused, and a day's breakdown just misses its goal.

A model that wrote none of the product ran these checks. The machine's 32 cores were shared, at a load average of 10 to 500. Each check ran once unless it says otherwise, and times say little.

## What was found

**1. A month's report lacked its last hour, if windows last an hour.** `report --month` and `slo show --month` left it out once it was 25 hours old, and still said `complete` and `met`. The API was right.
The commands took a last window that starts on the hour to mean "up to that hour". Fixed in 09602f22, and confirmed on the same data.

**2. One large source over 4,000 regions now gets 429.** It sent 1.8 million events in a window of one minute to a single node with a heap of 2 GB, and got `memory_full` in both runs (cb15eb53 and fabd75e0; only the second logged the reason). 0.5.0 took the same load.
Spread over 38 sources, all of it is taken. Nothing that had a receipt was lost. This was not traced, and is open.

**3. Counts of processes that share a spool do not add up.** A batch that two of them send is `saved` in both, which made the sum up to 6% too high. On a full or read-only disk, 30% of one source's events were `unknown`, though none of them was lost. The guide now says that counts are each process's own.

**4. `/metrics` withdraws the answer at once while a node cannot confirm the time.** The guide named only a delay of 30 s, and now names both. By reading, this explains the [earlier break of P52](outside-check-of-snapshots-and-views.md#the-runs), whose nodes could not reach the voters. It did not recur, and the judge is unchanged.

## Drills

Each records what clients send and get back while nodes fail, and holds that against the [promises](../../audit/promises.md).

| Drill | Commit | Events | Verdict |
|---|---|--:|---|
| `labels`: TLS, spans, 8 faults | cb15eb53 | 475,677 | Kept. 36 of 66 terms began from a snapshot. |
| `labels-at-speed`: 10 faults at 300,000 events a second | cb15eb53 | 60,488,786 | Kept. All 25 results were complete and unmarked. Objectives were `met` 23 times and `missed` 88 times, all rightly. |
| `rolling-upgrade`: from 0.5.0, back, forward, finalized, with both releases' clients | 4aa6f9c2; c8476a23 | 1,935,316; 1,555,413 | Kept both times. |
| `labels-in-an-upgrade`: TLS, faults while half upgraded | 4aa6f9c2 | 610,366 | **P165 broken.** At a load near 400, two requests to add a view got 503, which the drill does not retry. All else was kept. |
| The same, with the same seed, at a load near 100 | bd3ac739 | 457,486 | Kept. |
| `spools`: TLS, three languages, applications killed, paused and closed | 4aa6f9c2; fabd75e0 | 206,169; 191,513 | Kept both times, over 168 lives of applications. |
| `spools-on-bad-disks`: full, read-only, and with damaged files | 4aa6f9c2; fabd75e0 | 236,534; 243,111 | Kept both times, over 300 lives. Only damaged files lost events, and none counted twice. |
| `spools`, with a Node client that was made to forget its files' names | fabd75e0 | 235,894 | Broken, as it must be: 1,017 events counted twice. |
| `labels` again | c8476a23 | 376,637 | Kept. 44 of 77 terms began from a snapshot. |
| `torture`, seed 64: TLS, 4 nodes on four cores, 12 faults at 50,000 events a second | cdc698b7 | 14,184,174 | All eight of its own promises pass. |

The product's code is the same in c8476a23 and cdc698b7, the commit at which it was frozen for the release.

The drills of [spools](../../audit/spools.py) are new. A third of their applications' events come late, so they also judge `late_events`, `dated=event`, views and objectives with many late events. They kill at random moments, and not at each step in turn.

At 4aa6f9c2 the clients for Python and Node each spooled 2,000,000 events, ten times their buffer, with no cluster running. That took 16 MB of disk each, and 79 and 183 MB of memory. They were killed, and so were their successors, 13 and 8 times. The replay had every event once, with its label and amount.

## As a new user

These ran from the guide, at 4aa6f9c2. The dashboard was also tried at cb15eb53.

- **A monthly report.** One node with windows of an hour had its clock moved through 33 days, with 1,980,000 events and 10,000 listed merchants. With the fix (a6f26568), every day of five merchants and of all traffic equals an exact count. All 31,000 rows of the top 1,000 hold the truth. A report takes about a second.
- **A day's breakdown from a view,** for which the goal is 0.2 s. One node on four cores held 8,640 windows with 4,000 events each; they lasted 100 ms, to save time. In 30 requests for different ranges, with 50 to 1,024 rows, it took **0.16 to 0.34 s, and 0.21 s at the median**.
  The 30 before those, just after a start, took 0.19 to 0.53 s, and the very first 1.8 s. The load average was 24.
- **The dashboard,** in Chromium. Choosing a second key and clicking a value work, and the 100 rows of a month's split equal an exact count. Objectives show `Met` and `Unproven`, the latter with its reason. The page raised no error.
- **The export.** Two exporters wrote to one folder and two to one bucket of SeaweedFS, and were killed 105 times. Two nodes were killed and the store was paused twice. In DuckDB, both archives equal the replay of 1,950,000 events in twelve columns.
- **A backup to that bucket** was killed 25 times, and its restore 4 times. The restored results have the same bytes. Rollups, breakdowns and the objective differ only in `late_events_exact`, as documented after a gap.

## The release

- [An hour's soak](../measurements/an-hours-soak.md) has its own entry.
- At fabd75e0, `./magpie demo` ran from a fresh clone, checked its answers, and left no process behind. The release archive ran the README's example, an export and a backup outside the checkout.
- `scripts/test` from a fresh clone on two cores **failed at fabd75e0**, in three cases of `StandbyTest` and in `overdueWindowsThatFillTheMemoryAreSealedSoThatSendersGoOn`. At c8476a23 it passed in 11 minutes, on cores that were partly shared; the script says six.
  The first three pinned a standby's old times, and were changed. The fourth was not mended: it fails with some seeds, and later changes shifted its draws.

## The reproductions of old bugs

They ran at cb15eb53, and some repeats at fabd75e0. None of the ten for 0.5.0 shows its bug. `user-small` ran as a copy that names an endpoint, since a backup to S3 is now real.
Of the 70 for 0.4.0, 51 did not show their bug at the first try. These are the others:

| Scripts | Verdict |
|---|---|
| `otlp-fan-out-drops-requests`, `otlp-unlisted-pairs-double`, `otlp-regrouped-retry-doubles` | Shown, and unfit: [each span is now judged alone](../decisions/spans/each-span-alone.md), so two nested spans that name a merchant count twice. None was dropped, or counted more often. |
| `spec-caller-sets-sampled` | Unfit, since windows now wait 6 s for exporters. A copy that waits shows it, and it is [a stated term](../bugs/terms/caller-sets-sampled.md). |
| `spec-chart-no-pause`, `spec-chart-rolls-past-dead-pod` | Shown, and unfit: [both](../bugs/0.5/operations/chart-no-pause.md) [fixes](../bugs/0.5/operations/chart-rolls-past-dead-pod.md) are in the preStop hook, which they do not run. |
| `ops-second-migrate-drops-data` | Unfit, since `migrate` is gone. |
| `ops-backup-drops-kept-summaries`, `lead-restore-drops-shared-hour`, `lead-backup-skips-returned`, `lead-restore-reports-other`, `lead-restore-piece-too-large` | Unfit, since `ClockedNode` has moved to `lib/experiments`. Copies with that class path do not show their bugs. The last also needs 38 sources, for the second find above. |
| `client-bad-region-shortens-windows` | **Shown once in two runs.** At a load near 400, three whole windows were marked. At 65, none was. |
| `otlp-long-requests-overload` | **Shown in two of three runs.** Exporters gave up 28% of their spans at a load near 400, 4% near 100, and none near 30. The nodes needed one core. In the second run they recovered, which they did not with the old bug. |
| `lead-give-up-takes-old-node`, `ops-upgrade-wait-ends-early`, `ops-upgrade-doubles-spans` | Not shown, once they were given a build of 0.3.0. |
| `record-killed-node-unmarked-window` | Not shown at the second try. In the first, the script fell behind its own schedule. |
| `answer-query-hides-cut-short` | **Undecided** in three runs, one of them with three copies. It needs a partial result after two of four nodes are killed, and got none. The reason was not traced. |

## Not checked

- `audit/run.py`, `edges.py` and the other drills, and so nodes' bad disks, wrong clocks and partitions, outside the old bugs' scripts.
- Power loss under a spool, a spooled batch that is a day old, forked workers with a spool, and a spool during an upgrade.
- A month of 10 s windows, any S3 server but SeaweedFS, and `dashboard-false-figures`, which has no script.
- The soak, the export and `labels-at-speed` ran before the last changes to standbys, replays and the handling of regions.
