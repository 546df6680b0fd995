# The bugs of versions 0.3 and 0.4

Status: a list. The bugs of 0.3 and 0.4, and which of them were open when 0.5.0 was released.

Most were found by checks from outside of the commits d1b29dd and 8b2b0f91. Each file tells how a bug showed, what caused it, how it was fixed, what that cost, and which test shows it.
Its section "Review", if it has one, tells what someone who did not write the fix did to break it. [Earlier bugs](before-0.3.md) share one file.
What is still broken is listed in [the README](../../README.md#known-issues) if it can lose data or give a wrong answer, and otherwise in [the known issues](../../docs/guide/known-issues.md).

## Open

- [Beside a silent node, whole windows wait and are marked for batches of later ones](0.6/windows/later-batch-marks-whole-windows.md)
- [A sender that was refused, and then ends properly, marks a minute of whole windows](0.6/windows/refused-leaver-marks-minute.md)
- [A Python client that closes in trouble omits its last watermark](0.6/clients/troubled-close-omits-watermark.md)
- [R's `1.5e+07` is refused in CSV](open/csv-round-number-refused.md)
- [On a wrong clock, Python and Node misdate events while every answer is slow in one direction](terms/one-sided-delay-misdates.md)
- [Without a quorum of voters, one event with an unknown region holds up its whole client](open/unknown-region-holds-up-client.md)
- [Sparse senders without watermarks mark whole windows after a fault](terms/sparse-senders-mark-takeover.md)
- [One caller's `tracestate` took `certain` from the whole cluster](terms/caller-sets-sampled.md)
- [A window closed unmarked while a node held the first batches of new senders](terms/new-senders-held-unseen.md)
- [Two of three wrong answers on crowded processors are not traced](0.6/clients/untraced-wrong-answers.md)
- [New spans and batches are refused if they look like forgotten retries](terms/late-new-data-refused.md)
- [Healthy groups give up on senders that another group or a long split holds up](open/long-split-redates.md)
- [After a suspension of all machines the time is behind for five minutes](open/all-machines-suspended.md)
- [A step of one voter's clock just before another is lost stops the metadata](open/clock-step-beside-crash.md)
- [While a voter is down, a fast clock source moves the cluster's time](open/fast-clock-with-a-voter-down.md)
- [After an outage of days, results take minutes to catch up](open/long-outage-slow-catch-up.md)
- [A voter that is lost just after a pause of the others stops the metadata](open/loss-before-election.md)
- [Without a quorum of voters, a range that includes a lost window gets 503](open/lost-range-needs-quorum.md)
- [A pause of one voter just as another is lost needs an operator](open/pause-beside-lost-voter.md)
- [When folds become slow on every node, the logs go round once](open/slow-folds-go-round-once.md)

## Partly fixed

- [A connection's rejected span drops its later requests, or replaces its only one](0.6/spans/connection-between-requests.md)
- [A small node's limits add up to more than its heap](open/small-limits-exceed-heap.md)
- [A zone that lost packets before it died stopped logs](open/failing-zone-stops-logs.md)
- [Nested spans in separate exports can count for the resource's merchant](0.6/spans/split-spans-wrong-merchant.md)
- [A node whose group thread hangs goes on taking batches, and answers none](open/hung-thread-holds-batches.md)
- [Some whole windows are still marked around a fault](terms/whole-windows-still-marked.md)
- [Before an upgrade was finalized, one restart marked a minute of whole windows](0.6/windows/unfinalized-marks-minute.md)
- [A window closed unmarked while a new sender's batch was in a silent link](terms/silent-link-hides-new-senders.md)
- [Python and Node date events too early after some suspends](terms/stopped-clock-dates-events-early.md)
- [A node with a small heap refuses ranges that others answer](open/small-node-refuses-heavy-range.md)
- [A stranded worker with a shared name was excused after a spike, or during an upgrade](0.6/windows/shared-name-excused.md)
- [Some scenarios pass only with their own random numbers](open/scenarios-depend-on-their-seed.md)
- [New ports for all voters could not be rolled out](open/port-change-strands-voter.md)
- [One old disk beside a voter that was long away can need an operator](open/old-disk-looks-like-drill.md)
- [Spans were doubtful without need, and some retries counted again](0.6/spans/needless-doubts.md)
- [When answers to senders were lost, a window was published empty and unmarked](0.6/windows/lost-answers-unmarked-window.md)
- [A few heavy sources of spans could lock out the light ones](open/heavy-exporters-lock-out-light-ones.md)
- [With nearly half of its memory full, a group refused a backlog and made no room](open/full-memory-stalls-backlog.md)
- [`--since now` skips oddly dated records that come while the bridge starts](terms/bridge-since-now-gap.md)
- [A new cluster kept three copies until enough of its machines had joined](open/absent-founder-three-copies.md)
- [A failed write beside a lost voter needed an operator](open/failed-write-beside-lost-voter.md)
- [Voters that start with fast clocks publish windows of the future](terms/fast-clocks-at-a-start.md)
- [Idle logs stop while half of the storage and the voters' quorum are away](open/half-away-stops-idle-logs.md)
- [An inner span's latency and status stood for its request](0.6/spans/inner-span-stands.md)
- [A batch can get 400 although another try of it is saved](0.6/ingest/retired-region-refuses-saved-batch.md)
- [One token's holder could stop or displace another's](open/token-displaces-others.md)
- [Two bad disks can lose metadata, even among five voters](terms/two-bad-voter-disks.md)
- [A first voter with an old disk served alone beside the grown cluster](0.6/voters/first-voter-serves-past.md)
- [A restore silently had no summaries for the hour in which the new cluster began](terms/restore-drops-shared-hour.md)
- [With two copies of three, a resumed writer lost entries beside a link that had been cut](terms/resumed-writer-beside-cut-link.md)
- [After a crash of all, a log waits for a member that stays away](open/log-waits-for-absent-member.md)
- [A log waits for two machines that hold nothing of it](open/log-waits-for-non-members.md)
- [Seals and results could use up the reserve](open/reserve-used-up.md)
- [Retired founders that all return from backups revive the past](terms/restored-founders-revive-past.md)
- [A writer that was resumed from a snapshot wrote over its own entries](terms/resumed-writer.md)
- [A bookie that was put back with its memory denied entries that it had taken](terms/reverted-bookie.md)
- [A machine that is resumed from a snapshot stays trusted](terms/reverted-machine-stays-proven.md)
- [A node that stood still again and again held a window for as long as that went on](open/stutter-holds-window.md)
- [The time went back after the voters were suspended](open/time-leaps-back.md)
- [Two disks that go back together lose events without a sign](terms/two-bad-disks.md)
- [Erased founders that the cluster does not reach found another](open/unreached-founders-refound.md)

## Stated behaviour

These were not fixed. [The promises were changed](../decisions/windows/closing-rule.md), since they contradicted each other.

- [After a clean stop, a sender could hold a window for ten seconds](0.4/windows/stop-lets-sender-hold-window.md)
- [An outage of the results log puts a partial result off](0.4/results/outage-puts-partial-result-off.md)
- [A new publisher begins the wait for silent groups again](0.4/results/new-publisher-waits-again.md)

## Fixed

- [With a refused region, Python and Node sent batches as fast as they were answered](0.5/clients/refusal-hastens-next-batch.md)
- [A voter whose quorum port is blocked keeps winning elections](0.5/voters/unreachable-leader-wins-again.md)
- [The end of a `with Pool()` block lost its workers' last events, in silence](0.5/clients/pool-kills-workers-with-events.md)
- [On Python 3.12.1 a client sent nothing if its first event followed the main thread's end](0.5/clients/python-no-thread-at-shutdown.md)
- [`load --csv` misdated events if it had more sources than open files](0.5/clients/load-runs-out-of-files.md)
- [The Node client closed for good although its process went on](0.5/clients/node-closes-at-before-exit.md)
- [The Python client closed before other exit handlers had recorded](0.5/clients/python-closes-before-exit-handlers.md)
- [A drill's voter took a real seat from an address that old files still listed](0.5/voters/drill-takes-seat-by-old-file.md)
- [An earlier cluster's note could keep a voter out for good](0.5/voters/foreign-note-strands-voter.md)
- [A leaver could go while the only other voter had its writes only in memory](0.5/failover/leaver-goes-before-handover-is-saved.md)
- [Python and Node went on dating batches by an offset that a receipt had disproved](0.5/clients/batches-cut-by-disproved-offset.md)
- [A CSV file with a column `status` loaded as all successes, without a word](0.5/operations/csv-status-ignored-in-silence.md)
- [After a fault, a lone exporter passed for several and marked whole windows](0.5/ingest/retries-pass-for-shared-name.md)
- [A job with long runs was forgotten between them](0.5/windows/long-job-unmarked.md)
- [A restore drill that leaves out storage nodes fenced the real logs again and again](0.5/voters/drill-fences-real-logs.md)
- [A connection's rejected span takes the place of its first request](0.5/spans/connection-replaces-request.md)
- [A window lacked part of a job's run, and was not marked](0.5/windows/burst-lacks-first-batches.md)
- [A fuller try saved events after its batch was withdrawn](0.5/ingest/withdrawal-not-final.md)
- [Two voters found holes in their logs after a plain restart](0.5/voters/voters-holes-when-starved.md)
- [uvicorn's graceful stop lost a Python client's last events](0.5/clients/uvicorn-stop-loses-events.md)
- [The first second of the publisher's outage counts against the groups](0.5/results/unnoticed-outage-counts-against-groups.md)
- [A window that lacks an irregular sender's burst is not marked](0.5/windows/uneven-bursts-unmarked.md)
- [A sender with many late events kept its first count for ever](0.5/windows/stragglers-freeze-usual-count.md)
- [Windows lacked a stranded worker unmarked, if another had its source name](0.5/windows/shared-name-unmarked.md)
- [While one node is down, the loss of another leaves windows half empty and unmarked](0.5/windows/second-fault-spares-sparse-senders.md)
- [A disk refused events although it had more than its reserve](0.5/storage/room-above-the-reserve-refused.md)
- [One retried export holds a later window for three seconds](0.5/spans/retried-export-holds-later-window.md)
- [A node that was refused had already changed its folder](0.5/voters/refused-node-changes-folder.md)
- [A tiny sender with one watermark in each window marked windows when it ended](0.5/windows/rare-watermarks-pass-for-surge.md)
- [A limit from quiet windows sticks while all busy ones are cut short](0.5/results/quiet-start-limit-sticks.md)
- [A quiet region's incident became its baseline at once](0.5/results/quiet-region-learns-incident.md)
- [While a node is down, one punctual periodic job marks every window](0.5/windows/punctual-job-marks-windows.md)
- [The window in which a paused node returns lacks what its client dropped, and is not marked](0.5/windows/paused-node-overflow-unmarked.md)
- [One burst of a quiet sender marked a healthy cluster's windows for minutes](0.5/windows/old-burst-marks-windows.md)
- [A fourth member that objected to the metadata was taken for absent](0.5/storage/objecting-fourth-skipped.md)
- [A port that was missed once hid why the voters wait](0.5/voters/missed-port-hides-lacking-writes.md)
- [One late span can mark a whole window of a healthy cluster](0.5/spans/late-span-marks-healthy-window.md)
- [A summary of over 3 MiB was not stored](0.5/history/large-summary-not-stored.md)
- [Exporters that shared a name and lagged by over 3 s passed for one](0.5/spans/lagging-exporters-unmarked.md)
- [A killed `secrets` or `token` kept the next one out](0.5/operations/killed-command-leaves-lock.md)
- [The history lacked windows if one lost set came back while another was lost](0.5/history/history-drops-returned-set.md)
- [A late heir gives up the 11 s, though it could keep them](0.5/windows/heir-gives-the-deadline-up.md)
- [The launcher's heap ignored a container's limit](0.5/ingest/heap-ignores-container.md)
- [A session's batches before its first watermark marked whole windows](0.5/windows/first-batches-mark-windows.md)
- [The doubt fell on a request's own span, and the inner one was certain](0.5/spans/doubt-on-wrong-span.md)
- [After one burst of fast requests, ordinary traffic was listed as slow](0.5/results/burst-leaves-region-slow.md)
- [The bridge looked for further nodes only when it started](0.5/clients/bridge-seeks-nodes-once.md)
- [The bridge counted records again once its offsets were gone](0.5/clients/bridge-lost-offsets-count-again.md)
- [After a second outage, windows that got their whole backlog were marked](0.5/windows/backlog-passes-for-usual-count.md)
- [`MagpiePartialResults` missed results from before a node's first scrape](0.5/results/alert-misses-early-partial-result.md)
- [A voter that was down does not learn that another has moved](0.5/voters/absent-voter-misses-move.md)
- [No critical alert fires for a dead cluster beside a live one](0.5/results/alert-misses-dead-cluster.md)
- [`MagpieSequencesReused` misses a token's first refusals](0.5/results/alert-misses-first-refusals.md)
- [`MagpieSendersLockedOut` never fires for `memory_full`](0.5/results/alert-misses-memory-full.md)
- [Several floods leave no room for a lighter sender's large request to arrive](0.5/windows/arriving-floods-refuse-light-sender.md)
- [A lasting backlog passed for a sender's usual lag](0.5/windows/backlog-passes-for-lag.md)
- [A regrouped retry of a backlog counted again in a long trace](0.5/spans/backlog-retry-doubles-spans.md)
- [A backup took a proxy's 404 for a cluster without summaries](0.5/history/backup-takes-404-for-old-cluster.md)
- [A rebalance during an outage made the bridge run out of memory](0.5/clients/bridge-rebalance-fills-heap.md)
- [One paused node stalled the bridge for ten seconds](0.5/clients/bridge-waits-out-paused-node.md)
- [Three changes could be false or missing](0.5/results/changes-false-or-missing.md)
- [Before Kubernetes 1.34, the chart's pods roll without a pause](0.5/operations/chart-no-pause.md)
- [A rolling restart in Kubernetes stops a second pod while one is dead](0.5/operations/chart-rolls-past-dead-pod.md)
- [A configured limit for "slow" came late, or was rounded](0.5/results/configured-limit-late-or-rounded.md)
- [Segments that began while a zone was away stayed out of it](0.5/storage/copies-stay-in-two-zones.md)
- [A line break in an ignored first column got a CSV file refused](0.5/operations/csv-first-column-refused.md)
- [Some numbers in a CSV file were misread without a warning](0.5/operations/csv-numbers-misread.md)
- [A node that lost its network within one window left it short and unmarked](0.5/windows/cut-inside-window-unmarked.md)
- [Three voters wait for a cut link after the third has restarted](0.5/voters/cut-link-after-restart.md)
- [The dashboard denied findings that it had not read](0.5/results/dashboard-denies-old-findings.md)
- [The dashboard gave findings false figures and times](0.5/results/dashboard-false-figures.md)
- [After a node's pause, the dashboard could call every result delayed](0.5/results/dashboard-forgets-time.md)
- [The dashboard marked punctual windows as delayed](0.5/results/dashboard-marks-punctual-windows.md)
- [Short-lived workers use up their source's sessions](0.5/ingest/departed-workers-lock-out-source.md)
- [The documents disagreed, and a runbook could not be followed](0.5/operations/documents-disagreed.md)
- [With one of five machines down, the drain of another stalled](0.5/storage/drain-to-four-stalls.md)
- [An error repeated a token that was given in the wrong place](0.5/security/error-prints-token.md)
- [After an outage, windows closed while exporters' backlogs were still arriving](0.5/spans/exporters-backlog-redated.md)
- [On Jetty, the filter missed an asynchronous request whose caller had left before a large answer](0.5/ingest/filter-misses-abandoned-answer.md)
- [An upgrade was finalized beside a member that had just died](0.5/operations/finalize-beside-dead-member.md)
- [An earlier cluster's note can still keep a voter out](0.5/voters/foreign-note-still-unseats.md)
- [Senders that hang up together can stop a small node](0.5/ingest/hang-ups-stop-small-node.md)
- [An heir that has just had a long stall seals after the deadline](0.4/failover/heir-waits-out-own-stall.md)
- [A node whose disk hung counted as whole](0.5/storage/hung-disk-looks-whole.md)
- [On four machines in three zones, hung disks in the large zone stopped every log](0.5/storage/hung-large-zone-stops-logs.md)
- [A leader whose disk hangs shuts out a returning voter](0.5/voters/hung-leader-shuts-out-follower.md)
- [A Java client that closed just after a refusal marked whole windows](0.5/clients/java-close-marks-windows.md)
- [A range called windows expired that were kept](0.5/history/kept-windows-called-expired.md)
- [A `secrets` that was killed never made its other tokens](0.5/security/killed-secrets-lacks-tokens.md)
- [Without a quorum of voters, a result of over 3 MiB stops the stream](0.5/results/large-result-needs-quorum.md)
- [A drained fourth member was struck off before the other three were whole](0.5/failover/leaver-struck-off-early.md)
- [A process that served no requests was listed among the sources that are behind](0.5/spans/links-make-source-live.md)
- [`load --csv` misdated the first events of a large unsorted file](0.5/clients/load-unsorted-misdates.md)
- [With a grace of over 7 s, one node's fault makes a result late](0.4/windows/long-grace-misses-deadline.md)
- [After a stop of over six hours, a region that stayed away was not listed as silent](0.5/results/long-stop-forgets-silent-region.md)
- [A whole window can be marked after a fault is over](0.5/windows/marks-outlast-fault.md)
- [An interrupted `migrate` waited for ever, since the others had left](0.5/operations/migrate-rerun-hangs.md)
- [A missed timeline let wrong clocks move the time at once](0.5/time/missed-timeline-trusts-clocks.md)
- [A window lacked a third of a sender's numbered batches, and was not marked](0.5/windows/missing-batches-unmarked.md)
- [While one node ran 0.4.0, a healthy cluster marked every window](0.5/windows/mixed-cluster-marks-windows.md)
- [A standby took the log from a healthy owner, and the window's wait began anew](0.5/failover/move-restarts-wait.md)
- [Node's `close`, used as a signal's listener, gave up after a millisecond](0.5/clients/node-close-takes-signal.md)
- [During an upgrade, a nested pair counted twice if its outer span went through 0.4.0](0.5/spans/old-node-outer-span-doubles.md)
- [Windows whose events a client had dropped in an outage passed for whole](0.5/windows/outage-overflow-unmarked.md)
- [A valid event is refused if a field that should be ignored exceeds the JSON parser's limits](0.5/clients/parser-limits-in-ignored-fields.md)
- [A paused storage node made its readers keep their reads](0.5/storage/paused-storage-keeps-reads.md)
- [Python's `close()` in a signal handler could stall, and drop what was pending](0.5/clients/python-close-in-handler-stalls.md)
- [A worker of `multiprocessing` lost its last events if its module used the client at import](0.5/clients/python-import-hides-worker.md)
- [Many queries at once could stop a small node](0.5/history/queries-stop-small-node.md)
- [A query blamed shards for windows that expired while it ran](0.5/history/query-blames-shards-for-expiry.md)
- [While a node was down, sparse senders marked every window](0.5/windows/quiet-senders-mark-windows.md)
- [A sender that sends rarely, or was idle, owed nothing](0.5/windows/rare-sender-forgotten.md)
- [Events that were redated into a window hid what it lacked](0.5/windows/redated-events-hide-lack.md)
- [`regions open` could retire a region that had just been registered](0.5/operations/regions-open-retires-new-region.md)
- [A drill that was run twice stopped the real cluster](0.5/voters/repeated-drill-stops-cluster.md)
- [`replay` failed at a cut-off node, although a good one was named](0.5/history/replay-stays-with-cut-off-node.md)
- [A report's CSV held senders' formulas and escape codes](0.5/clients/report-holds-formulas.md)
- [A restarted node reread its store at only 64 MiB a second](0.5/storage/restart-rereads-slowly.md)
- [A restore before `upgrade --finalize` stored summaries that 0.4.0 cannot read](0.5/history/restore-ends-way-back.md)
- [With two copies of three, five ways led past the guards against a resume](0.5/storage/resume-guards-had-gaps.md)
- [An export that was refused, and retried in time, marked whole windows](0.5/spans/retried-export-marks-windows.md)
- [A retry just before a takeover does not end a session's silence](0.5/ingest/retrying-session-counts-as-silent.md)
- [`/-/safe-to-stop` overlooked a voter that had never joined](0.5/voters/safe-despite-absent-voter.md)
- [A saved batch can get 413 when it is retried in columns](0.5/ingest/saved-retry-gets-413.md)
- [A scrape with thousands of regions took a quarter of a small node's heap](0.5/results/scrape-triples-page.md)
- [A secured cluster's data and backups were open to all users of the machine](0.5/security/secured-files-open-to-all.md)
- [A slow link can stop a small node](0.5/ingest/slow-link-stops-small-node.md)
- [A slow source was no suspect in windows that were cut short](0.5/results/slow-source-no-suspect.md)
- [A publisher with a small heap never stored an hour of over 4 MiB](0.5/results/small-publisher-holds-hour.md)
- [A client calls a batch settled before its parts are saved](0.5/ingest/split-batch-settled-early.md)
- [After traffic moved into a standby region, no slow server was named](0.5/results/standby-region-hides-slow-sources.md)
- [A sender that had just surged owed only its average rate](0.5/windows/surge-owes-too-little.md)
- [A missing batch of a timed session was not noticed](0.5/ingest/timed-session-hides-hole.md)
- [A restore that was aborted at once left a log without a writer](0.5/history/aborted-restore-never-whole.md)
- [A backup could not mend files whose windows the cluster still had](0.5/history/backup-cannot-mend.md)
- [A restore did not lock its folder, and gave a wrong reason for long windows](0.5/history/restore-ignores-lock.md)
- [A backup dropped single windows that a restore could still need](0.5/history/backup-drops-needed-windows.md)
- [A restore did not compare the events of the hours that it read back](0.5/history/restore-compares-no-events.md)
- [A backup deleted summaries that its history never got](0.5/history/backup-drops-kept-summaries.md)
- [A backup sought its oldest summary by folding the last 400 days](0.5/history/backup-folds-whole-past.md)
- [A backup never got windows that were restored after its first run](0.5/history/backup-omits-restored.md)
- [A backup never asked again for a window that was lost during one run](0.5/history/backup-skips-returned.md)
- [A bridge with other `--field` options lost the records of an inherited batch](0.5/clients/bridge-field-change-loses.md)
- [With `--since now` and a silent node, the bridge skipped its first ten seconds](0.5/clients/bridge-late-ends-skip-records.md)
- [With `--since now`, an open transaction brought a partition's history into the present](0.5/clients/bridge-open-transaction-reads-history.md)
- [While the cluster was away, the bridge filled its heap and exited](0.5/clients/bridge-outage-fills-heap.md)
- [Records with many refused regions stalled the bridge](0.5/clients/bridge-refused-regions-stall.md)
- [After Kafka had lost a partition's last records, the bridge skipped as many new ones](0.5/clients/bridge-skips-after-truncation.md)
- [Two threads hung for ever in the initializers of two classes](0.5/history/class-init-deadlock.md)
- [Readers of CSV reports made a node run out of memory](0.5/operations/csv-reports-exhaust-heap.md)
- [A test took ordinary writes for a repair](0.5/testing/damage-test-takes-writes-for-repair.md)
- [A deposed publisher could mix two backups in one restore](0.5/history/deposed-publisher-mixes-restores.md)
- [Doubtful spans hid a suspect, and began changes](0.5/results/doubt-and-findings.md)
- [Two small exports occupied a node's parsers for minutes](0.5/spans/export-hangs-parsers.md)
- [The servlet filter never recorded a stream that broke](0.5/ingest/filter-misses-broken-streams.md)
- [A fourth member that had once been awaited was never awaited again](0.5/failover/fourth-member-not-awaited.md)
- [A segment stayed short for as long as one member was full](0.5/storage/full-member-never-replaced.md)
- [`give-up` accepted a node that was running](0.5/operations/give-up-takes-running-node.md)
- [After a shorter retention, the cluster never became whole again](0.5/history/history-log-never-whole.md)
- [With many regions, an hour was left out of the history for good](0.5/history/hour-never-stored.md)
- [A file was not kept for the operator if its name had been used before](0.5/storage/kept-file-name-comes-back.md)
- [A later backup run that was killed made the whole folder need `--skip-damaged`](0.5/history/killed-backup-blocks-restore.md)
- [After a kill, a window lacked a third of its events and was not marked](0.5/windows/killed-node-unmarked-window.md)
- [Reports with names full of control characters ended a small node](0.5/ingest/large-report-ends-small-node.md)
- [A window closed within its grace without a sender that was not done](0.5/windows/large-sender-not-awaited.md)
- [A voter that had waited alone gave the last clock no time](0.5/time/last-clock-not-awaited.md)
- [`--min-latency` and `--under` were rounded to whole milliseconds](0.5/results/latency-options-rounded.md)
- [A few long requests overloaded the search for spans](0.5/spans/long-requests-overload-search.md)
- [A lost restored piece hid the finer ones that remained](0.5/history/lost-restored-piece-hides-parts.md)
- [A bare `NaN` or a byte order mark cost a whole export](0.5/spans/nan-refuses-export.md)
- [`regions open` reset every token's count of regions](0.5/security/new-region-list-resets-token-limit.md)
- [A Node process never ended if a node's first address failed](0.5/clients/node-client-never-exits.md)
- [An odd outer span cost its request, and a resource overruled an inner span](0.5/spans/odd-outer-span.md)
- [Damage in an open segment was never looked for](0.5/storage/open-segments-not-scrubbed.md)
- [After a pause, a node stated the time from before it](0.5/clients/paused-node-states-past.md)
- [A fork during the Python client's first lookup hung the workers](0.5/clients/python-fork-copies-lock.md)
- [A Python client that was passed to a worker was never closed there](0.5/clients/python-passed-client-never-closed.md)
- [A Python worker closed its client while its threads still recorded](0.5/clients/python-worker-closes-early.md)
- [A query called restored windows `before_first`](0.5/history/query-calls-restored-before-first.md)
- [A query called a window whole that an outage had cut short](0.5/history/query-hides-cut-short.md)
- [After a longer retention, ranges over deleted restored history got 503](0.5/history/raised-retention-breaks-restored-ranges.md)
- [Many refused regions made a client drop its good events](0.5/clients/refused-regions-starve-client.md)
- [A retry of nested spans counted twice](0.5/spans/regrouped-nested-retry.md)
- [A backup with large summaries, or many runs, could not be restored](0.5/history/restore-piece-too-large.md)
- [A restore reported another restore's end as its own](0.5/history/restore-reports-other.md)
- [A resumed writer that rolled over cut entries off, even with four copies](0.5/storage/resumed-writer-rolls-over.md)
- [A rise of all traffic from a quiet spell listed merchants as surged](0.5/results/rise-lists-merchants.md)
- [Python's SDK dropped every export that got 429](0.5/clients/sdk-drops-429.md)
- [A second `migrate` said "done" without copying](0.5/operations/second-migrate-drops-data.md)
- [While a node hung, windows stopped being marked after the second](0.5/windows/silent-node-marks-end.md)
- [Python and Node followed a host's clock while it was slewed](0.5/clients/slewed-clock-misdates.md)
- [One slow greeting made Python and Node misdate 20 s of events](0.5/clients/slow-greeting-misdates.md)
- [A slow read was called a loss](0.5/storage/slow-read-called-loss.md)
- [A small backlog was charged as 73 MB, and closed its oldest window](0.5/windows/small-backlog-closes-window.md)
- [Nested spans counted twice in results that said `certain`](0.5/spans/spans-doubled-without-doubt.md)
- [Real requests were dropped as nested spans](0.5/spans/spans-dropped-by-time.md)
- [One unused sequence number marked every later window](0.5/windows/split-batch-marks-windows.md)
- [One late event cost a sender its whole backlog](0.5/windows/straggler-forfeits-backlog.md)
- [Small sources crowded out one that provably failed](0.5/results/suspect-crowded-out.md)
- [A poll from before a suspension set the time back](0.5/time/suspended-poll-sets-time-back.md)
- [A log could wait for nodes that had been called drained](0.5/failover/takeover-waits-for-drained-nodes.md)
- [Clients threw away every event after their source was tied to another token](0.5/clients/tied-token-drops-events.md)
- [A plain power cut could count as a voter's bad disk](0.5/voters/torn-write-damages-voter.md)
- [After the retention was raised, long rollups got 503](0.5/history/trimmed-history-too-slow.md)
- [A local cluster of two nodes gave receipts for one copy](0.5/voters/two-nodes-one-copy.md)
- [A second of silence ended the wait for the voters of 0.3.0](0.5/operations/upgrade-wait-ends-early.md)
- [Whole windows were marked after a takeover or a restart](0.5/windows/whole-windows-marked.md)
- [Windows lacked a third of their events unmarked, if a sender was cut off again just after its backlog](0.5/windows/flapping-sender-unmarked.md)
- [A client that was closed properly marked every window while a node was down](0.5/windows/departed-sender-marks-windows.md)
- [The start of an outage of the results log put a partial result off twice](0.5/results/unnoticed-second-counted-twice.md)
- [A window does not wait for a batch at a paused node, if later ones have overtaken it](0.5/ingest/overtaken-batches-not-awaited.md)
- [An heir closed a window before the nodes had sent it new senders' batches](0.5/windows/heir-closes-before-new-senders.md)
- [A new sender's request was forgotten when the node that held it died](0.5/ingest/dead-nodes-report-forgotten.md)
- [After a takeover, a sender that lacked a few milliseconds owed a whole window](0.5/windows/heir-overcharges-senders.md)
- [A node's clock that was a little behind made a job's pause a hole](0.5/time/skew-makes-pause-a-hole.md)
- [A window waited half a second more after its last missing batch had come](0.5/ingest/last-retry-prolongs-wait.md)
- [A rollup of 4,096 regions is refused, although 20,000 are allowed](0.5/history/wide-rollup-refused.md)
- [A node that was cut off denied restored windows](0.5/history/cut-off-node-denies-restore.md)
- [A sender that stayed live by empty batches was not awaited](0.4/windows/idle-sender-not-awaited.md)
- [After a short outage, a gap ends the wait for a backlog without watermarks](0.4/windows/young-backlog-cut-short.md)
- [On busy processors, an outage held windows for minutes after its end](0.4/results/old-outage-holds-later-windows.md)
- [Results stay late long after the backlog of an outage is in](0.5/windows/outage-allowance-outlives-backlog.md)
- [A sender that has never been on time can pass for punctual](0.4/windows/late-sender-passes-for-punctual.md)
- [An old refusal made a prompt answer look like a stall](0.4/ingest/old-refusal-counts-as-stall.md)
- [On busy processors, one sender can keep every result 3.5 s late](0.4/windows/short-pauses-keep-results-late.md)
- [The deadline of a result cuts the wait for a backlog short](0.4/windows/deadline-cuts-backlog.md)
- [One node whose large packets were lost stalled all results](0.4/voters/large-packets-stall.md)
- [After add-voters, one old disk made all five voters wait](0.4/voters/added-voters-wait-beside-old-disk.md)
- [`drain` and `give-up` let a node go that was still needed](0.4/storage/node-let-go-too-early.md)
- [The client of 0.2 can move to another cluster](0.4/clients/old-client-strays.md)
- [Running nodes of an earlier release write into a new cluster's metadata](0.4/voters/old-nodes-write-into-new-cluster.md)
- [`bench`, `/-/ready` and `cluster stop` reported success falsely](0.5/testing/checks-report-success.md)
- [A node did not start if the temporary folder was `noexec`](0.5/clients/noexec-temporary-folder.md)
- [A copy of the cluster took over the real logs in an external BookKeeper](0.4/storage/copy-writes-to-external-bookkeeper.md)
- [With an external BookKeeper, metadata that goes back loses the newest segments](0.4/voters/external-old-metadata.md)
- [The bridge read a history, missed a partition, stalled, or left TLS off](0.4/clients/bridge-first-minutes.md)
- [A broker with stale metadata made the bridge skip records](0.4/clients/bridge-stale-topic-id.md)
- [A node that starts beside a paused voter can set the cluster's time back](0.4/time/paused-voter-sets-time-back.md)
- [After a give-up, a window that had not ended was called lost](0.4/results/open-window-called-lost.md)
- [Results that were given up are published again if the time has gone back](0.4/voters/lost-results-and-time-set-back.md)
- [A leap is lost with one of the two voters that knew of it](0.4/time/last-witness-drops-leap.md)
- [Storage believed metadata that had gone back in time](0.4/storage/second-line.md)
- [Nested server spans in separate exports counted twice](0.4/spans/nested-spans-apart.md)
- [Nested spans counted twice across a step of their host's clock](0.4/spans/nested-spans-clock-step.md)
- [A host with a slow clock and no instance id lost every span](0.4/time/slow-clock-without-a-source.md)
- [Requests whose callers hung up filled a node's heap](0.4/ingest/abandoned-reads-fill-heap.md)
- [Senders that gave up during an outage used up a node's connections](0.4/ingest/abandoned-sends-use-up-slots.md)
- [A node stays connected to the wrong member after an address has changed hands](0.4/storage/address-passes-to-another-member.md)
- [Deleting all logs of the running voters lost the metadata](0.4/voters/all-voter-logs-deleted.md)
- [The audit's judges did not know `not_stored`](0.4/testing/audit-not-stored.md)
- [The audit broke its table, and blamed the cluster for a suspended machine](0.4/testing/audit-report.md)
- [A long backlog of results could fail to shrink](0.4/windows/backlog-does-not-shrink.md)
- [Results of a backlog lacked groups that were at work](0.4/windows/backlog-lacks-working-groups.md)
- [The backlog of a window that was published as partial was redated](0.4/windows/backlog-of-partial-window-redated.md)
- [One bad disk undid a leap that another voter had missed](0.4/time/bad-disk-undoes-missed-leap.md)
- [One bad link stopped all of a node's exports](0.4/spans/bad-link-stops-all-exports.md)
- [One bad link stops the exports that would have to cross it](0.4/ingest/bad-link-stops-forwarding.md)
- [A large disk that another program had filled was rationed at once](0.4/storage/ballast-counts-as-spent.md)
- [Windows that were sealed together miscounted the sources behind them](0.4/failover/behind-in-windows-sealed-together.md)
- [A node whose log output blocked could not take over](0.4/results/blocked-log-output.md)
- [The bridge passed over deleted records of an added partition in silence](0.4/clients/bridge-added-partition-deleted-records.md)
- [With `--since`, the bridge skipped old timestamps in an added partition](0.4/clients/bridge-added-partition-old-timestamps.md)
- [After a gap of 15 minutes the Kafka bridge stopped, and the way on lost or doubled records](0.4/clients/bridge-doubt.md)
- [A 502 or 504 from a proxy ended the Kafka bridge](0.4/clients/bridge-ends-on-502.md)
- [The bridge exits if its topic is missing for some seconds before it is made anew](0.4/clients/bridge-exits-between-topics.md)
- [The bridge exits if Kafka is away and the broker's name does not resolve](0.4/clients/bridge-exits-on-unresolved-broker.md)
- [The bridge did not notice a new topic that was no longer than the old one](0.4/clients/bridge-misses-smaller-recreated-topic.md)
- [Records with odd region names stopped the Kafka bridge at every start](0.4/clients/bridge-poison-regions.md)
- [After a reset of the offsets, the bridge passed over deleted records of an added partition](0.4/clients/bridge-purge-after-reset.md)
- [The bridge sets a record aside if a field that it ignores repeats a key](0.4/clients/bridge-refuses-repeated-ignored-key.md)
- [After a reset of the offsets, `--since now` skips records in an added partition](0.4/clients/bridge-reset-skips-added-partition.md)
- [With `--since now`, a bridge that took over could skip records](0.4/clients/bridge-since-now-skips-records.md)
- [With a wrong clock, --in-doubt skip discarded the whole topic](0.4/clients/bridge-skip-discards-all.md)
- [The bridge skipped the first records of a topic that was made anew](0.4/clients/bridge-skips-recreated-topic.md)
- [The Kafka bridge took any 200 for a receipt](0.4/clients/bridge-takes-any-200-as-receipt.md)
- [After an upgrade, `--since now` skips records in a partition that was added meanwhile](0.4/clients/bridge-upgrade-skips-added-partition.md)
- [In an outage the client's buffer took four times its size](0.4/clients/buffer-heap.md)
- [A sender could hold a window for long by keeping its group's thread busy](0.4/ingest/busy-thread-earns-long-wait.md)
- [A voter that stopped as it caught up counted as damaged](0.4/voters/catch-up-counts-as-damage.md)
- [Overdue results took the last room on the disks](0.4/results/catch-up-takes-last-room.md)
- [The drill of certificates blamed a rolling restart for an earlier backlog](0.4/security/certificates-drill-blames-restart.md)
- [A storage node that stopped cleanly reported a disk error](0.4/storage/clean-stop-reports-disk-error.md)
- [Behind a very slow link, the Java client got no receipt any more](0.4/clients/client-starves-on-slow-link.md)
- [The client's README gave its timeout as 600 ms](0.4/clients/client-timeout-in-readme.md)
- [The Java client could wait 10 s for a silent node, and starved when the network became slow at once](0.4/clients/client-waits-ten-seconds.md)
- [A suspend dated the buffered events of Python and Node later](0.4/clients/suspend-dates-events-later.md)
- [Repeated jumps of a clock source added up](0.4/time/clock-jumps-add-up.md)
- [One valid batch of colliding merchant names stopped a group's thread](0.4/ingest/colliding-merchants-stall.md)
- [A limited token could freeze a group's thread with colliding names](0.4/results/colliding-names-stall-groups.md)
- [Commands exited with 0 although their output could not be written](0.4/operations/commands-hide-unwritten-output.md)
- [After a stall of all nodes, a window that waited for a sender cost healthy owners their logs](0.4/failover/common-stall-moves-logs.md)
- [--json printed control characters as they were](0.4/operations/control-characters-in-json.md)
- [A disk from a restore drill overwrote the good voters](0.4/storage/copied-cluster-disk-wins.md)
- [All copies of a segment could come to lie on one machine](0.4/storage/copies-on-one-machine.md)
- [A copy of the cluster sent its clients to a real node](0.4/clients/copy-names-real-node.md)
- [A copy of the cluster saved its events in the real one](0.4/ingest/copy-sends-to-real-nodes.md)
- [A crash brought back tombstones that had been replaced](0.4/storage/crash-restores-tombstones.md)
- [A test waited for connections to members that the writer had left](0.4/testing/crowd-test-keeps-stale-members.md)
- [A voter that has missed a leap takes the time back](0.4/time/cut-off-voter-undoes-leap.md)
- [A test of damaged journals expected logs to be evened out while results stood still](0.4/testing/damaged-journal-test-expects-even-shares.md)
- [A dashboard link that named a time showed the live window](0.4/results/dashboard-link-shows-live.md)
- [The dashboard stated false bounds and hid dead nodes, and silent regions vanished](0.4/results/dashboard-false-bounds-and-dead-nodes.md)
- [The dashboard called a result lost that had only expired](0.4/results/dashboard-calls-expired-lost.md)
- [The dashboard called the counts of a partial result exact](0.4/results/dashboard-calls-partial-exact.md)
- [Some of the dashboard's charts lack the marks of delayed and redated windows](0.4/results/dashboard-charts-drop-marks.md)
- [A dashboard that is opened during a stall forgets the delay that it showed](0.4/results/dashboard-forgets-delay-it-saw.md)
- [The dashboard took another cluster's results for its own, and said "Live" while they stalled](0.4/results/dashboard-live-on-other-cluster.md)
- [The dashboard said "Live" while no result came, if its node's clock was behind](0.4/results/dashboard-live-while-stalled.md)
- [A test of the dashboard forbade the page to look for a late result](0.4/results/dashboard-test-forbids-probes.md)
- [A test of the dashboard took flowing results for a cluster that had recovered](0.4/results/dashboard-test-races-election.md)
- [In a large cluster, the roll call can take a dead node for a silent one](0.4/results/dead-relay-counts-as-silent.md)
- [`magpie demo` left files in the user's cache, and ran on when its output was closed](0.4/operations/demo-leaves-archive.md)
- [A publisher with two bad links lost its log for detours that led nowhere](0.4/results/detour-through-silent-node.md)
- [A try that may differ could vouch for a retired region](0.4/ingest/differing-try-vouches-for-region.md)
- [Different batches had the same digest, and the second got a false receipt](0.4/ingest/digest-shared-by-construction.md)
- [Three sentences in the documents were wrong](0.4/operations/documents-slips-api.md)
- [A storage node that was down passed the publisher's trial write](0.4/results/down-member-passes-trial.md)
- [Draining several nodes at once could move one log more than it had to](0.4/storage/drain-moves-a-log-too-many.md)
- [A drill's metadata was believed once it was 64 runs ahead](0.4/voters/drill-ahead-by-many-runs.md)
- [One disk from a drill won, if the cluster had stood still meanwhile](0.4/voters/drill-beside-stopped-cluster.md)
- [A drill cannot give up a voter that has ever moved](0.4/voters/drill-cannot-give-up-moved-voter.md)
- [The disk of a drill moved the real cluster's time](0.4/time/drill-disk-moves-time.md)
- [A drill's disk served its own entries under the cluster's ledger id](0.4/voters/drill-ledger-has-same-id.md)
- [A drill from a snapshot of running nodes exited](0.4/voters/drill-meets-running-original.md)
- [The drill of a live ZooKeeper restore did not restart nodes](0.4/voters/drill-misses-restart.md)
- [Any node could pass the seats of a restore drill to the real voters](0.4/voters/drill-seats-from-another-node.md)
- [A drill at other addresses took the seats of the running cluster](0.4/voters/drill-takes-running-seats.md)
- [A handover in a drill could unseat a real voter](0.4/voters/drill-unseats-real-voter.md)
- [A drill wrote into the real cluster's ledgers](0.4/voters/drill-writes-to-real-bookie.md)
- [A jump of one clock source sealed the future](0.4/voters/elapsed-time-jump.md)
- [After a long split, the election slept for up to two minutes](0.4/voters/election-sleeps-after-split.md)
- [Voters whose folders were emptied as they ran could found a new cluster](0.4/voters/emptied-folder-loses-list-of-voters.md)
- [Empty batches got 409 once a group had forgotten old sessions](0.4/ingest/empty-batch-refused-for-good.md)
- [A publisher that could store nothing gave up on every shard](0.4/results/empty-results-after-outage.md)
- [A segment that stayed empty could be reported as lost](0.4/storage/empty-segment-reported-lost.md)
- [A group that always reported progress delayed results beyond the longest wait](0.4/results/endless-progress.md)
- [A replaced process could prove that it owned a log](0.4/voters/epoch-of-a-replaced-process.md)
- [Equal entries of a trace export counted once if their spans had no ids](0.4/spans/equal-entries-without-ids.md)
- [Erased founders founded a second cluster, whose nodes then entered the first](0.4/voters/erased-founders-refound.md)
- [Two writers were both let past a log's anchor](0.4/storage/external-anchor-race.md)
- [A new ledger in an external BookKeeper inherited a forgotten one's entries](0.4/storage/external-ledger-id-reused.md)
- [Ledgers that an external BookKeeper had moved were reported lost](0.4/storage/external-moved-ledgers.md)
- [An old disk in an external BookKeeper lost acknowledged entries](0.4/storage/external-old-disk.md)
- [A silent bookie turned entries that could be found into a gap](0.4/storage/external-search-gives-up.md)
- [A window that was lost midway held all results for a minute](0.4/results/failing-rebuild-counts-as-progress.md)
- [A new owner whose takeover kept failing held its log for 12 s](0.4/failover/failing-takeover-keeps-log.md)
- [Without a name server, the cluster could not fail over](0.4/results/failover-needs-name-server.md)
- [A fast clock source expired data early](0.4/history/fast-clock-expires-early.md)
- [Behind a proxy that drops `Last-Event-ID`, the feed skipped results](0.4/results/feed-skips-behind-proxy.md)
- [`top` waited for ever for results that had expired](0.4/results/feed-waits-for-expired-results.md)
- [A first limit for "slow" named an ordinary source](0.5/results/first-limit-blames-innocent.md)
- [A new cluster marked its first windows as cut short](0.4/windows/first-windows-cut-short.md)
- [A voter that listed five voters in a cluster of three exited](0.4/voters/five-voters-listed-exits.md)
- [A node on a flapping link was given logs back](0.4/clients/flapping-link.md)
- [One source's large bodies starved light senders and results](0.4/ingest/flood-of-large-bodies.md)
- [Several floods left a lighter source no room to wait](0.4/ingest/floods-fill-the-waiting-room.md)
- [After one failed allocation, flush() said that all was saved](0.4/clients/flush-says-saved.md)
- [`verify --follow` ran on although its output could not be written](0.4/operations/follower-ignores-broken-output.md)
- [A voter with another cluster's disk replaced the metadata](0.4/voters/foreign-disk-replaces-metadata.md)
- [A node served the result of another cluster as its own](0.4/results/foreign-node-answers.md)
- [An earlier cluster's note kept a voter from voting](0.4/voters/foreign-note-unseats-voter.md)
- [The seats of a foreign note stayed on disk after the node had forgotten them](0.4/storage/forgotten-note-stays-on-disk.md)
- [A change to appends left the format as it was](0.4/operations/format-not-raised.md)
- [A full manifest ended its log for good](0.4/storage/full-manifest.md)
- [On full processors live owners lost their logs](0.4/failover/full-processors.md)
- [`give-up` did nothing for a node that had dropped the role `storage`](0.4/operations/give-up-ignores-former-storage.md)
- [After a restore, give-up refused a node that the metadata had never known](0.4/operations/give-up-refuses-forgotten-node.md)
- [`give-up` failed when its node lost a connection to the voters](0.4/operations/give-up-tries-once.md)
- [`give-up` made the damaged voter trust its own disk](0.4/operations/give-up-trusts-bad-disk.md)
- [Giving up a voter could not revive two whose clocks disagreed](0.4/time/give-up-with-clocks-apart.md)
- [A longer grace put the deadline of a result off](0.4/windows/grace-puts-deadline-off.md)
- [A gzip body with very many members got 503](0.4/spans/gzip-many-members.md)
- [`replace-voter` took a lagging voter for one that had caught up](0.4/failover/handover-drops-needed-copy.md)
- [A crash of all in the middle of a handover stopped the metadata for good](0.4/failover/handover-known-only-to-leaver.md)
- [Beside an external BookKeeper, a new voter with another port was out of reach](0.4/security/heir-dialled-without-tls.md)
- [A node kept going back to a voter whose large packets were lost](0.4/voters/heir-stuck-on-black-holed-voter.md)
- [A hole in a voter's log went unnoticed after 255 elections](0.4/voters/hole-after-many-elections.md)
- [Reads of results that a node cannot reach hold up those that it can](0.4/results/hopeless-reads-hold-others-up.md)
- [A host name with _ was accepted by the node, and by no caller](0.4/operations/host-with-underscore.md)
- [A node whose compute threads hung kept its logs, and took more](0.4/failover/hung-compute-keeps-logs.md)
- [After all disks had hung, the senders' backlog was redated](0.4/windows/hung-disks-redate-backlog.md)
- [An idle bookie refused appends while the voters had no quorum](0.4/voters/idle-bookie-needs-voters.md)
- [The simulation's judge let only a new owner wait after a takeover](0.4/results/judge-forgets-other-groups.md)
- [A lagging voter passed on the seats of a drill](0.4/voters/lagging-voter-passes-drill-seats.md)
- [Blocks of over 3 MiB were not stored, although readers needed them](0.4/history/large-blocks-not-stored.md)
- [A large trace export got 429 at every try](0.4/spans/large-export-never-saved.md)
- [A large result could not be read from a node with a small heap](0.4/results/large-result-unreadable.md)
- [With an external ZooKeeper, the last node that was up could expire data early](0.4/history/last-node-expires-early.md)
- [After a pause of all machines, the last to wake could lose a log](0.4/failover/last-to-wake-loses-log.md)
- [A sender with a slow clock counted as punctual after an outage](0.4/testing/late-seeds.md)
- [`latest` could take over three seconds behind a relay that was cut off](0.4/results/latest-behind-a-cut-relay.md)
- [`latest` answered 410 after the end of the results log was given up](0.4/results/latest-called-gone.md)
- [The launcher trusted a cache that other users could fill](0.4/operations/launcher-cache.md)
- [A small step of the clocks could restart the wait for a leap minutes later](0.4/time/leap-countdown-restarts-late.md)
- [The time leapt against a live voter whose clock was right](0.4/time/leap-despite-live-voter.md)
- [A crash of all nodes just after a leap took the time back](0.4/time/leap-forgotten-after-crash.md)
- [A leap was lost if the voter that made it crashed at once](0.4/time/leaper-crashes-first.md)
- [A snapshot that another history left in a voter's folder replaced the metadata](0.4/voters/leftover-snapshot-replaces-metadata.md)
- [A test of leftover files did not repeat a write that lost its connection](0.4/testing/leftover-test-writes-once.md)
- [A light sender got 429 while another source flooded its group](0.4/windows/light-sender-refused-under-flood.md)
- [`magpie load` sent most events to another cluster, and counted them as saved](0.4/clients/load-sends-to-other-cluster.md)
- [A node that had just restarted took its logs back while results were late](0.4/failover/log-moves-back-too-soon.md)
- [One lost entry stopped its group for good](0.4/ingest/lost-entry-no-way-out.md)
- [After the loss of a node's folder, cluster start turned TLS off and reset the retention](0.4/voters/lost-folder-resets-config.md)
- [A replay of lost events asked to be tried again](0.4/storage/lost-replay-retryable.md)
- [A segment that the metadata has lost was deleted without a sign](0.4/storage/lost-segment-deleted-silently.md)
- [A rollup calls a lost window `not_stored`](0.4/history/lost-window-called-not-stored.md)
- [Many tokens, or one source, could use up the room for what is dated far ahead](0.4/security/many-tokens-fill-room-ahead.md)
- [A member at a voter's address counted as that voter's clock](0.4/time/member-counts-as-a-voters-clock.md)
- [With a long grace, `/metrics` never showed the answer](0.4/results/metrics-hide-answer-with-long-grace.md)
- [One unreadable result froze the answer in the metrics](0.4/results/metrics-stop-at-unreadable-result.md)
- [A session with a missing batch counted as done](0.4/ingest/missing-batch-counts-as-done.md)
- [A merchant's name in a URL could be taken for another](0.4/clients/name-of-another-merchant.md)
- [Without a UTF-8 locale, commands took a name for another](0.4/operations/names-garbled-by-locale.md)
- [Replacing the authority locked out every running client](0.4/security/new-authority-locks-out.md)
- [A voter with a new epoch and an old log overwrote the good voters](0.4/voters/new-epoch-old-log.md)
- [An index that was deleted as soon as it was made was never missed](0.4/storage/new-index-deleted-unnoticed.md)
- [Spans were refused before the alert that should warn of it](0.4/results/no-alert-before-spans-are-refused.md)
- [A store that was out of inodes kept what had expired](0.4/storage/no-inodes-keeps-garbage.md)
- [With an external ZooKeeper, a cluster never started once most of its first members were gone](0.4/time/no-time-without-first-members.md)
- [A running node held on to manifests that the metadata had lost](0.4/storage/node-remembers-lost-manifest.md)
- [With an external ZooKeeper, nothing expired while the first members were down](0.4/history/nothing-expires-without-first-members.md)
- [A retired founder's old disk revived the past under the cluster's id](0.4/voters/old-founder-revives-past.md)
- [A new owner made the most overdue part last](0.4/results/oldest-part-made-last.md)
- [A node with one copy could join a cluster that keeps three](0.4/storage/one-copy-node-joins.md)
- [One node's shorter retention deleted everybody's events](0.4/history/one-node-shortens-retention.md)
- [A configuration could change the number of voters](0.4/voters/one-voter-forks-cluster.md)
- [A rollup of one window differed from its result](0.4/history/one-window-rollup-differs.md)
- [Receipts came from a node of another cluster](0.4/ingest/other-cluster-at-address.md)
- [A voter whose logs overlapped led with metadata that had gone back](0.4/voters/overlapping-voter-logs.md)
- [A backlog that came in paced steps was taken to have ended](0.4/windows/paced-backlog-cut-short.md)
- [Pacing held up a light sender with several bodies](0.4/windows/pacing-refuses-light-sender.md)
- [One machine could hold most of the failure detector's panel](0.4/results/panel-on-one-machine.md)
- [A revoked token stayed valid if two commands changed the file at once](0.4/security/parallel-revoke-keeps-token.md)
- [A batch that was saved in part lost its other events](0.4/ingest/partly-withdrawn-batch-given-up.md)
- [One peer's word could make the publisher delete all old results](0.4/history/peer-expiry-trims-results.md)
- [A read could return an entry of another cluster's log](0.4/storage/plain-reads-name-no-addressee.md)
- [A power cut just after an install left the host with empty files](0.4/operations/power-cut-after-install.md)
- [A power cut just after the first `cluster start` emptied the configurations](0.4/operations/power-cut-empties-local-configs.md)
- [A power cut brought a revoked token back](0.4/security/power-cut-undoes-revoke.md)
- [A slow machine made `fold` report progress on three events](0.4/clients/progress-on-a-short-file.md)
- [After give-up, a window could be published a second time](0.4/results/published-again-after-give-up.md)
- [`latest` gave 503 everywhere although the voters had a quorum](0.4/results/publisher-without-session.md)
- [A voter's purge could delete the log that it was writing](0.4/voters/purge-deletes-open-log.md)
- [Questions piled up at an owner that could not write](0.4/ingest/questions-pile-up-at-owner.md)
- [A range of results was refused if its first result expired just as it was asked for](0.4/history/range-at-expiry-gets-410.md)
- [`magpie replay` and the dashboard stay with a node that lacks the role `api`](0.4/results/readers-stuck-on-node-without-api.md)
- [status said "ready" while the cluster refused every event](0.4/results/ready-while-full.md)
- [record(null) threw](0.4/clients/record-null.md)
- [A dead node counted as silent where errors are not in English](0.4/failover/refusal-in-another-language.md)
- [Refusals that a group noticed on waking hid its pause](0.4/clients/refusals-hide-a-pause.md)
- [One event with a refused region could cost its whole batch](0.4/ingest/refused-region-costs-batch.md)
- [Each batch with a refused region cost the voters a vote](0.4/voters/refused-region-floods-voters.md)
- [A retry could save events in any region](0.4/ingest/region-limit-bypass.md)
- [Replacing the list of regions froze their limit](0.4/operations/regions-pin-limit.md)
- [A former member joined a segment again without reading its old copy](0.4/storage/rejoined-copy-unchecked.md)
- [A voter whose host got another name was taken for a copy](0.4/voters/renamed-voter-taken-for-copy.md)
- [An owner that had to open its log again escaped the deadline of a result](0.4/windows/reopened-log-escapes-deadline.md)
- [The status called a disk repaired while its voter was still empty](0.4/voters/repaired-before-voter.md)
- [A replaced process took its logs back from its successor](0.4/results/replaced-process-takes-log-back.md)
- [A voter's replacement could stay unreachable for good](0.4/voters/replacement-loses-its-address.md)
- [A node that woke from a pause answered 404 to the replay of a published window](0.4/history/replay-404-after-pause.md)
- [A replay that was cut short looked whole over HTTP/1.0](0.4/history/replay-cut-silently.md)
- [A replay skipped entries after a failure to unpack one](0.4/history/replay-skips-after-failure.md)
- [A restore of the metadata can lack the newest segment](0.4/history/restore-lacks-last-segment.md)
- [The documented restore could replace the true manifests](0.4/history/restore-replaces-true-manifests.md)
- [A restored founder that started last never found the cluster](0.4/voters/restored-founder-left-behind.md)
- [With a short retention, results and summaries were trimmed late](0.4/results/results-trimmed-late.md)
- [A resumed bookie dropped the last copy of entries](0.4/storage/resumed-bookie-drops-last-copy.md)
- [A leader that was resumed from a snapshot served without committed writes](0.4/voters/resumed-leader-two-versions.md)
- [A resumed writer could still add to a segment that it had closed](0.4/storage/resumed-writer-escapes-tail.md)
- [A resumed node took old answers for those to its new requests](0.4/storage/resumed-forwarder-false-receipts.md)
- [A publisher that is resumed from a snapshot names an old result as the latest](0.4/storage/resumed-publisher-stale.md)
- [A resumed writer added to a segment that it had closed](0.4/storage/resumed-writer-forgets-roll-over.md)
- [More regions could be retired in a window's life than a result has room for](0.4/results/retiring-limit-by-own-file.md)
- [A sender that tried the failed node again missed its window](0.4/windows/retry-after-failover-redated.md)
- [A very old retry in the other protocol counted twice](0.4/ingest/retry-in-other-protocol-counts-twice.md)
- [A node that had returned since it was given up was still not waited for](0.4/storage/returned-node-stays-given-up.md)
- [Ranges go on calling windows lost that have come back](0.4/failover/returned-windows-stay-lost.md)
- [A token that was revoked through a symbolic link stayed valid](0.4/security/revoke-through-link-keeps-token.md)
- [A revoked token still saved batches on an open connection](0.4/security/revoked-token-still-saves.md)
- [In a large cluster, the roll call made a node talk to all others](0.4/windows/roll-call-asks-every-node.md)
- [Healthy groups that waited for senders made a partial result late](0.4/windows/roll-call-delays-partial-result.md)
- [A segment that comes of age during a stall makes results later still](0.4/storage/roll-over-doubles-stall.md)
- [A rollup got 410 if its window expired while it was read](0.4/history/rollup-refused-as-it-expires.md)
- [A running voter loaded files that it had not written](0.4/voters/running-voter-loads-foreign-files.md)
- [A page on another port of the same host could administer a cluster](0.4/security/same-site-page-administers.md)
- [A second hang of the compute threads was found late](0.4/results/second-hang-found-late.md)
- [A voter that moved took the cluster for a copy if it knew the others by second names](0.4/voters/second-name-looks-like-copy.md)
- [A second pause of all nodes used up the wait for the senders](0.4/results/second-pause-ends-wait.md)
- [A sender could put off a change of the span attributes for ever](0.4/spans/sender-freezes-span-attributes.md)
- [A removed host was installed again, with its old tokens](0.4/operations/setup-keeps-removed-host.md)
- [After a long outage of the network, results were empty that could have been complete](0.4/results/short-allowance-empties-results.md)
- [Short outages of the results log that keep coming put a partial result off for as long](0.4/results/short-outages-put-partial-result-off.md)
- [An entry with a damaged slot could pass its check](0.4/storage/short-read-passes.md)
- [A short struggle of most machines moved all their logs](0.4/failover/short-struggle-moves-logs.md)
- [A log waited for ever for a signpost that could not be written](0.4/storage/signpost-never-written.md)
- [Results stayed late for a long time after full disks had been given room](0.4/storage/slow-catch-up-with-room.md)
- [Folds that stayed slow sent the logs round every two minutes](0.4/results/slow-folds-go-round-again.md)
- [Logs that were slow to open on every node never came to rest](0.4/failover/slow-opening-starts-fight.md)
- [A small node could be given a vote](0.4/voters/small-node-takes-seat.md)
- [One window with many regions ended small publishers](0.4/ingest/small-publisher-out-of-memory.md)
- [One flipped bit in a voter's snapshot lost committed metadata](0.4/voters/snapshot-fallback-hole.md)
- [A snapshot under a wrong name made a voter skip writes](0.4/voters/snapshot-name-skips-writes.md)
- [Some checks had been loosened since 0.2.0](0.4/testing/softened-checks.md)
- [The number of sources that were behind was wrong](0.4/ingest/sources-behind-miscounted.md)
- [Two sources could count as one](0.4/spans/sources-reporting-not-exact.md)
- [An export counted twice through nodes with different `[otlp]` settings](0.4/spans/span-attributes-differ.md)
- [Spans that were dated ahead could stall a seal](0.4/spans/spans-dated-ahead-stall-a-seal.md)
- [Spans that come again in other company count again](0.4/spans/spans-in-other-company.md)
- [A bookie on the smaller side of a split believed that it was in touch](0.4/storage/split-bookie-seems-in-touch.md)
- [Bad links made standbys take logs from healthy owners](0.4/failover/split-fight.md)
- [A stall of the machine failed the tests of voters](0.4/voters/stall-fails-voter-tests.md)
- [A test of the failover rules could pick the wrong scenario](0.5/testing/rule-test-picks-wrong-scenario.md)
- [After a publisher had hung, standbys slowed the new owners down](0.4/failover/standbys-compete-with-heirs.md)
- [Just after many claims, the standbys of a log could all leave the first place to another](0.4/failover/standbys-leave-first-place-empty.md)
- [magpie status always exited with 0](0.4/operations/status-exit-code.md)
- [`status` showed no short segments while nodes gave up the role storage](0.4/operations/status-hides-dropped-storage.md)
- [`status` does not say that results wait for lost windows](0.4/operations/status-hides-wait-for-lost-windows.md)
- [A clean stop just after the journal was deleted lost the last entries](0.4/storage/stop-after-deleted-journal.md)
- [A store that stopped on a full disk never deleted what had expired](0.4/storage/stopped-store-keeps-garbage.md)
- [A node that was stopping sealed windows that its senders could no longer reach](0.4/failover/stopping-node-seals.md)
- [A storage node did not notice that some of its files were deleted](0.4/storage/storage-files-deleted-unnoticed.md)
- [Windows that lacked stranded senders were not marked as cut short](0.4/windows/stranded-senders-forgotten.md)
- [Senders that were slow to leave an isolated node missed their window](0.4/windows/stranded-senders-redated.md)
- [Clients moved to another cluster, and counted their events as saved](0.4/clients/strays-to-other-cluster.md)
- [A stream never got past a result that was given up](0.4/results/stream-stops-at-lost-result.md)
- [Without a quorum of voters, most nodes refused results that they could reach](0.4/results/stream-stops-without-quorum.md)
- [A replaced process marked its successor as leaving](0.4/windows/successor-marked-as-leaving.md)
- [A live node lost logs in the first seconds of a load that filled all processors](0.4/failover/sudden-load-moves-logs.md)
- [A summary was dropped because its result was large too](0.4/history/summary-crowded-out.md)
- [A tail's file was overlooked after very many starts](0.4/storage/tail-with-long-id.md)
- [A step of the machine's clock failed the end-to-end tests](0.4/time/tests-need-a-steady-clock.md)
- [A passing error ended the client's thread, and close() then hung](0.4/clients/thread-dies.md)
- [A node that was founding another cluster could move this cluster's time](0.4/time/time-from-a-stranger.md)
- [A flood of tiny batches delayed results on their way to readers](0.4/ingest/tiny-batches-delay-readers.md)
- [With BoringSSL, the client did not say that a certificate was the trouble](0.4/security/tls-error-message.md)
- [With TLS, build() crashed under older versions of Netty](0.4/security/tls-older-netty.md)
- [A token file that was cut short was believed](0.4/windows/token-file-cut-short.md)
- [A token's file that was empty for a moment stopped `top` and the bridge](0.4/security/token-file-rewrite-kills-feed.md)
- [One token could use up the room for batches that are dated ahead](0.4/security/token-fills-room-for-batches-ahead.md)
- [A token could run far ahead of its rate](0.4/security/token-runs-ahead-of-rate.md)
- [Tombstones hid the entries of a node that returned](0.4/storage/tombstone-hides-entry.md)
- [A test of tombstones waited for a repair that needed a writer](0.4/testing/tombstone-test-races-write-off.md)
- [`magpie top` listens to one node alone if that had not joined when it began](0.4/results/top-listens-to-one-node.md)
- [The torture failed by its own fault for about half of all seeds](0.4/testing/torture-regions-stay-full.md)
- [A publisher did not notice that hung disks worked again](0.4/results/trials-stop-after-hang.md)
- [An heir that stalled earlier in the window does not keep its deadline](0.4/failover/troubled-heir-seals-late.md)
- [A twin's objection left the real node written off](0.4/storage/twins-objection-stays.md)
- [Two bad links can stop all of a node's exports](0.4/spans/two-bad-links-stop-exports.md)
- [The documents described `copies = 2`, which no node accepts](0.4/storage/two-copies-documented.md)
- [A storage node copied another branch's manifests over its own](0.4/storage/unchecked-manifest-copy.md)
- [Five routes gave a status that their description lacked](0.4/operations/undocumented-400.md)
- [A node that older metadata did not know was told to empty its folder](0.4/history/unknown-node-told-to-erase.md)
- [Senders without a visible source waited for each other](0.4/windows/unnamed-senders-share-a-window.md)
- [One unreadable block kept a node's store down for good](0.4/storage/unreadable-index.md)
- [A node that the metadata had forgotten could still be told to empty its folder](0.4/ingest/unregistered-node-told-to-erase.md)
- [A node never learnt a voter's address that was changed in all voters' configurations](0.4/voters/unseen-move.md)
- [An upgrade within one format forgot the cluster's time](0.4/time/upgrade-forgets-time.md)
- [`magpie verify` called a true result false after spans were retried in other company](0.4/spans/verify-fails-regrouped-spans.md)
- [verify --rollup passed windows that it did not check](0.4/history/verify-rollup-passes-unchecked.md)
- [One bad block kept a voter from serving](0.4/voters/voter-file-unreadable.md)
- [A voter went on voting into a log that was deleted](0.4/voters/voter-files-deleted-unnoticed.md)
- [The voters' own log took the last room of full disks](0.4/voters/voter-log-takes-last-room.md)
- [A running voter did not notice that some of its files were deleted](0.4/voters/voter-loses-some-files.md)
- [On busy processors the voters kept deposing their leader](0.4/voters/voters-churn-under-load.md)
- [A leader with busy socket threads resigned for poor links](0.5/voters/leader-blames-links-for-own-sockets.md)
- [A new node was refused if it listed the voters under other names](0.4/voters/voters-listed-under-other-names.md)
- [`give-up` could make another cluster's voter trust its disk](0.4/voters/vouch-reaches-other-cluster.md)
- [A flood that waited for its turn kept out the other sources at its address](0.4/ingest/waiting-flood-fills-the-port.md)
- [Old segments filled a small node in a new zone](0.4/storage/zone-move-fills-new-node.md)
- [Importing the Python client let a program clean up before its children had ended](0.5/clients/python-import-reorders-exit.md)
- [The Python client logged its loss at the exit only after logging had shut down](0.5/clients/python-exit-loss-unlogged.md)
- [In three zones, two old disks cost events that the third copy had](0.5/storage/two-old-disks-in-zones.md)
- [A test of the manifest's tail could wait for a member that was left out](0.5/testing/tail-test-reads-left-out-member.md)
- [After `replace-voter`, new ports stranded a voter unless the files named the heir](0.5/failover/rollout-needs-heir-in-files.md)
