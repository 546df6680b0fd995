# Every entry of the journal

`scripts/journal-index` writes this page. [Begin here](README.md).

## decisions/clients

- [A batch every 500 ms](decisions/clients/batch-interval.md): in force. Every 500 ms, and at once for the last events of a window.
- [A new consumer group must be told what to do with a topic's history](decisions/clients/bridge-first-start.md): in force. Without `--since`, a group that has no offsets refuses a topic whose records are over a minute old, and `--since now` promises what Kafka's `latest` does.
- [How the client leaves a node](decisions/clients/client-failover.md): partly overturned. After 600 ms without a receipt, and only once another has greeted. Later: It now also sends less under overload, and waits only 400 ms.
- [A client affirms only what it has no evidence against](decisions/clients/honest-watermarks.md): in force. Each client holds its watermark back by the greatest lateness that it has recently seen, without a cap, and leaves a sequence number unused where it dropped events.
- [Exactly once from Kafka](decisions/clients/kafka-bridge.md): in force. Commit a batch's name and offsets first; withdraw it before setting records aside.
- [Clients for Python and Node](decisions/clients/python-and-node-clients.md): in force. Binary batches on one connection, dated by the cluster's time, with a session for each process. Later: They send form 6 in place of rows.
- [The Java client as one jar](decisions/clients/shaded-client.md): in force. One shaded jar that needs only SLF4J, with a plain servlet filter.
- [The spool in Python and Node](decisions/clients/spool-in-python-and-node.md): in force, but for the lease, the final dates and the limits; see the later entry. Both follow the Java client's design: one file for each batch, whose name is its state. This entry has what is their own.
- [A lock that the kernel ends owns a spool's files](decisions/clients/spool-ownership.md): in force. It replaces the five-second lease of the first design. The design note has the names and the rules.
- [A spool is one file for each batch, and the file's name is its state](decisions/clients/the-spool.md): in force, but for the lease and most of its limits, which locks replaced. All three clients copy unanswered events to a folder, and a group remembers their sessions for 25 hours. Python and Node have their own entry.

## decisions/code

- [A jar of their own for torture, bench and shapes](decisions/code/experiments-jar.md): in force. The packages of these three commands are in `lab/experiments`, whose jar the launcher adds only for commands that run or list them.
- [A group's code in eight packages](decisions/code/group-packages.md): in force. The server's folders follow an event's path, a group's retries, spans and senders are three packages side by side, and a test holds the directions.
- [The server's folders](decisions/code/layout.md): in force. Contracts apart from what fulfils them, one job to a folder, and a test for both.
- [One quota and one warm-up](decisions/code/one-quota-one-warm-up.md): in force. The API's limiters are one `Quota` and one `WarmUp` drives all warming; limiters with other rules stay apart, and the sample window stays.
- [Paying for new lines](decisions/code/paying-for-lines.md): in force. The server's module is below its limit mostly because code moved to other modules. Little could be deleted without a change in behaviour.
- [Repeats outside the server](decisions/code/repeats.md): in force. Merged within a module; kept where a checker must stand apart.
- [Shorter documents](decisions/code/shorter-documents.md): in force. The manual has today's behaviour and the main arguments. Rare rules and old runs are in the five entries below.

## decisions/failover

- [A move costs its senders little, and goes where there is room](decisions/failover/cheap-moves.md): in force, but the probes have gone. Any node can earn a group's whole credit, and a late node's logs go to the roomiest nodes on the ring. Heirs have a bound again.
- [Cold starts](decisions/failover/cold-starts.md): in force. The optimising compiler. Less inlining, a warm-up that gives way to senders, and an archive of classes. Later: the JIT is paced, and the warm-up goes on through an election.
- [Where the time goes after a crash of all nodes](decisions/failover/crash-of-all.md): in force. Journals are now replayed during the election. Most of the rest is cold code and the backlog. Later: senders wait until the groups serve.
- [What a node may do when there are a thousand](decisions/failover/crowds.md): in force. Use trees worked out from the view, and pause longer as the cluster grows.
- [Warming up a first takeover](decisions/failover/first-takeover.md): partly overturned. Nodes still rehearse a fence. Following replaced the rehearsed replay, and the voters' leader is no longer the first heir.
- [The first standby follows the log](decisions/failover/follow-by-default.md): overturned. The first standby followed its own copy all the time. It now holds a snapshot near a window's end.
- [A node knows its backlog and its room](decisions/failover/knowing-the-backlog.md): in force. A node gives logs away when its batches are older than others', or when its processors have no room for the next close. It takes back all that fit, in one step.
- [Late heirs must not start a cascade](decisions/failover/late-heirs.md): in force, but late parts are no longer a signal. An heir that turns late goes back to what it has carried, no heir takes logs without bound, and a roll-over does not spoil a snapshot. The bound on an heir is now one log above the mean.
- [Work follows capacity](decisions/failover/late-owners.md): overturned. Probes and late parts told a node that it was late, and it earned logs back one window at a time. Later: it measures its backlog and its load.
- [One failure detector](decisions/failover/one-detector.md): in force. An owner is judged against its standby, and the voters' leader owns no logs. Later: among many nodes the owner states its delays.
- [One log for each heir](decisions/failover/one-log-for-each-heir.md): in force. As many machines stand by for an owner as it has logs. Heirs end at most one log above the mean, rounded up. Logs still churn, since late nodes shed often.
- [All periodic tasks tick together](decisions/failover/one-tick.md): in force. All periodic tasks of all nodes run at the same moments. An idle cluster is still far above 0.1 cores.
- [An owner states what delay to expect of it](decisions/failover/owners-state-their-delays.md): in force, among more than ten nodes. Faults are noticed a little sooner than in 0.6.0, with fewer wrong takeovers. A machine that really stalls often is still borne for long.
- [Sharing by machine, and not outgrowing the groups](decisions/failover/placing-by-machine.md): in force. Share by machine. `setup` chooses the groups, and `status` warns.
- [A fence waits mostly for the voters](decisions/failover/quick-fence.md): in force. It was measured with a benchmark on one host, and not yet on a cluster.
- [A takeover, step by step](decisions/failover/quick-takeover.md): in force. Each step was shortened by its trace. The goals of 0.6 s at 3 M events/s, 0.7 s at 12 M and 1 s at 20 M are missed in the worst fault, which is mostly the first.
- [A restart of all, traced again](decisions/failover/restart-of-all-again.md): a measurement. The worst result takes 9.3 to 11.9 s, against 12.1 to 13.0 in 0.6.0. The goal of 7 s is missed, and even C1 alone took 9.7 s.
- [The slowest machine set the limit](decisions/failover/slow-machines.md): overturned. The slowest set the limit, so busy machines got a handicap. Later: A node gives logs away when it is late.
- [Snapshots that were not there](decisions/failover/snapshots-that-were-not-there.md): in force. Standbys borrow unused memory and follow from their snapshots. The worst fault at 12 M events/s fell from 1.9 to 2.6 s to 0.79 to 0.95. The goal of 0.7 s is missed.
- [A standby begins with a snapshot](decisions/failover/snapshots.md): in force, but the standby now follows from its snapshot, which it fetches about two seconds before a window's end. The heir of a planned move begins with one too.
- [When a standby replays](decisions/failover/standbys.md): overturned. The first standby now follows the log. Before that it began at 0.3 s of silence, and One detector replaced the other rules.
- [A restarted cluster serves its groups before it takes its senders](decisions/failover/start-gate.md): in force. It takes three seconds off a restart of all. The goals of 8 s, and of half the compilers' time, are missed. Later: profiling can be put off after all, and a new trace.
- [Who takes over, and when](decisions/failover/takeover.md): partly overturned. A standby, after 0.6 s of silence that a witness confirms. Later: It now replays before it claims, and the clock has new rules.
- [Four trials before the redesign](decisions/failover/trials.md): in force. Save CPU first, and then make takeovers cheap. Raft costs more, and loses data to an old disk.
- [A thousand nodes were slow because they woke so often](decisions/failover/wake-ups.md): in force. They woke too often. Beyond 128 members the beat is 50 ms.
- [Placing groups by load](decisions/failover/weighted-placement.md): overturned. By weights that one node wrote, seldom. Later: A node gives logs away when it is late, and there are no weights.
- [Where a takeover spends its time](decisions/failover/where-a-takeover-spends-its-time.md): in force. The replay and the backlog compete for full processors. The heap is now taken at the start, and the survivors share the logs. Later: the first standby follows.

## decisions/history

- [The archive's beginning, gaps, memory and check](decisions/history/archive-from-facts.md): in force. An archive begins by the events that the groups keep, a gap needs a node's 410, windows and files lie on disk, and the check decodes every row.
- [The archive](decisions/history/archive.md): partly overturned. A file is named by its group and first window and written only if absent, so no two files ever overlap. Later: gaps, the beginning, memory and the check and the client for S3 have changed.
- [A verdict asks the owners for late events that no result shows yet](decisions/history/asking-owners-for-late-events.md): in force from format 12. `UnpublishedWindows` asks, and `UnpublishedLate` answers.
- [A backup compares what it has with what the cluster has](decisions/history/backup-by-comparing.md): in force. By the windows that its files cover, held against what the cluster has.
- [Backups in a bucket](decisions/history/backup-to-s3.md): in force. A bucket holds the same files as a folder. The manifest is replaced by a conditional write, in place of a lock. Later: a name that was dropped is never used again.
- [Backup and restore](decisions/history/backup.md): partly overturned. Into a log of their own, for the time before the cluster's first window. Later: Runs now compare, and keep no high-water marks.
- [Breakdowns and objectives: a view first, and else a scan](decisions/history/breakdowns.md): partly overturned. A range's gaps and late events come from its own summaries, its counts from a view or a scan, and a verdict from both. Later: Verdicts go by each request's own time, and the best source answers.
- [A range's doubt is worked out once](decisions/history/doubt-once.md): in force, and a verdict also asks the owners. `RangeDoubt` makes the facts of a range and of each step, and `RangeFacts` turns counts into bounds.
- [The publisher reads what a partial result left out](decisions/history/examining-partial-windows.md): in force. Once a missing group is back, the number and span of its late events go into one record at the voters.
- [An hour is read back before its windows expire](decisions/history/history-before-expiry.md): in force. Once its hour has been read back from the history, and stored again if it lacked windows.
- [A year of history](decisions/history/history.md): partly overturned. A log of UTC hours and four longer periods, which expires 370 days after the results. Later: An hour can now be stored again.
- [Late events in ranges](decisions/history/late-events.md): partly overturned. Each summary counts its redated events by their own window, and an answer adds up what the range's summaries and all later ones hold of its time. Later: The doubt is worked out once, and covers more.
- [A group that is away owes its views, and readers add them later](decisions/history/late-view-parts.md): in force.
- [What a cluster knows of its past travels with its backup](decisions/history/past-travels.md): in force. The manifest has the marks and the lost first windows of the cluster's own restore, and the next restore joins them to its own.
- [Queries over the saved events](decisions/history/queries.md): in force. Scan the entries where a copy lies, for as long as somebody polls, and pause while a result is due. No index. Later: scans also give way to saving.
- [Readers get the time that saving leaves](decisions/history/readers-give-way.md): in force. No step of a replay, a query or a range begins during a close, or while the threads that save are slow to give a turn. Readers always keep a tenth of the time.
- [A cached range costs one vote](decisions/history/reading-speed.md): in force. `RangeReads.besideALook` asks the voters for a restore while it reads.
- [A restore takes summaries that were made with other shards](decisions/history/restore-with-other-shards.md): in force.
- [What the retention counts](decisions/history/retention.md): in force. Time served since a window was sealed and published, as stamped in the log.
- [Rollups](decisions/history/rollup.md): partly overturned. Keep each window's root, and fold aligned blocks of 8. Later: Late events can change a range.
- [Calls to S3](decisions/history/s3-calls.md): in force. The SDK's Apache client makes them, and one loop of our own tries them again.
- [Views count in columns of numbers, and wide ones leave the owner at once](decisions/history/views-in-columns.md): in force. Results and objectives meet their goals under the goal's views. Labels in few combinations still cost more than in 0.6.0.
- [Views in the server: asked for after the result, and never logged](decisions/history/views-in-the-server.md): in force, but for the one fold, its patience and its budget, which two lanes have replaced. The publisher's question names the views, an owner's recorder is only a cache, and nothing happens before the first label.
- [Views without gaps: two lanes, no timer, and tables that bound themselves](decisions/history/views-without-gaps.md): in force. A view may be late or wide, but lacks a window only for a fact in a log. Later: a group that is away holds up no other, and the recorder counts in columns.

## decisions/ingest

- [A second group for a client's new batches](decisions/ingest/a-second-group.md): built as a prototype, and not adopted. Beside slow machines it gave earlier results than moving logs, in one scenario with one run each. But it changes what a source is to the summaries, serves only one kind of sender, and cannot replace takeovers.
- [Clients aim at every other flush](decisions/ingest/aiming-at-the-beat.md): in force. The Java client sends 15 ms ahead of a beat of 100 ms, and groups leave out the flush between. Its first version saved 6 to 12% of the CPU and 13% of the packets while nodes had room, and little on full ones.
- [A node asks for longer intervals while it still has room](decisions/ingest/asking-in-time.md): in force. It judges by its processors, and not by a late port. Clients return to their own interval towards a window's end, and keep quiet after it. Only its first version has run on real machines. Later: receipts do wait for the seal.
- [One beat, fewer threads, and a rehearsal](decisions/ingest/beat-and-warm-up.md): partly overturned. One beat for the cluster, and a rehearsal at the start. Later: Large clusters beat more slowly, and real events end the rehearsal.
- [Two costs that grew with a backlog](decisions/ingest/cheaper-backlog.md): in force. A line for credit is reviewed without a pass over it, and a wholly redated batch is not decoded for its receipt.
- [Entries by columns](decisions/ingest/columns.md): partly overturned. An entry holds its events by field, and each merchant once. Later: Older data is now refused, and the columns are planes of bytes.
- [What a batch costs, on both sides of the socket](decisions/ingest/cost-of-a-batch.md): in force. Mostly the kernel and TLS. The client uses the JDK's selector, and the node wakes less often. Later: the client does aim at the beat.
- [Fewer bytes and fewer wake-ups](decisions/ingest/cost.md): partly overturned. Zstandard, a 20 ms beat, and sockets in rounds. Later: Entries are now by columns, on one slower beat.
- [A dictionary for each run of entries, and columns from the clients](decisions/ingest/dictionary.md): overturned. A bounded dictionary for each run of entries, and columns from the clients. Later: Clients encode against their group's list, and the log holds those bytes.
- [How an event carries a flag](decisions/ingest/event-flags.md): in force. By a byte for each event, which a batch or an entry has only if one is set.
- [Sharing a node fairly under overload](decisions/ingest/fair-shares.md): partly overturned. Whoever holds the most, by dynamic thresholds for tokens and sources. Later: Batches now wait for credit.
- [A rough first list, and none at a takeover](decisions/ingest/first-lists.md): in force. The first list is made of 100,000 events. A list that is rough or inherited is put to a trial only after a prompt close, or else after two to four windows, and that trial samples evenly.
- [Flow control by credit](decisions/ingest/flow-control.md): in force. Batches were refused and sent again. Now they wait in their sockets for credit, oldest window first.
- [Form 6: an event is encoded once](decisions/ingest/form-6.md): in force. Clients send Rice codes and ranks in a list, in their own order, at 4.8 bytes an event. A node checks and decodes them in 8 ns.
- [Bounding the heap, and results of any size](decisions/ingest/heap-shares.md): in force. Shares of the heap, a charge for each batch, leases for replays, and chunks.
- [The key, and how many shards share a log](decisions/ingest/key-and-groups.md): partly overturned. The merchant salted by the source; 16 shards to a log. Later: A log for each node is hardly cheaper.
- [A batch that cannot hold its labels is refused](decisions/ingest/labels-are-data.md): in force. A good label or amount is never left out. A JSON batch that labels take over 2 MiB gets 413, and an export is cut into batches that fit.
- [A tuple of labels is held as its bytes](decisions/ingest/labels-as-bytes.md): in force since 0.7.
- [Labels and amounts: the way in and the way back](decisions/ingest/labels.md): in force. Every way in takes them, and a bad one never costs its event. Three listed labels in 2,000 combinations cost 1.0 byte.
- [The log holds what the client sent](decisions/ingest/log-what-came.md): in force. An entry holds each batch's events in form 6, as they came. Lists are logged again with each window, and a batch with an unknown list is withdrawn.
- [A log for each shard, for each node, or for 16 shards](decisions/ingest/logs-and-groups.md): in force. 16: no dearer than 4, and quicker to take over.
- [Making and shipping lists of names](decisions/ingest/making-lists.md): in force. Each group makes a list from a sample of one token's events, tests it on later events, and senders earn its pieces with their own bytes. Later: a short list needs less gain. The first list is rough, and a new owner waits.
- [The budgets of a node](decisions/ingest/memory-budgets.md): in force. Most have a budget. The sum fits a small node since readers borrow from the groups.
- [The server's cost for each event](decisions/ingest/one-pass.md): partly overturned. Not quite. The owner decodes it once, into arrays that are both stored and summarised, for a third less CPU. Later: Entries now share a dictionary.
- [When processors run short](decisions/ingest/overload.md): partly overturned. Long queues looked like failure, and empty nodes like fit ones. Now backlogs stay with the senders. Later: Overload no longer moves logs.
- [Summarising straight from the packed columns](decisions/ingest/packed-summarising.md): partly overturned. No: 108 in place of 137. Events are summarised from their packed columns, and floods skip the dictionary. A session takes 470 bytes. Later: The log holds what the client sent.
- [A cluster with TLS that stayed saturated](decisions/ingest/reconnect-storm.md): in force. It shook hands with callers that had left. Now the newest goes first.
- [Telling a retry from a new batch, at any age](decisions/ingest/retries.md): in force. Forgetting leaves a bound behind, and each batch has a digest.
- [Bounding sessions in bytes, and sharing them among tokens](decisions/ingest/session-memory.md): in force. In bytes of heap. New sessions are refused, and existing ones remember less.
- [A shorter way through the port](decisions/ingest/shorter-port.md): in force. A fifth cheaper, and the kernel is now over half of it. io_uring and longer rounds gain little or nothing.
- [Sockets: the client port and the links between nodes](decisions/ingest/sockets.md): in force. Charge bytes as they arrive; two links to each node.
- [A client stays with an owner that is only slow](decisions/ingest/staying-with-a-slow-owner.md): in force. After a silence the Java client asks the next node who owns its group, and sends nothing twice until that changes. A node that is behind announces longer silences to all three clients.
- [Every way in and out, against its floor](decisions/ingest/ways-in-and-out.md): in force. Plain input is read from its bytes, and readers wake the port. A binary batch is mostly the kernel's work.

## decisions/operations

- [Setting up many machines](decisions/operations/deployment.md): in force. From one list, into a folder for each host.
- [Files as people save them](decisions/operations/files-as-saved.md): in force. All that have one meaning. The others are refused with their cause.
- [Format 12, and what went with 0.5.0](decisions/operations/format-12.md): in force. 0.6.0 runs beside 0.7. Folders of formats 8 to 10 open with one stop of all nodes.
- [Keeping data across upgrades](decisions/operations/keeping-data-across-upgrades.md): partly overturned. One stop from 0.3.0. After that, the charter names the format in force, and an operator raises it. Later: Only the last release runs beside a new one.
- [Kubernetes](decisions/operations/kubernetes.md): in force. Names that are cached for 1 s. The old node left too soon, and the new one took logs while it was cold.
- [A lean archive](decisions/operations/lean-archive.md): in force. No RocksDB, but all that its pages link to.
- [Callees that the compiler may not inline](decisions/operations/not-inlining.md): in force. The launcher names 29 patterns. C2 takes a sixth less in a node's first minute, and a fifth to a third less in the next half. The lasting cost is about 1% of a node's own threads, which is near the noise.
- [Only the last release runs beside this one](decisions/operations/one-release-back.md): in force, and moved on by one release. Only 0.5.0 runs beside 0.6; folders of formats 8 and 9 open after one stop of all nodes, and `migrate` is left to 0.5.0.
- [Pacing the JIT](decisions/operations/pacing-the-jit.md): in force. Methods wait in C1's code without a profile, and go on to C2 hottest first, as the node has room. Five cold nodes at 12 M/s are 1.8 to 5.6 s late instead of 5 to 18. The goals of 2 s and of 1% redated are missed.
- [A node's resident memory, and what an idle node does](decisions/operations/resident-memory.md): in force. G1 grew the heap for its garbage. The limit stays at 2 GB, and the heap follows what is alive.
- [When a node is safe to stop](decisions/operations/safe-to-stop.md): in force. When a fresh status shows that every holder of data has caught up.
- [Settings from the environment](decisions/operations/settings-from-the-environment.md): in force. A variable for each key, typed by the reader's question. Unknown ones only warn.
- [What an upgrade can promise](decisions/operations/upgrading.md): partly overturned. One format number, checked in three places. Later: Data is now kept, and the tripwires for 0.1 are gone.

## decisions/results

- [What has changed, and the baseline](decisions/results/baseline.md): partly overturned. Averages that freeze during a change, stored in each result's entry. Later: Changes are found in marked windows too.
- [Labels and objectives on the dashboard](decisions/results/dashboard-labels.md): in force. Two more views on the same link and the same banners, and one new read, `/v1/labels`.
- [Late events on the dashboard](decisions/results/dashboard-late-events.md): in force. The charts and a single window ask a rollup which windows lack requests.
- [The dashboard](decisions/results/dashboard.md): in force. uPlot and plain modules; it marks whatever is partial or stale.
- [Findings in windows that lack events, or have a backlog](decisions/results/findings-in-marked-windows.md): in force. A change begins or ends in any window, unless the missing events or the backlog could explain it; only windows without either teach the baseline.
- [Leading with the incident](decisions/results/incident-first.md): in force. From the results alone, grouped by kind, and kept until it ends. It replaces the p99 badge.
- [Findings for labels](decisions/results/label-findings.md): in force. Each row of a view is judged by the regions' rules, at three percentiles, beside the result's path, and is listed in the next result.
- [When one owner is late](decisions/results/late-parts.md): partly overturned. The publisher asks its standby for the part. Later: A slow node no longer takes its logs back.
- [Showing an answer to Prometheus](decisions/results/monitoring.md): in force. All do, and the scrape chooses.
- [Requests that meant something else than was asked](decisions/results/requests-as-meant.md): in force. Only the parameters in `openapi.json`, times for windows, and no path in a URL.
- [The publisher reserves windows before it publishes them](decisions/results/reserved-windows.md): in force. The publisher reserves a minute of windows in the metadata. Results no longer go on for ever without voters.
- [A slow relay holds up no other part](decisions/results/slow-relays.md): in force. Soon after half of the parts have come, the root asks for the rest directly.
- [Who is slow, and who is failing](decisions/results/suspects.md): in force. Two more counter tables and exact counts by source, by limits that each group's own entries state.
- [A close without a burst](decisions/results/the-close.md): in force. Pool what is exact, cut counters before copying them, and fold busy regions just before the end.
- [What a seal waits for](decisions/results/what-a-seal-waits-for.md): in force. It waits for the packets of the window's last batches. A crowded node now sends no notices and no receipts until it has made its parts, and folds them while their seals are written.

## decisions/security

- [Securing six ports](decisions/security/security.md): partly overturned. One TLS hook for all of Netty's, and tokens in a file. Later: Sessions now have limits for each source and each token.

## decisions/spans

- [Each server span is judged alone](decisions/spans/each-span-alone.md): in force. One event is one server span that names a merchant, judged by that span alone, and nested spans are no longer paired. A source that nests without flags is remembered.
- [OTLP over gRPC](decisions/spans/otlp-grpc.md): in force. By Netty's HTTP/2 on the same port, translated to the HTTP route.
- [A group remembers the sources that nest spans without flags](decisions/spans/sources-that-nest.md): in force. Once an export has shown a source to nest, its spans are doubtful unless they are shown to be outermost.
- [Finding retried spans in the log](decisions/spans/span-index.md): in force. Their fingerprints stay in the log, and are found by source and time.
- [Which spans count, and how a loss is seen](decisions/spans/spans-that-do-not-count.md): in force. The outermost server span of a process. A fault stays in its span, and is counted by its reason.
- [Finding spans without a source by their trace](decisions/spans/trace-index.md): partly overturned. A busy group keeps one key for each, which leads from its trace to the log. Later: The marks for pairing are gone.

## decisions/storage

- [The way from an append to its being durable](decisions/storage/append-path.md): partly overturned. Mostly wake-ups. The beat is now 50 ms everywhere, and the writers share their sockets' thread. That halved it; the aim was a third. Later: Two changes that it dropped are now in.
- [The log: BookKeeper's bookies, with our own writer](decisions/storage/choice-of-log.md): partly overturned. BookKeeper's bookies, with our own writer. Later: The files below its journal are now ours too.
- [Copies and standbys on four fixed partners](decisions/storage/copy-sets.md): in force. The two on each side of its owner, on a ring in which zones take turns. Later: an owner with more than four logs has more standbys, and each holds a copy.
- [Draining a node](decisions/storage/draining.md): in force. When no manifest lists it, and each heeds the numbered drain.
- [Leaving the external BookKeeper and ZooKeeper](decisions/storage/external-stores.md): partly overturned. No. Both lose data when their metadata goes back. `magpie migrate` moves a stopped cluster off them. Later: `migrate` is gone.
- [A connection ends when one side has forgotten what it sent](decisions/storage/forgotten-bytes.md): in force. Each frame has a nonce, a chained checksum and an echo, so the connection ends.
- [A new segment counts only once its former members know of it](decisions/storage/former-members.md): in force. No entry counts in it until the members before it know of it.
- [Four copies, and telling two versions of an entry apart](decisions/storage/four-copies.md): partly overturned. Four copies with receipts at three, entries chained by their checksums, and reads with proof. Later: Four machines now keep four too.
- [Files for each ledger, in place of BookKeeper's store](decisions/storage/ledger-files.md): partly overturned. Two plain files for each ledger below BookKeeper's journal, and no compaction. Later: Events now stay in the journal's files.
- [A storage node with an old disk](decisions/storage/old-disk-storage.md): in force. Believe its "no" only for ledgers made since it started.
- [A standby reads from memory](decisions/storage/recent-entries.md): partly overturned. The bookie's cache of newest entries went when standbys ceased to follow all the time. One pool of buffers replaced two.
- [Which deployments outvote a machine that goes back](decisions/storage/resumes-by-deployment.md): partly overturned. Four machines keep four copies, and five in three zones need all three. Later: `copies = 3` takes all three too.
- [A slow disk is left by changing a segment's members](decisions/storage/slow-disks.md): in force. The writer compares each with the fastest, and rolls over to others. The log keeps its owner.
- [One machine more than the quorum](decisions/storage/spare-copy.md): in force. Only if the other machines are away. A receipt now waits for a last member that keeps pace, or for a fifth machine.
- [The finer rules of storage and of the voters](decisions/storage/storage-and-voter-rules.md): in force. All of them as of 0.4.0, with their reasons.
- [What storage costs, and how far that is from the hardware](decisions/storage/storage-cpu.md): in force. Sending a beat's entries together and a protocol of our own nearly halved it. It is still twice the roofline of a journal with ledgers.
- [A wire protocol of our own between nodes and bookies](decisions/storage/storage-protocol.md): in force. By frames of our own, in place of BookKeeper's client and server.
- [Losses that are terms of the guarantees](decisions/storage/terms-of-the-guarantees.md): in force. A loss that no protocol avoids stands in one table of the guarantees, with a test of its limit or its remedy.
- [A resumed machine halts](decisions/storage/vmclock.md): in force. Where the hypervisor counts resumes. The node then halts. Not tried on a real hypervisor.
- [Writing each event once](decisions/storage/write-once.md): in force. Yes, with pointers in the ledgers' files. It halves the disk's traffic, and takes a quarter of the CPU for writing.

## decisions/summaries

- [The counter table](decisions/summaries/counter-table.md): in force. Space-Saving with 6,144 entries, and small floor cells that absorb floods.
- [What an event costs its owner and its client](decisions/summaries/event-cost.md): in force. A batch is decoded once, and the client's cache misses overlap. Counting itself gained only 4%, and there is still no gate.
- [One latency recorder for a group, filled from cells](decisions/summaries/gk-from-cells.md): in force. One recorder for a group and region, whose steps come from fine cells. Later: Most values are now only counted in cells.
- [GK with the histogram, or the histogram alone](decisions/summaries/gk-or-histogram.md): in force. Yes; the histogram alone is a setting.
- [The latency summary](decisions/summaries/latency-summary.md): in force. None alone: GK and a histogram, intersected.
- [Counting a coded batch: pinned lists and blind cells, but no gate](decisions/summaries/pinned-and-blind.md): in force. Listed merchants are counted in an array, and most latencies in fine cells. Every other name goes to its shard's table. Later steps made it a little cheaper.
- [A second round of folding](decisions/summaries/second-round.md): partly overturned. Ask the shards again: first for bounds without names, then for a few names. Later: It must now end sooner, and also runs if a count is 1% wide.
- [Which tree for which summary](decisions/summaries/shape-policy.md): partly overturned. `kary:16` for counts, a chain for latency. Later: A cluster gains far less from it.
- [Spread 1, 16 or 256](decisions/summaries/spread.md): in force. 16: as cheap as 256, and tighter.
- [A tree for each summary, on a running cluster](decisions/summaries/trees-on-a-cluster.md): in force. Little. Flat is as good, and the policy stays for its bound on memory.
- [Views: one summary for labels, amounts and objectives](decisions/summaries/views.md): in force, but for counting by combination, which a bounded recorder has replaced. Bound tables, rows and units as the counter table does. Another entry says how the server uses it.

## decisions/testing

- [Tests that fail by chance](decisions/testing/chance-failures.md): in force. Sleeps that stood for conditions, shared ports, and the collector.
- [Checking answers exactly, and running clusters on one machine](decisions/testing/checking-and-local-clusters.md): in force. Keep every latency in four bytes, and find ranks digit by digit.
- [Faults that strike all nodes alike](decisions/testing/common-faults.md): in force. A preloaded library with an undo log, hostile senders in the record, and a second replay after each fault.
- [Running the stages of the full run side by side](decisions/testing/overlapping-stages.md): in force. The full run builds once, and runs the deterministic tests on idle processor time beside the tests that depend on real time.
- [A fair rival](decisions/testing/peer.md): in force. Flink on Kafka with three copies, tuned in its favour.
- [Keeping the quick tests quick](decisions/testing/quick-tests.md): in force. One seed for each scenario, not the two of sorting-the-tests, and the dearest classes only in the full run.
- [Running the storage protocol in the simulation](decisions/testing/simulated-storage.md): in force. It runs the real code over simulated bookies, and judges by what their disks have synced.
- [Sorting the tests](decisions/testing/sorting-the-tests.md): partly overturned. All but those tagged slow, with two seeds each, and one real cluster. Later: The stages of the full run overlap.
- [Recording and checking a fault run](decisions/testing/torture.md): in force. As sums of hashes for each session, group and window.

## decisions/time

- [The time has a floor in the metadata](decisions/time/time-floor.md): in force. A floor in the metadata, in place of the voters' files and the rules that read them.
- [The cluster's time](decisions/time/time.md): in force. A slow slew, or a leap after five minutes of unanimous clocks. It never goes back.

## decisions/voters

- [Changing the voters](decisions/voters/changing-voters.md): in force. Seats are fixed, and their holders change.
- [Four and six voters](decisions/voters/even-voters.md): in force. Four and six can. That overturns the odd numbers of five-voters.
- [A restored first voter waits for another machine](decisions/voters/first-voter-waits.md): in force. A single voter that starts again serves only once a storage node on another machine knows of no other voter, and one voter becomes three only once every storage member has noted it. Later: it also asks before each transaction.
- [Five voters by default, and adding voters](decisions/voters/five-voters.md): partly overturned. Five on five machines. Seats are added while all are stopped, which overturns their fixed number. Later: Five machines get four.
- [How soon the metadata store is back](decisions/voters/metadata-failover.md): in force. In about a second, after five waits were cut.
- [Voters that return with an old disk](decisions/voters/old-disk-voters.md): in force. An election needs one more promise while a voter is unproven.
- [What the voters cost an idle cluster](decisions/voters/quiet-voters.md): in force. Seven changes save a quarter of its wake-ups. The aim of 0.1 cores is missed.
- [A single voter asks before each transaction](decisions/voters/single-voter-asks-before-each-write.md): in force. Once another machine has storage, a single voter proposes nothing until one such has confirmed that it is still alone.
- [Any node stops voters that were superseded](decisions/voters/superseded-voters.md): partly overturned. Any node that knows their successors. Later: A first voter waits for a storage node.
- [All three copies with `copies = 3`, and four voters on five machines](decisions/voters/three-copies-and-four-voters.md): in force. With a spare machine, `copies = 3` takes all three copies for a receipt, and a new cluster of five machines gets four voters unless only five outlast every zone.
- [What a voter does when its disk fails](decisions/voters/voter-disks.md): in force. It takes no more writes, starts again, and first puts its log on disk anew.

## decisions/windows

- [One closing rule](decisions/windows/closing-rule.md): in force. By one rule of five sentences. No deadline of a result cuts it short.
- [`cut_short` follows from recorded facts](decisions/windows/cut-short-from-facts.md): in force. A window is marked when senders with over 1% of the recent events have not affirmed it, and nothing estimates a sender's habits.
- [Doubt names the sources that caused it](decisions/windows/doubt-by-source.md): in force since 0.7.
- [The rule for late events](decisions/windows/late-events.md): partly overturned. Into the oldest open window, and its receipt says so. Later: The grace is no longer given again after a takeover.
- [Three more facts for `cut_short`](decisions/windows/late-senders-and-backlogs.md): in force. A missing number and redated events count against a sender without watermarks, and a stated backlog adds to any session's weight.
- [A small sender that surges while it is missing](decisions/windows/small-senders-that-surge.md): partly overturned. The rule of 1% stays. A review found three of the four cases merely costly, and they mark windows now.
- [Waiting for OpenTelemetry's exporters](decisions/windows/waiting-for-exporters.md): in force. While the cluster takes spans, its grace is at least six seconds.
- [When does a window close?](decisions/windows/watermarks.md): partly overturned. When its senders are done, but for 0.1% of its events; and late if Magpie held them up. Later: One rule replaced its holds. Later: The 0.1% is gone.

## superseded

- [One rule for `cut_short`](superseded/cut-short-by-one-rule.md): superseded. When its senders owe over 1%. Silence counts as a sender's end only if every node affirms that it was open. The mark now follows from recorded facts.
- [Windows that were cut short](superseded/cut-short.md): superseded. Each seal logs who was still awaited and whether the group was interrupted, and the root judges the share. Later: One rule has replaced its accounts.
- [A port that falls behind asks for fewer batches](superseded/longer-intervals.md): superseded. A signal that comes in time replaced it. Each thread of the port doubled the interval while it was behind. One core then carried 16,000 sources.
- [Knowing a retried OpenTelemetry export](superseded/otlp-retries.md): superseded. By 80 bits of its hash, for six minutes. Overturned: each span is known by itself.
- [Dropping a span only on proof](superseded/pairing-by-proof.md): superseded. Only if ids and times both say so. Any other counts, with a doubt that the bounds allow for. Overturns the pairing by time. Each span is now judged alone.
- [Sharing a group's sessions](superseded/session-quota.md): superseded. Not under one name: a source may hold a tenth of what is free. Later: Now a third, in bytes, and tokens have shares too.
- [The server is over its size](superseded/the-server-is-over-its-size.md): superseded. The limit was withdrawn, and `contracts` is part of `server` again. The server had 88,260 lines then.

## measurements

- [Where a batch and an idle node spend their time](measurements/a-batch-and-an-idle-node.md): a measurement. The kernel has over half of a batch, and an idle node's cost is spread over thirty threads. No single step gains much, so most of the planned ones were not built.
- [Heap and direct memory over an hour](measurements/an-hours-soak.md): a measurement. On the two nodes that ran throughout, direct memory was level from minute 8, and the live heap within 11% of its mean from minute 18. One run of an hour cannot rule out a slow leak.
- [A backlog while the cores were idle](measurements/backlog-with-idle-cores.md): a measurement. The shared disk, credit's limit and the cold start.
- [No option makes the compilers cheaper for nothing](measurements/compilers.md): a measurement. None of nine did without a lasting cost. A restart of all is short of CPU throughout. Later: a list of callees gains a little. Pacing gains much more.
- [What the fixes of 0.5.0 cost in speed](measurements/cost-of-the-fixes-0-5.md): a measurement. Results come about 0.02 s later, for a few percent more CPU.
- [What the fixes cost](measurements/cost-of-the-fixes.md): a measurement. Nothing that shows on the servers, and about 9% of the senders' CPU.
- [What the second round on cost gave](measurements/cost-results.md): a measurement. A third less server CPU, and a third fewer bytes.
- [The summaries beside other libraries, at `644caa0`](measurements/earlier-comparisons.md): a measurement. 68 ns an event, where DataSketches took 98 to 198.
- [Version 0.4 on real machines](measurements/faults-on-real-machines.md): a measurement. What faults cost on real machines.
- [The figures of 0.6.0](measurements/figures-of-0-6.md): a measurement. The manual of 0.6.0 gave these, and "this release" is that one.
- [The first runs with faults on real machines](measurements/first-fault-runs.md): a measurement. It lost nothing in 105 faults, but a third of the takeovers were late.
- [Magpie 0.2 beside Flink on Kafka](measurements/flink-beside-0-2.md): a measurement. Magpie kept three copies then. A later one is of 0.6.
- [Magpie 0.6 beside Flink on Kafka](measurements/flink-beside-0-6.md): a measurement.
- [Forty machines after the work on the tail](measurements/forty-after-the-work-on-the-tail.md): a measurement.
- [Forty machines](measurements/forty-machines.md): a measurement. They held 50 M. Half of each machine went to the network's tunnels.
- [Where the time goes on forty machines, when the senders have room](measurements/forty-with-light-senders.md): an early measurement of 0.6.0, from an outside study before the work on speed for 0.7.
- [Half the CPU: where the bottleneck went](measurements/half-the-cpu.md): a measurement. From the client port to storage's wake-ups, and then evenly everywhere. The CPU fell to 0.5 to 0.6, and cold starts on slow hosts still fail.
- [Why three runs were late without a fault to explain it](measurements/late-without-a-fault.md): a measurement. Full cores, slow fresh memory, and one bug that keeps results 3.5 s late.
- [The live heap levels off when the cache of summaries is full](measurements/live-heap-levels-off.md): a measurement. No leak was found. The growth was the cache of stored summaries, which stops at 2% of the heap.
- [Measuring again after the rules for overload](measurements/measured-again.md): a measurement. No CPU, and up to 50 ms of freshness. No takeover at 86 to 89% busy.
- [What the extra work is near the limit](measurements/near-the-limit.md): an early measurement of 0.6.0, from an outside study. Its patches, in near-the-limit, are throw-away proofs.
- [One host after the work on the tail](measurements/one-host-after-the-work-on-the-tail.md): a measurement. One of the goals on one host is met.
- [What the network costs on forty machines](measurements/packets-and-bytes.md): a measurement. Mostly for packets, and not for bytes as the entry above guessed. Clients now send 8 bytes an event, and credit no longer exceeds the inbox.
- [A restored breakdown can have other rows, but its bounds hold](measurements/restored-breakdowns.md): a measurement. The difference that a tester saw was reproduced. Every bound held, on the original and on two restored clusters.
- [A restored rollup can have another top list, but its bounds hold](measurements/restored-rollup-bounds.md): a measurement. Every bound of four restored rollups held.
- [What the roll call costs](measurements/roll-call-cost.md): a measurement. Its cost for a node grows with the cluster, but is small at 40 nodes. Not changed.
- [The runs of 0.2 on many machines](measurements/runs-on-many-machines.md): a measurement. 100 M events a second; a machine among 40 carried 62% of one among five.
- [New seeds before the release of 0.3.0](measurements/seeds-before-the-release.md): a measurement. Five had late results: two from open bugs, and three because the check is stricter than the rules.
- [Form 6 and standbys that follow, against 0.5.0](measurements/speed-of-form-6-and-standbys.md): a measurement. A failure costs a quarter of the time that it did. The CPU is unchanged, where it should have halved.
- [What the cheaper parts add up to](measurements/speed-of-the-merged-code.md): a measurement. A failure at peak costs about a third of the time. No gain in CPU at the reference load, and a backlog at five times that.
- [Snapshots and staying clients, against 0.5.0](measurements/speed-with-snapshots.md): a measurement. The CPU fell by a fifth. A failure cost about twice what it did with standbys that followed all the time; that was traced and mended later.
- [What is left of a takeover, and why a patient compiler does not cure it](measurements/takeover-and-the-compilers.md): a measurement. The timeout, the wait for senders, and a replay that lacks a processor. A low priority for the JIT gains too little.
- [Ten machines at the target's rate for each](measurements/ten-machines.md): a measurement.
- [The table of faults, on one machine](measurements/the-table-of-faults.md): a measurement. A failure at 3 M events/s meets its goal, in one run. At 12 M, in three zones, with a slow machine and after a restart of all, the goals are missed.
- [From a crash of all until the nodes have joined](measurements/time-to-join.md): a measurement. In cold code and the JIT, and not in waits of the voters.
- [Where a close spends its time](measurements/tracing-the-close.md): a measurement. Half before the last seal. The fold now runs while the seal is written, and many regions on several threads.
- [The runs behind five defaults](measurements/trade-off-runs.md): a measurement. 160 runs before version 0.2.
- [Twenty nodes on one host, and a thousand machines on paper](measurements/twenty-nodes-and-a-thousand.md): a measurement of an older build, and an estimate.
- [Late results that nobody has traced](measurements/untraced-delays.md): a measurement. Late results on full processors that nobody has explained.
- [The baseline: v0.1.0](measurements/version-0-1.md): a measurement. Version 0.1 took 4.8 server cores for the reference load. Later runs are held against it.
- [Performance](measurements/version-0-2-on-real-machines.md): a measurement. Version 0.2 on real machines, healthy and under faults.
- [Version 0.3 on real machines](measurements/version-0-3-on-real-machines.md): a measurement. Version 0.3 on real machines.
- [What a late close waits for](measurements/what-a-late-close-waits-for.md): a measurement.
- [What is left of the CPU](measurements/what-is-left-of-the-cpu.md): a measurement. The servers take 0.8 of 0.5.0's CPU at 12 M events a second and 1.0 at 3 M, where the goals were 0.5 and 0.6. The profile is flat, and six small steps gained a few percent.
- [What the simulation's seeds reach](measurements/what-the-seeds-reach.md): a measurement. The rarest in 280 seeds of 100,000.
- [Where the time goes on forty machines](measurements/where-the-time-goes.md): a measurement.

## reviews

- [Attacks on the metadata](reviews/attacks-on-the-metadata.md): a review. An hour's attack found that it could, mostly with a copy of the cluster.
- [Every change in version 0.3.0](reviews/changes-in-0-3.md): a review. Every change, with its new fields and files.
- [What goes wrong elsewhere](reviews/complaints-about-other-systems.md): a review. Nine kinds of fault, each with the tests that rule it out here.
- [The last outside checks of 0.5](reviews/last-outside-checks-0-5.md): a review. Their recorded runs, what held, what was seen and not traced, and what was not tried.
- [An outside check of the promises, after the work on speed](reviews/outside-check-after-the-work-on-speed.md): done. It found three bugs, which are fixed. Nobody from outside has tried the last two fixes, but their scripts no longer show them.
- [An outside check of the answers of 0.7](reviews/outside-check-of-answers-0-7.md): done. It found five bugs and five small ones in the new bounds, and four checks that had become weaker.
- [An outside check of the fixes to backup, restore and export](reviews/outside-check-of-backups-0-7.md): a record. A tester who did not write the fixes found four bugs in them, which are fixed. The fixes of those were checked only with its scripts.
- [An outside check of form 6](reviews/outside-check-of-form-6.md): a review. Five runs with 7.5 million events, under kills, pauses and an upgrade, showed no lost or doubled event, no false bound, and no name in another token's list.
- [An outside check of inputs and memory, for 0.7](reviews/outside-check-of-inputs-0-7.md): its three finds are fixed. The small finds and leads below say which remain.
- [An outside check of marks, late events and spans](reviews/outside-check-of-marks-0-6.md): a review. A tester who wrote none of the code found six faults in a build shortly before 0.6.0 (c22a1f74), and no lost event.
- [An outside check of the promises of 0.6](reviews/outside-check-of-promises-0-6.md): a review. Four runs with 31 faults and 8.4 million events showed no lost or doubled event, no false bound and no changed result, and deliberate changes of 0.6 explain every complaint of the checker.
- [The outside check of release 0.6.0](reviews/outside-check-of-release-0-6.md): a review. No run lost or doubled a saved event, or broke a bound. One wrong report was found and fixed, one load that 0.5.0 took is now refused, and a day's breakdown just misses its goal.
- [An outside check of snapshots and views](reviews/outside-check-of-snapshots-and-views.md): a review, and only half done. No event was lost and no count was wrong in the two runs that ended. One short window could go unmarked, which is fixed. Two drills have no verdict.
- [An outside check of the spools of 0.7](reviews/outside-check-of-spools-0-7.md): done. It found six regressions, which are fixed. Its six scripts were run again on the fixes, and none showed its bug.
- [An outside check of the record under faults, after the first fixes of 0.7](reviews/outside-check-of-the-record-0-7.md): done. It found no new bug, and one wrong answer of 0.6.0 that was still there.
- [An outside check of the new views](reviews/outside-check-of-views-0-7.md): its three bugs are fixed, and two limits stay open.
- [Three outside checks of 0.6.0, and one of the first fixes](reviews/outside-checks-at-the-start-of-0-7.md): done. They found 14 bugs, and all are fixed. None lost or doubled an event that had a receipt. The leads below are still open.
- [An outside test of labels](reviews/outside-test-of-labels.md): a review. Someone who built none of it worked from the guide. Both goals were met, no bound or verdict was false, and two faults were fixed.
- [An independent review of the last changes of 0.4.0](reviews/review-of-0-4.md): a review. Reading found no loss. Nine scenarios or checks demand less.
- [Review of form 6, pinned counts and late owners](reviews/review-of-form-6-and-late-owners.md): a review. It found no loss of saved data. Some checks had been eased, and four cases that were terms of the guarantees are merely costly.
- [A third review of the changed tests, promises and proofs](reviews/review-of-later-tests-0-5.md): a review. Two tests had been eased, and were restored. One proof holds only for four machines.
- [A review of the tests that 0.5 replaced](reviews/review-of-replaced-tests-0-5.md): a review. Most were. It names the others, and what was done about them.
- [Review of the tests that 0.6 replaced](reviews/review-of-replaced-tests-0-6.md): a review. Three checks had been eased and several scenarios lost, and they are restored; five terms claimed more than is true; 0.5.0 reads the stored baseline rightly.
- [A review of the tests that were replaced for the answers, the views and one takeover](reviews/review-of-replaced-tests-0-7.md): done. Someone who had written none of these read them against 2f110f7e, and found five weaker checks. A second reader has made those strict again, and read the rest.
- [A review of the tests that changed with the work on speed](reviews/review-of-tests-after-the-work-on-speed.md): done. Two scenarios had been eased and were repaired. One demand is gone, and two checks are still weaker than before.
- [A second reader's check of replaced tests and of the voters' proofs](reviews/review-of-tests-and-proofs-0-5.md): a review. Eight checks had been eased, and were tightened again. Several proofs leave a fix to try.
- [Are the tests that changed with the closing rule as strict as before?](reviews/review-of-the-closing-rule-tests.md): a review. Most are, or a ruling covers them. Seven lost cases are back. The test of a longer grace is weaker, and hid that a deleted rule was needed.
- [A fourth review of the changed tests](reviews/review-of-the-last-tests-0-5.md): a review. A few had been eased, and have their strict forms as expected failures. It lists the bugs that lack one.
- [A review of the columns, the dictionary and the quick parsers](reviews/review-of-the-new-format.md): a review. A valid batch that was refused, and two smaller faults.
- [Are the changed tests as strict as those of 0.3.0?](reviews/review-of-the-quorum-tests.md): a review. Six checks were mended, and so was a bug of the time. One workload was made easier, which has been undone.
- [Does each rare fault have a fix or a proof, in each deployment?](reviews/review-of-the-rare-faults.md): a review. Most have. Five gaps were found, and one of them is closed.
- [Review of the tests that changed with the write-once store](reviews/review-of-the-write-once-tests.md): a review. Three lost cases are back, of which one shows an old bug. Reading found two faults of restores.
- [Suspected losses in storage, and what came of them](reviews/suspected-storage-losses.md): a review. Four. The counts of shared files held.
- [Suspicions that nobody has shown](reviews/suspicions.md): a review. A list of what reviewers noted by reading, and nobody has shown.

## bugs

- [Bugs that the tests found](bugs/before-0.3.md)
- [The bugs of versions 0.3 and 0.4](bugs/list-at-0.5.md)

## bugs/0.4/clients

- [The bridge passed over deleted records of an added partition in silence](bugs/0.4/clients/bridge-added-partition-deleted-records.md)
- [With `--since`, the bridge skipped old timestamps in an added partition](bugs/0.4/clients/bridge-added-partition-old-timestamps.md)
- [After a gap of 15 minutes the Kafka bridge stopped, and the way on lost or doubled records](bugs/0.4/clients/bridge-doubt.md)
- [A 502 or 504 from a proxy ended the Kafka bridge](bugs/0.4/clients/bridge-ends-on-502.md)
- [The bridge exits if its topic is missing for some seconds before it is made anew](bugs/0.4/clients/bridge-exits-between-topics.md)
- [The bridge exits if Kafka is away and the broker's name does not resolve](bugs/0.4/clients/bridge-exits-on-unresolved-broker.md)
- [The bridge read a history, missed a partition, stalled, or left TLS off](bugs/0.4/clients/bridge-first-minutes.md)
- [The bridge did not notice a new topic that was no longer than the old one](bugs/0.4/clients/bridge-misses-smaller-recreated-topic.md)
- [Records with odd region names stopped the Kafka bridge at every start](bugs/0.4/clients/bridge-poison-regions.md)
- [After a reset of the offsets, the bridge passed over deleted records of an added partition](bugs/0.4/clients/bridge-purge-after-reset.md)
- [The bridge sets a record aside if a field that it ignores repeats a key](bugs/0.4/clients/bridge-refuses-repeated-ignored-key.md)
- [After a reset of the offsets, `--since now` skips records in an added partition](bugs/0.4/clients/bridge-reset-skips-added-partition.md)
- [With `--since now`, a bridge that took over could skip records](bugs/0.4/clients/bridge-since-now-skips-records.md)
- [With a wrong clock, --in-doubt skip discarded the whole topic](bugs/0.4/clients/bridge-skip-discards-all.md)
- [The bridge skipped the first records of a topic that was made anew](bugs/0.4/clients/bridge-skips-recreated-topic.md)
- [A broker with stale metadata made the bridge skip records](bugs/0.4/clients/bridge-stale-topic-id.md)
- [The Kafka bridge took any 200 for a receipt](bugs/0.4/clients/bridge-takes-any-200-as-receipt.md)
- [After an upgrade, `--since now` skips records in a partition that was added meanwhile](bugs/0.4/clients/bridge-upgrade-skips-added-partition.md)
- [In an outage the client's buffer took four times its size](bugs/0.4/clients/buffer-heap.md)
- [Behind a very slow link, the Java client got no receipt any more](bugs/0.4/clients/client-starves-on-slow-link.md)
- [The client's README gave its timeout as 600 ms](bugs/0.4/clients/client-timeout-in-readme.md)
- [The Java client could wait 10 s for a silent node, and starved when the network became slow at once](bugs/0.4/clients/client-waits-ten-seconds.md)
- [A copy of the cluster sent its clients to a real node](bugs/0.4/clients/copy-names-real-node.md)
- [A node on a flapping link was given logs back](bugs/0.4/clients/flapping-link.md)
- [After one failed allocation, flush() said that all was saved](bugs/0.4/clients/flush-says-saved.md)
- [`magpie load` sent most events to another cluster, and counted them as saved](bugs/0.4/clients/load-sends-to-other-cluster.md)
- [A merchant's name in a URL could be taken for another](bugs/0.4/clients/name-of-another-merchant.md)
- [The client of 0.2 can move to another cluster](bugs/0.4/clients/old-client-strays.md)
- [A slow machine made `fold` report progress on three events](bugs/0.4/clients/progress-on-a-short-file.md)
- [record(null) threw](bugs/0.4/clients/record-null.md)
- [Refusals that a group noticed on waking hid its pause](bugs/0.4/clients/refusals-hide-a-pause.md)
- [Clients moved to another cluster, and counted their events as saved](bugs/0.4/clients/strays-to-other-cluster.md)
- [A suspend dated the buffered events of Python and Node later](bugs/0.4/clients/suspend-dates-events-later.md)
- [A passing error ended the client's thread, and close() then hung](bugs/0.4/clients/thread-dies.md)

## bugs/0.4/failover

- [Windows that were sealed together miscounted the sources behind them](bugs/0.4/failover/behind-in-windows-sealed-together.md)
- [After a stall of all nodes, a window that waited for a sender cost healthy owners their logs](bugs/0.4/failover/common-stall-moves-logs.md)
- [A new owner whose takeover kept failing held its log for 12 s](bugs/0.4/failover/failing-takeover-keeps-log.md)
- [On full processors live owners lost their logs](bugs/0.4/failover/full-processors.md)
- [`replace-voter` took a lagging voter for one that had caught up](bugs/0.4/failover/handover-drops-needed-copy.md)
- [A crash of all in the middle of a handover stopped the metadata for good](bugs/0.4/failover/handover-known-only-to-leaver.md)
- [An heir that has just had a long stall seals after the deadline](bugs/0.4/failover/heir-waits-out-own-stall.md)
- [A node whose compute threads hung kept its logs, and took more](bugs/0.4/failover/hung-compute-keeps-logs.md)
- [After a pause of all machines, the last to wake could lose a log](bugs/0.4/failover/last-to-wake-loses-log.md)
- [A node that had just restarted took its logs back while results were late](bugs/0.4/failover/log-moves-back-too-soon.md)
- [A dead node counted as silent where errors are not in English](bugs/0.4/failover/refusal-in-another-language.md)
- [Windows that came back stayed lost in the history](bugs/0.4/failover/returned-windows-stay-lost.md)
- [A short struggle of most machines moved all their logs](bugs/0.4/failover/short-struggle-moves-logs.md)
- [Logs that were slow to open on every node never came to rest](bugs/0.4/failover/slow-opening-starts-fight.md)
- [Bad links made standbys take logs from healthy owners](bugs/0.4/failover/split-fight.md)
- [After a publisher had hung, standbys slowed the new owners down](bugs/0.4/failover/standbys-compete-with-heirs.md)
- [Just after many claims, the standbys of a log could all leave the first place to another](bugs/0.4/failover/standbys-leave-first-place-empty.md)
- [A node that was stopping sealed windows that its senders could no longer reach](bugs/0.4/failover/stopping-node-seals.md)
- [A live node lost logs in the first seconds of a load that filled all processors](bugs/0.4/failover/sudden-load-moves-logs.md)
- [An heir that stalled earlier in the window does not keep its deadline](bugs/0.4/failover/troubled-heir-seals-late.md)

## bugs/0.4/history

- [A fast clock source expired data early](bugs/0.4/history/fast-clock-expires-early.md)
- [Blocks of over 3 MiB were not stored, although readers needed them](bugs/0.4/history/large-blocks-not-stored.md)
- [With an external ZooKeeper, the last node that was up could expire data early](bugs/0.4/history/last-node-expires-early.md)
- [A rollup calls a lost window `not_stored`](bugs/0.4/history/lost-window-called-not-stored.md)
- [With an external ZooKeeper, nothing expired while the first members were down](bugs/0.4/history/nothing-expires-without-first-members.md)
- [One node's shorter retention deleted everybody's events](bugs/0.4/history/one-node-shortens-retention.md)
- [A rollup of one window differed from its result](bugs/0.4/history/one-window-rollup-differs.md)
- [One peer's word could make the publisher delete all old results](bugs/0.4/history/peer-expiry-trims-results.md)
- [A range of results was refused if its first result expired just as it was asked for](bugs/0.4/history/range-at-expiry-gets-410.md)
- [A node that woke from a pause answered 404 to the replay of a published window](bugs/0.4/history/replay-404-after-pause.md)
- [A replay that was cut short looked whole over HTTP/1.0](bugs/0.4/history/replay-cut-silently.md)
- [A replay skipped entries after a failure to unpack one](bugs/0.4/history/replay-skips-after-failure.md)
- [A restore of the metadata can lack the newest segment](bugs/0.4/history/restore-lacks-last-segment.md)
- [The documented restore could replace the true manifests](bugs/0.4/history/restore-replaces-true-manifests.md)
- [A rollup got 410 if its window expired while it was read](bugs/0.4/history/rollup-refused-as-it-expires.md)
- [A summary was dropped because its result was large too](bugs/0.4/history/summary-crowded-out.md)
- [A node that older metadata did not know was told to empty its folder](bugs/0.4/history/unknown-node-told-to-erase.md)
- [verify --rollup passed windows that it did not check](bugs/0.4/history/verify-rollup-passes-unchecked.md)

## bugs/0.4/ingest

- [Requests whose callers hung up filled a node's heap](bugs/0.4/ingest/abandoned-reads-fill-heap.md)
- [Senders that gave up during an outage used up a node's connections](bugs/0.4/ingest/abandoned-sends-use-up-slots.md)
- [One bad link stops the exports that would have to cross it](bugs/0.4/ingest/bad-link-stops-forwarding.md)
- [A sender could hold a window for long by keeping its group's thread busy](bugs/0.4/ingest/busy-thread-earns-long-wait.md)
- [One valid batch of colliding merchant names stopped a group's thread](bugs/0.4/ingest/colliding-merchants-stall.md)
- [A copy of the cluster saved its events in the real one](bugs/0.4/ingest/copy-sends-to-real-nodes.md)
- [A try that may differ could vouch for a retired region](bugs/0.4/ingest/differing-try-vouches-for-region.md)
- [Different batches had the same digest, and the second got a false receipt](bugs/0.4/ingest/digest-shared-by-construction.md)
- [Empty batches got 409 once a group had forgotten old sessions](bugs/0.4/ingest/empty-batch-refused-for-good.md)
- [One source's large bodies starved light senders and results](bugs/0.4/ingest/flood-of-large-bodies.md)
- [Several floods left a lighter source no room to wait](bugs/0.4/ingest/floods-fill-the-waiting-room.md)
- [One lost entry stopped its group for good](bugs/0.4/ingest/lost-entry-no-way-out.md)
- [A session with a missing batch counted as done](bugs/0.4/ingest/missing-batch-counts-as-done.md)
- [An old refusal made a prompt answer look like a stall](bugs/0.4/ingest/old-refusal-counts-as-stall.md)
- [Receipts came from a node of another cluster](bugs/0.4/ingest/other-cluster-at-address.md)
- [A batch that was saved in part lost its other events](bugs/0.4/ingest/partly-withdrawn-batch-given-up.md)
- [Questions piled up at an owner that could not write](bugs/0.4/ingest/questions-pile-up-at-owner.md)
- [One event with a refused region could cost its whole batch](bugs/0.4/ingest/refused-region-costs-batch.md)
- [A retry could save events in any region](bugs/0.4/ingest/region-limit-bypass.md)
- [A very old retry in the other protocol counted twice](bugs/0.4/ingest/retry-in-other-protocol-counts-twice.md)
- [One window with many regions ended small publishers](bugs/0.4/ingest/small-publisher-out-of-memory.md)
- [The number of sources that were behind was wrong](bugs/0.4/ingest/sources-behind-miscounted.md)
- [A flood of tiny batches delayed results on their way to readers](bugs/0.4/ingest/tiny-batches-delay-readers.md)
- [A node that the metadata had forgotten could still be told to empty its folder](bugs/0.4/ingest/unregistered-node-told-to-erase.md)
- [A flood that waited for its turn kept out the other sources at its address](bugs/0.4/ingest/waiting-flood-fills-the-port.md)

## bugs/0.4/operations

- [Commands exited with 0 although their output could not be written](bugs/0.4/operations/commands-hide-unwritten-output.md)
- [--json printed control characters as they were](bugs/0.4/operations/control-characters-in-json.md)
- [`magpie demo` left files in the user's cache, and ran on when its output was closed](bugs/0.4/operations/demo-leaves-archive.md)
- [Three sentences in the documents were wrong](bugs/0.4/operations/documents-slips-api.md)
- [`verify --follow` ran on although its output could not be written](bugs/0.4/operations/follower-ignores-broken-output.md)
- [A change to appends left the format as it was](bugs/0.4/operations/format-not-raised.md)
- [`give-up` did nothing for a node that had dropped the role `storage`](bugs/0.4/operations/give-up-ignores-former-storage.md)
- [After a restore, give-up refused a node that the metadata had never known](bugs/0.4/operations/give-up-refuses-forgotten-node.md)
- [`give-up` failed when its node lost a connection to the voters](bugs/0.4/operations/give-up-tries-once.md)
- [`give-up` made the damaged voter trust its own disk](bugs/0.4/operations/give-up-trusts-bad-disk.md)
- [A host name with _ was accepted by the node, and by no caller](bugs/0.4/operations/host-with-underscore.md)
- [The launcher trusted a cache that other users could fill](bugs/0.4/operations/launcher-cache.md)
- [Without a UTF-8 locale, commands took a name for another](bugs/0.4/operations/names-garbled-by-locale.md)
- [A power cut just after an install left the host with empty files](bugs/0.4/operations/power-cut-after-install.md)
- [A power cut just after the first `cluster start` emptied the configurations](bugs/0.4/operations/power-cut-empties-local-configs.md)
- [Replacing the list of regions froze their limit](bugs/0.4/operations/regions-pin-limit.md)
- [A removed host was installed again, with its old tokens](bugs/0.4/operations/setup-keeps-removed-host.md)
- [magpie status always exited with 0](bugs/0.4/operations/status-exit-code.md)
- [`status` showed no short segments while nodes gave up the role storage](bugs/0.4/operations/status-hides-dropped-storage.md)
- [`status` does not say that results wait for lost windows](bugs/0.4/operations/status-hides-wait-for-lost-windows.md)
- [Five routes gave a status that their description lacked](bugs/0.4/operations/undocumented-400.md)

## bugs/0.4/results

- [A node whose log output blocked could not take over](bugs/0.4/results/blocked-log-output.md)
- [Overdue results took the last room on the disks](bugs/0.4/results/catch-up-takes-last-room.md)
- [A limited token could freeze a group's thread with colliding names](bugs/0.4/results/colliding-names-stall-groups.md)
- [The dashboard called a result lost that had only expired](bugs/0.4/results/dashboard-calls-expired-lost.md)
- [The dashboard called the counts of a partial result exact](bugs/0.4/results/dashboard-calls-partial-exact.md)
- [Some of the dashboard's charts lack the marks of delayed and redated windows](bugs/0.4/results/dashboard-charts-drop-marks.md)
- [The dashboard stated false bounds and hid dead nodes, and silent regions vanished](bugs/0.4/results/dashboard-false-bounds-and-dead-nodes.md)
- [A dashboard that is opened during a stall forgets the delay that it showed](bugs/0.4/results/dashboard-forgets-delay-it-saw.md)
- [A dashboard link that named a time showed the live window](bugs/0.4/results/dashboard-link-shows-live.md)
- [The dashboard took another cluster's results for its own, and said "Live" while they stalled](bugs/0.4/results/dashboard-live-on-other-cluster.md)
- [The dashboard said "Live" while no result came, if its node's clock was behind](bugs/0.4/results/dashboard-live-while-stalled.md)
- [A test of the dashboard forbade the page to look for a late result](bugs/0.4/results/dashboard-test-forbids-probes.md)
- [A test of the dashboard took flowing results for a cluster that had recovered](bugs/0.4/results/dashboard-test-races-election.md)
- [In a large cluster, the roll call can take a dead node for a silent one](bugs/0.4/results/dead-relay-counts-as-silent.md)
- [A publisher with two bad links lost its log for detours that led nowhere](bugs/0.4/results/detour-through-silent-node.md)
- [A storage node that was down passed the publisher's trial write](bugs/0.4/results/down-member-passes-trial.md)
- [A publisher that could store nothing gave up on every shard](bugs/0.4/results/empty-results-after-outage.md)
- [A group that always reported progress delayed results beyond the longest wait](bugs/0.4/results/endless-progress.md)
- [A window that was lost midway held all results for a minute](bugs/0.4/results/failing-rebuild-counts-as-progress.md)
- [Without a name server, the cluster could not fail over](bugs/0.4/results/failover-needs-name-server.md)
- [Behind a proxy that drops `Last-Event-ID`, the feed skipped results](bugs/0.4/results/feed-skips-behind-proxy.md)
- [`top` waited for ever for results that had expired](bugs/0.4/results/feed-waits-for-expired-results.md)
- [A node served the result of another cluster as its own](bugs/0.4/results/foreign-node-answers.md)
- [Reads of results that a node cannot reach hold up those that it can](bugs/0.4/results/hopeless-reads-hold-others-up.md)
- [The simulation's judge let only a new owner wait after a takeover](bugs/0.4/results/judge-forgets-other-groups.md)
- [A large result could not be read from a node with a small heap](bugs/0.4/results/large-result-unreadable.md)
- [`latest` could take over three seconds behind a relay that was cut off](bugs/0.4/results/latest-behind-a-cut-relay.md)
- [`latest` answered 410 after the end of the results log was given up](bugs/0.4/results/latest-called-gone.md)
- [With a long grace, `/metrics` never showed the answer](bugs/0.4/results/metrics-hide-answer-with-long-grace.md)
- [One unreadable result froze the answer in the metrics](bugs/0.4/results/metrics-stop-at-unreadable-result.md)
- [A new publisher begins the wait for silent groups again](bugs/0.4/results/new-publisher-waits-again.md)
- [Spans were refused before the alert that should warn of it](bugs/0.4/results/no-alert-before-spans-are-refused.md)
- [On busy processors, an outage held windows for minutes after its end](bugs/0.4/results/old-outage-holds-later-windows.md)
- [A new owner made the most overdue part last](bugs/0.4/results/oldest-part-made-last.md)
- [After a give-up, a window that had not ended was called lost](bugs/0.4/results/open-window-called-lost.md)
- [An outage of the results log puts a partial result off](bugs/0.4/results/outage-puts-partial-result-off.md)
- [One machine could hold most of the failure detector's panel](bugs/0.4/results/panel-on-one-machine.md)
- [After give-up, a window could be published a second time](bugs/0.4/results/published-again-after-give-up.md)
- [`latest` gave 503 everywhere although the voters had a quorum](bugs/0.4/results/publisher-without-session.md)
- [`magpie replay` and the dashboard stay with a node that lacks the role `api`](bugs/0.4/results/readers-stuck-on-node-without-api.md)
- [status said "ready" while the cluster refused every event](bugs/0.4/results/ready-while-full.md)
- [A replaced process took its logs back from its successor](bugs/0.4/results/replaced-process-takes-log-back.md)
- [With a short retention, results and summaries were trimmed late](bugs/0.4/results/results-trimmed-late.md)
- [More regions could be retired in a window's life than a result has room for](bugs/0.4/results/retiring-limit-by-own-file.md)
- [A second hang of the compute threads was found late](bugs/0.4/results/second-hang-found-late.md)
- [A second pause of all nodes used up the wait for the senders](bugs/0.4/results/second-pause-ends-wait.md)
- [After a long outage of the network, results were empty that could have been complete](bugs/0.4/results/short-allowance-empties-results.md)
- [Short outages of the results log that keep coming put a partial result off for as long](bugs/0.4/results/short-outages-put-partial-result-off.md)
- [Folds that stayed slow sent the logs round every two minutes](bugs/0.4/results/slow-folds-go-round-again.md)
- [A stream never got past a result that was given up](bugs/0.4/results/stream-stops-at-lost-result.md)
- [Without a quorum of voters, most nodes refused results that they could reach](bugs/0.4/results/stream-stops-without-quorum.md)
- [`magpie top` listens to one node alone if that had not joined when it began](bugs/0.4/results/top-listens-to-one-node.md)
- [A publisher did not notice that hung disks worked again](bugs/0.4/results/trials-stop-after-hang.md)

## bugs/0.4/security

- [The drill of certificates blamed a rolling restart for an earlier backlog](bugs/0.4/security/certificates-drill-blames-restart.md)
- [Beside an external BookKeeper, a new voter with another port was out of reach](bugs/0.4/security/heir-dialled-without-tls.md)
- [Many tokens, or one source, could use up the room for what is dated far ahead](bugs/0.4/security/many-tokens-fill-room-ahead.md)
- [Replacing the authority locked out every running client](bugs/0.4/security/new-authority-locks-out.md)
- [A revoked token stayed valid if two commands changed the file at once](bugs/0.4/security/parallel-revoke-keeps-token.md)
- [A power cut brought a revoked token back](bugs/0.4/security/power-cut-undoes-revoke.md)
- [A token that was revoked through a symbolic link stayed valid](bugs/0.4/security/revoke-through-link-keeps-token.md)
- [A revoked token still saved batches on an open connection](bugs/0.4/security/revoked-token-still-saves.md)
- [A page on another port of the same host could administer a cluster](bugs/0.4/security/same-site-page-administers.md)
- [With BoringSSL, the client did not say that a certificate was the trouble](bugs/0.4/security/tls-error-message.md)
- [With TLS, build() crashed under older versions of Netty](bugs/0.4/security/tls-older-netty.md)
- [A token's file that was empty for a moment stopped `top` and the bridge](bugs/0.4/security/token-file-rewrite-kills-feed.md)
- [One token could use up the room for batches that are dated ahead](bugs/0.4/security/token-fills-room-for-batches-ahead.md)
- [A token could run far ahead of its rate](bugs/0.4/security/token-runs-ahead-of-rate.md)

## bugs/0.4/spans

- [One bad link stopped all of a node's exports](bugs/0.4/spans/bad-link-stops-all-exports.md)
- [Equal entries of a trace export counted once if their spans had no ids](bugs/0.4/spans/equal-entries-without-ids.md)
- [A gzip body with very many members got 503](bugs/0.4/spans/gzip-many-members.md)
- [A large trace export got 429 at every try](bugs/0.4/spans/large-export-never-saved.md)
- [Nested server spans in separate exports counted twice](bugs/0.4/spans/nested-spans-apart.md)
- [Nested spans counted twice across a step of their host's clock](bugs/0.4/spans/nested-spans-clock-step.md)
- [A sender could put off a change of the span attributes for ever](bugs/0.4/spans/sender-freezes-span-attributes.md)
- [Two sources could count as one](bugs/0.4/spans/sources-reporting-not-exact.md)
- [An export counted twice through nodes with different `[otlp]` settings](bugs/0.4/spans/span-attributes-differ.md)
- [Spans that were dated ahead could stall a seal](bugs/0.4/spans/spans-dated-ahead-stall-a-seal.md)
- [Spans that come again in other company count again](bugs/0.4/spans/spans-in-other-company.md)
- [Two bad links can stop all of a node's exports](bugs/0.4/spans/two-bad-links-stop-exports.md)
- [`magpie verify` called a true result false after spans were retried in other company](bugs/0.4/spans/verify-fails-regrouped-spans.md)

## bugs/0.4/storage

- [A node stays connected to the wrong member after an address has changed hands](bugs/0.4/storage/address-passes-to-another-member.md)
- [A large disk that another program had filled was rationed at once](bugs/0.4/storage/ballast-counts-as-spent.md)
- [A storage node that stopped cleanly reported a disk error](bugs/0.4/storage/clean-stop-reports-disk-error.md)
- [A disk from a restore drill overwrote the good voters](bugs/0.4/storage/copied-cluster-disk-wins.md)
- [All copies of a segment could come to lie on one machine](bugs/0.4/storage/copies-on-one-machine.md)
- [A copy of the cluster took over the real logs in an external BookKeeper](bugs/0.4/storage/copy-writes-to-external-bookkeeper.md)
- [A crash brought back tombstones that had been replaced](bugs/0.4/storage/crash-restores-tombstones.md)
- [A deleted ledger came back with entries from before its deletion](bugs/0.4/storage/deleted-ledger-comes-back.md)
- [Draining several nodes at once could move one log more than it had to](bugs/0.4/storage/drain-moves-a-log-too-many.md)
- [A segment that stayed empty could be reported as lost](bugs/0.4/storage/empty-segment-reported-lost.md)
- [Two writers were both let past a log's anchor](bugs/0.4/storage/external-anchor-race.md)
- [A new ledger in an external BookKeeper inherited a forgotten one's entries](bugs/0.4/storage/external-ledger-id-reused.md)
- [Ledgers that an external BookKeeper had moved were reported lost](bugs/0.4/storage/external-moved-ledgers.md)
- [An old disk in an external BookKeeper lost acknowledged entries](bugs/0.4/storage/external-old-disk.md)
- [A silent bookie turned entries that could be found into a gap](bugs/0.4/storage/external-search-gives-up.md)
- [The seats of a foreign note stayed on disk after the node had forgotten them](bugs/0.4/storage/forgotten-note-stays-on-disk.md)
- [A full manifest ended its log for good](bugs/0.4/storage/full-manifest.md)
- [A replay of lost events asked to be tried again](bugs/0.4/storage/lost-replay-retryable.md)
- [A segment that the metadata has lost was deleted without a sign](bugs/0.4/storage/lost-segment-deleted-silently.md)
- [An index that was deleted as soon as it was made was never missed](bugs/0.4/storage/new-index-deleted-unnoticed.md)
- [A store that was out of inodes kept what had expired](bugs/0.4/storage/no-inodes-keeps-garbage.md)
- [`drain` and `give-up` let a node go that was still needed](bugs/0.4/storage/node-let-go-too-early.md)
- [A running node held on to manifests that the metadata had lost](bugs/0.4/storage/node-remembers-lost-manifest.md)
- [A node with one copy could join a cluster that keeps three](bugs/0.4/storage/one-copy-node-joins.md)
- [A read could return an entry of another cluster's log](bugs/0.4/storage/plain-reads-name-no-addressee.md)
- [A former member joined a segment again without reading its old copy](bugs/0.4/storage/rejoined-copy-unchecked.md)
- [A resumed bookie dropped the last copy of entries](bugs/0.4/storage/resumed-bookie-drops-last-copy.md)
- [A resumed node took old answers for those to its new requests](bugs/0.4/storage/resumed-forwarder-false-receipts.md)
- [A publisher that is resumed from a snapshot names an old result as the latest](bugs/0.4/storage/resumed-publisher-stale.md)
- [A resumed writer could still add to a segment that it had closed](bugs/0.4/storage/resumed-writer-escapes-tail.md)
- [A resumed writer added to a segment that it had closed](bugs/0.4/storage/resumed-writer-forgets-roll-over.md)
- [A node that had returned since it was given up was still not waited for](bugs/0.4/storage/returned-node-stays-given-up.md)
- [A segment that comes of age during a stall makes results later still](bugs/0.4/storage/roll-over-doubles-stall.md)
- [Storage believed metadata that had gone back in time](bugs/0.4/storage/second-line.md)
- [An entry with a damaged slot could pass its check](bugs/0.4/storage/short-read-passes.md)
- [A log waited for ever for a signpost that could not be written](bugs/0.4/storage/signpost-never-written.md)
- [Results stayed late for a long time after full disks had been given room](bugs/0.4/storage/slow-catch-up-with-room.md)
- [A bookie on the smaller side of a split believed that it was in touch](bugs/0.4/storage/split-bookie-seems-in-touch.md)
- [A clean stop just after the journal was deleted lost the last entries](bugs/0.4/storage/stop-after-deleted-journal.md)
- [A store that stopped on a full disk never deleted what had expired](bugs/0.4/storage/stopped-store-keeps-garbage.md)
- [A storage node did not notice that some of its files were deleted](bugs/0.4/storage/storage-files-deleted-unnoticed.md)
- [A tail's file was overlooked after very many starts](bugs/0.4/storage/tail-with-long-id.md)
- [Tombstones hid the entries of a node that returned](bugs/0.4/storage/tombstone-hides-entry.md)
- [A twin's objection left the real node written off](bugs/0.4/storage/twins-objection-stays.md)
- [The documents described `copies = 2`, which no node accepts](bugs/0.4/storage/two-copies-documented.md)
- [A storage node copied another branch's manifests over its own](bugs/0.4/storage/unchecked-manifest-copy.md)
- [One unreadable block kept a node's store down for good](bugs/0.4/storage/unreadable-index.md)
- [Old segments filled a small node in a new zone](bugs/0.4/storage/zone-move-fills-new-node.md)

## bugs/0.4/testing

- [The audit's judges did not know `not_stored`](bugs/0.4/testing/audit-not-stored.md)
- [The audit broke its table, and blamed the cluster for a suspended machine](bugs/0.4/testing/audit-report.md)
- [A test waited for connections to members that the writer had left](bugs/0.4/testing/crowd-test-keeps-stale-members.md)
- [A test of damaged journals expected logs to be evened out while results stood still](bugs/0.4/testing/damaged-journal-test-expects-even-shares.md)
- [A sender with a slow clock counted as punctual after an outage](bugs/0.4/testing/late-seeds.md)
- [A test of leftover files did not repeat a write that lost its connection](bugs/0.4/testing/leftover-test-writes-once.md)
- [Some checks had been loosened since 0.2.0](bugs/0.4/testing/softened-checks.md)
- [A test of tombstones waited for a repair that needed a writer](bugs/0.4/testing/tombstone-test-races-write-off.md)
- [The torture failed by its own fault for about half of all seeds](bugs/0.4/testing/torture-regions-stay-full.md)

## bugs/0.4/time

- [One bad disk undid a leap that another voter had missed](bugs/0.4/time/bad-disk-undoes-missed-leap.md)
- [Repeated jumps of a clock source added up](bugs/0.4/time/clock-jumps-add-up.md)
- [A voter that has missed a leap takes the time back](bugs/0.4/time/cut-off-voter-undoes-leap.md)
- [The disk of a drill moved the real cluster's time](bugs/0.4/time/drill-disk-moves-time.md)
- [Giving up a voter could not revive two whose clocks disagreed](bugs/0.4/time/give-up-with-clocks-apart.md)
- [A leap is lost with one of the two voters that knew of it](bugs/0.4/time/last-witness-drops-leap.md)
- [A small step of the clocks could restart the wait for a leap minutes later](bugs/0.4/time/leap-countdown-restarts-late.md)
- [The time leapt against a live voter whose clock was right](bugs/0.4/time/leap-despite-live-voter.md)
- [A crash of all nodes just after a leap took the time back](bugs/0.4/time/leap-forgotten-after-crash.md)
- [A leap was lost if the voter that made it crashed at once](bugs/0.4/time/leaper-crashes-first.md)
- [A member at a voter's address counted as that voter's clock](bugs/0.4/time/member-counts-as-a-voters-clock.md)
- [With an external ZooKeeper, a cluster never started once most of its first members were gone](bugs/0.4/time/no-time-without-first-members.md)
- [A node that starts beside a paused voter can set the cluster's time back](bugs/0.4/time/paused-voter-sets-time-back.md)
- [A host with a slow clock and no instance id lost every span](bugs/0.4/time/slow-clock-without-a-source.md)
- [A step of the machine's clock failed the end-to-end tests](bugs/0.4/time/tests-need-a-steady-clock.md)
- [A node that was founding another cluster could move this cluster's time](bugs/0.4/time/time-from-a-stranger.md)
- [An upgrade within one format forgot the cluster's time](bugs/0.4/time/upgrade-forgets-time.md)

## bugs/0.4/voters

- [After add-voters, one old disk made all five voters wait](bugs/0.4/voters/added-voters-wait-beside-old-disk.md)
- [Deleting all logs of the running voters lost the metadata](bugs/0.4/voters/all-voter-logs-deleted.md)
- [A voter that stopped as it caught up counted as damaged](bugs/0.4/voters/catch-up-counts-as-damage.md)
- [A drill's metadata was believed once it was 64 runs ahead](bugs/0.4/voters/drill-ahead-by-many-runs.md)
- [One disk from a drill won, if the cluster had stood still meanwhile](bugs/0.4/voters/drill-beside-stopped-cluster.md)
- [A drill cannot give up a voter that has ever moved](bugs/0.4/voters/drill-cannot-give-up-moved-voter.md)
- [A drill's disk served its own entries under the cluster's ledger id](bugs/0.4/voters/drill-ledger-has-same-id.md)
- [A drill from a snapshot of running nodes exited](bugs/0.4/voters/drill-meets-running-original.md)
- [The drill of a live ZooKeeper restore did not restart nodes](bugs/0.4/voters/drill-misses-restart.md)
- [Any node could pass the seats of a restore drill to the real voters](bugs/0.4/voters/drill-seats-from-another-node.md)
- [A drill at other addresses took the seats of the running cluster](bugs/0.4/voters/drill-takes-running-seats.md)
- [A handover in a drill could unseat a real voter](bugs/0.4/voters/drill-unseats-real-voter.md)
- [A drill wrote into the real cluster's ledgers](bugs/0.4/voters/drill-writes-to-real-bookie.md)
- [A jump of one clock source sealed the future](bugs/0.4/voters/elapsed-time-jump.md)
- [After a long split, the election slept for up to two minutes](bugs/0.4/voters/election-sleeps-after-split.md)
- [Voters whose folders were emptied as they ran could found a new cluster](bugs/0.4/voters/emptied-folder-loses-list-of-voters.md)
- [A replaced process could prove that it owned a log](bugs/0.4/voters/epoch-of-a-replaced-process.md)
- [Erased founders founded a second cluster, whose nodes then entered the first](bugs/0.4/voters/erased-founders-refound.md)
- [With an external BookKeeper, metadata that goes back loses the newest segments](bugs/0.4/voters/external-old-metadata.md)
- [A voter that listed five voters in a cluster of three exited](bugs/0.4/voters/five-voters-listed-exits.md)
- [A voter with another cluster's disk replaced the metadata](bugs/0.4/voters/foreign-disk-replaces-metadata.md)
- [An earlier cluster's note kept a voter from voting](bugs/0.4/voters/foreign-note-unseats-voter.md)
- [A node kept going back to a voter whose large packets were lost](bugs/0.4/voters/heir-stuck-on-black-holed-voter.md)
- [A hole in a voter's log went unnoticed after 255 elections](bugs/0.4/voters/hole-after-many-elections.md)
- [An idle bookie refused appends while the voters had no quorum](bugs/0.4/voters/idle-bookie-needs-voters.md)
- [A lagging voter passed on the seats of a drill](bugs/0.4/voters/lagging-voter-passes-drill-seats.md)
- [One node whose large packets were lost stalled all results](bugs/0.4/voters/large-packets-stall.md)
- [A snapshot that another history left in a voter's folder replaced the metadata](bugs/0.4/voters/leftover-snapshot-replaces-metadata.md)
- [After the loss of a node's folder, cluster start turned TLS off and reset the retention](bugs/0.4/voters/lost-folder-resets-config.md)
- [Results that were given up are published again if the time has gone back](bugs/0.4/voters/lost-results-and-time-set-back.md)
- [A voter with a new epoch and an old log overwrote the good voters](bugs/0.4/voters/new-epoch-old-log.md)
- [A retired founder's old disk revived the past under the cluster's id](bugs/0.4/voters/old-founder-revives-past.md)
- [Running nodes of an earlier release write into a new cluster's metadata](bugs/0.4/voters/old-nodes-write-into-new-cluster.md)
- [A configuration could change the number of voters](bugs/0.4/voters/one-voter-forks-cluster.md)
- [A voter whose logs overlapped led with metadata that had gone back](bugs/0.4/voters/overlapping-voter-logs.md)
- [A voter's purge could delete the log that it was writing](bugs/0.4/voters/purge-deletes-open-log.md)
- [Each batch with a refused region cost the voters a vote](bugs/0.4/voters/refused-region-floods-voters.md)
- [A voter whose host got another name was taken for a copy](bugs/0.4/voters/renamed-voter-taken-for-copy.md)
- [The status called a disk repaired while its voter was still empty](bugs/0.4/voters/repaired-before-voter.md)
- [A voter's replacement could stay unreachable for good](bugs/0.4/voters/replacement-loses-its-address.md)
- [A restored founder that started last never found the cluster](bugs/0.4/voters/restored-founder-left-behind.md)
- [A leader that was resumed from a snapshot served without committed writes](bugs/0.4/voters/resumed-leader-two-versions.md)
- [A running voter loaded files that it had not written](bugs/0.4/voters/running-voter-loads-foreign-files.md)
- [A voter that moved took the cluster for a copy if it knew the others by second names](bugs/0.4/voters/second-name-looks-like-copy.md)
- [A small node could be given a vote](bugs/0.4/voters/small-node-takes-seat.md)
- [One flipped bit in a voter's snapshot lost committed metadata](bugs/0.4/voters/snapshot-fallback-hole.md)
- [A snapshot under a wrong name made a voter skip writes](bugs/0.4/voters/snapshot-name-skips-writes.md)
- [A stall of the machine failed the tests of voters](bugs/0.4/voters/stall-fails-voter-tests.md)
- [A node never learnt a voter's address that was changed in all voters' configurations](bugs/0.4/voters/unseen-move.md)
- [One bad block kept a voter from serving](bugs/0.4/voters/voter-file-unreadable.md)
- [A voter went on voting into a log that was deleted](bugs/0.4/voters/voter-files-deleted-unnoticed.md)
- [The voters' own log took the last room of full disks](bugs/0.4/voters/voter-log-takes-last-room.md)
- [A running voter did not notice that some of its files were deleted](bugs/0.4/voters/voter-loses-some-files.md)
- [On busy processors the voters kept deposing their leader](bugs/0.4/voters/voters-churn-under-load.md)
- [A new node was refused if it listed the voters under other names](bugs/0.4/voters/voters-listed-under-other-names.md)
- [`give-up` could make another cluster's voter trust its disk](bugs/0.4/voters/vouch-reaches-other-cluster.md)

## bugs/0.4/windows

- [A long backlog of results could fail to shrink](bugs/0.4/windows/backlog-does-not-shrink.md)
- [Results of a backlog lacked groups that were at work](bugs/0.4/windows/backlog-lacks-working-groups.md)
- [The backlog of a window that was published as partial was redated](bugs/0.4/windows/backlog-of-partial-window-redated.md)
- [The deadline of a result cuts the wait for a backlog short](bugs/0.4/windows/deadline-cuts-backlog.md)
- [A new cluster marked its first windows as cut short](bugs/0.4/windows/first-windows-cut-short.md)
- [A longer grace put the deadline of a result off](bugs/0.4/windows/grace-puts-deadline-off.md)
- [After all disks had hung, the senders' backlog was redated](bugs/0.4/windows/hung-disks-redate-backlog.md)
- [A sender that stayed live by empty batches was not awaited](bugs/0.4/windows/idle-sender-not-awaited.md)
- [A sender that has never been on time can pass for punctual](bugs/0.4/windows/late-sender-passes-for-punctual.md)
- [A light sender got 429 while another source flooded its group](bugs/0.4/windows/light-sender-refused-under-flood.md)
- [With a grace of over 7 s, one node's fault makes a result late](bugs/0.4/windows/long-grace-misses-deadline.md)
- [A backlog that came in paced steps was taken to have ended](bugs/0.4/windows/paced-backlog-cut-short.md)
- [Pacing held up a light sender with several bodies](bugs/0.4/windows/pacing-refuses-light-sender.md)
- [An owner that had to open its log again escaped the deadline of a result](bugs/0.4/windows/reopened-log-escapes-deadline.md)
- [A sender that tried the failed node again missed its window](bugs/0.4/windows/retry-after-failover-redated.md)
- [In a large cluster, the roll call made a node talk to all others](bugs/0.4/windows/roll-call-asks-every-node.md)
- [Healthy groups that waited for senders made a partial result late](bugs/0.4/windows/roll-call-delays-partial-result.md)
- [On busy processors, one sender can keep every result 3.5 s late](bugs/0.4/windows/short-pauses-keep-results-late.md)
- [After a clean stop, a sender could hold a window for ten seconds](bugs/0.4/windows/stop-lets-sender-hold-window.md)
- [Windows that lacked stranded senders were not marked as cut short](bugs/0.4/windows/stranded-senders-forgotten.md)
- [Senders that were slow to leave an isolated node missed their window](bugs/0.4/windows/stranded-senders-redated.md)
- [A replaced process marked its successor as leaving](bugs/0.4/windows/successor-marked-as-leaving.md)
- [A token file that was cut short was believed](bugs/0.4/windows/token-file-cut-short.md)
- [Senders without a visible source waited for each other](bugs/0.4/windows/unnamed-senders-share-a-window.md)
- [After a short outage, a gap ends the wait for a backlog without watermarks](bugs/0.4/windows/young-backlog-cut-short.md)

## bugs/0.5/clients

- [Python and Node went on dating batches by an offset that a receipt had disproved](bugs/0.5/clients/batches-cut-by-disproved-offset.md)
- [A bridge with other `--field` options lost the records of an inherited batch](bugs/0.5/clients/bridge-field-change-loses.md)
- [With `--since now` and a silent node, the bridge skipped its first ten seconds](bugs/0.5/clients/bridge-late-ends-skip-records.md)
- [The bridge counted records again once its offsets were gone](bugs/0.5/clients/bridge-lost-offsets-count-again.md)
- [With `--since now`, an open transaction brought a partition's history into the present](bugs/0.5/clients/bridge-open-transaction-reads-history.md)
- [While the cluster was away, the bridge filled its heap and exited](bugs/0.5/clients/bridge-outage-fills-heap.md)
- [A rebalance during an outage made the bridge run out of memory](bugs/0.5/clients/bridge-rebalance-fills-heap.md)
- [Records with many refused regions stalled the bridge](bugs/0.5/clients/bridge-refused-regions-stall.md)
- [The bridge looked for further nodes only when it started](bugs/0.5/clients/bridge-seeks-nodes-once.md)
- [After Kafka had lost a partition's last records, the bridge skipped as many new ones](bugs/0.5/clients/bridge-skips-after-truncation.md)
- [One paused node stalled the bridge for ten seconds](bugs/0.5/clients/bridge-waits-out-paused-node.md)
- [A clean stop sometimes logged an error](bugs/0.5/clients/error-logged-at-a-stop.md)
- [A Java client that closed just after a refusal marked whole windows](bugs/0.5/clients/java-close-marks-windows.md)
- [`load --csv` misdated events if it had more sources than open files](bugs/0.5/clients/load-runs-out-of-files.md)
- [`load --csv` misdated the first events of a large unsorted file](bugs/0.5/clients/load-unsorted-misdates.md)
- [A Node process never ended if a node's first address failed](bugs/0.5/clients/node-client-never-exits.md)
- [Node's `close`, used as a signal's listener, gave up after a millisecond](bugs/0.5/clients/node-close-takes-signal.md)
- [The Node client closed for good although its process went on](bugs/0.5/clients/node-closes-at-before-exit.md)
- [A node did not start if the temporary folder was `noexec`](bugs/0.5/clients/noexec-temporary-folder.md)
- [A valid event is refused if a field that should be ignored exceeds the JSON parser's limits](bugs/0.5/clients/parser-limits-in-ignored-fields.md)
- [After a pause, a node stated the time from before it](bugs/0.5/clients/paused-node-states-past.md)
- [The end of a `with Pool()` block lost its workers' last events, in silence](bugs/0.5/clients/pool-kills-workers-with-events.md)
- [Python's `close()` in a signal handler could stall, and drop what was pending](bugs/0.5/clients/python-close-in-handler-stalls.md)
- [The Python client closed before other exit handlers had recorded](bugs/0.5/clients/python-closes-before-exit-handlers.md)
- [The Python client logged its loss at the exit only after logging had shut down](bugs/0.5/clients/python-exit-loss-unlogged.md)
- [A fork during the Python client's first lookup hung the workers](bugs/0.5/clients/python-fork-copies-lock.md)
- [A worker of `multiprocessing` lost its last events if its module used the client at import](bugs/0.5/clients/python-import-hides-worker.md)
- [Importing the Python client let a program clean up before its children had ended](bugs/0.5/clients/python-import-reorders-exit.md)
- [On Python 3.12.1 a client sent nothing if its first event followed the main thread's end](bugs/0.5/clients/python-no-thread-at-shutdown.md)
- [A Python client that was passed to a worker was never closed there](bugs/0.5/clients/python-passed-client-never-closed.md)
- [A Python worker closed its client while its threads still recorded](bugs/0.5/clients/python-worker-closes-early.md)
- [With a refused region, Python and Node sent batches as fast as they were answered](bugs/0.5/clients/refusal-hastens-next-batch.md)
- [Many refused regions made a client drop its good events](bugs/0.5/clients/refused-regions-starve-client.md)
- [A report's CSV held senders' formulas and escape codes](bugs/0.5/clients/report-holds-formulas.md)
- [Python's SDK dropped every export that got 429](bugs/0.5/clients/sdk-drops-429.md)
- [Python and Node followed a host's clock while it was slewed](bugs/0.5/clients/slewed-clock-misdates.md)
- [One slow greeting made Python and Node misdate 20 s of events](bugs/0.5/clients/slow-greeting-misdates.md)
- [Clients threw away every event after their source was tied to another token](bugs/0.5/clients/tied-token-drops-events.md)
- [uvicorn's graceful stop lost a Python client's last events](bugs/0.5/clients/uvicorn-stop-loses-events.md)

## bugs/0.5/failover

- [A fourth member that had once been awaited was never awaited again](bugs/0.5/failover/fourth-member-not-awaited.md)
- [A leaver could go while the only other voter had its writes only in memory](bugs/0.5/failover/leaver-goes-before-handover-is-saved.md)
- [A drained fourth member was struck off before the other three were whole](bugs/0.5/failover/leaver-struck-off-early.md)
- [A standby took the log from a healthy owner, and the window's wait began anew](bugs/0.5/failover/move-restarts-wait.md)
- [After `replace-voter`, new ports stranded a voter unless the files named the heir](bugs/0.5/failover/rollout-needs-heir-in-files.md)
- [A log could wait for nodes that had been called drained](bugs/0.5/failover/takeover-waits-for-drained-nodes.md)

## bugs/0.5/history

- [A restore that was aborted at once left a log without a writer](bugs/0.5/history/aborted-restore-never-whole.md)
- [A backup could not mend files whose windows the cluster still had](bugs/0.5/history/backup-cannot-mend.md)
- [A backup deleted summaries that its history never got](bugs/0.5/history/backup-drops-kept-summaries.md)
- [A backup dropped single windows that a restore could still need](bugs/0.5/history/backup-drops-needed-windows.md)
- [A backup sought its oldest summary by folding the last 400 days](bugs/0.5/history/backup-folds-whole-past.md)
- [A backup never got windows that were restored after its first run](bugs/0.5/history/backup-omits-restored.md)
- [A backup never asked again for a window that was lost during one run](bugs/0.5/history/backup-skips-returned.md)
- [A backup took a proxy's 404 for a cluster without summaries](bugs/0.5/history/backup-takes-404-for-old-cluster.md)
- [Two threads hung for ever in the initializers of two classes](bugs/0.5/history/class-init-deadlock.md)
- [A node that was cut off denied restored windows](bugs/0.5/history/cut-off-node-denies-restore.md)
- [A deposed publisher could mix two backups in one restore](bugs/0.5/history/deposed-publisher-mixes-restores.md)
- [The history lacked windows if one lost set came back while another was lost](bugs/0.5/history/history-drops-returned-set.md)
- [After a shorter retention, the cluster never became whole again](bugs/0.5/history/history-log-never-whole.md)
- [With many regions, an hour was left out of the history for good](bugs/0.5/history/hour-never-stored.md)
- [A range called windows expired that were kept](bugs/0.5/history/kept-windows-called-expired.md)
- [A later backup run that was killed made the whole folder need `--skip-damaged`](bugs/0.5/history/killed-backup-blocks-restore.md)
- [A summary of over 3 MiB was not stored](bugs/0.5/history/large-summary-not-stored.md)
- [A lost restored piece hid the finer ones that remained](bugs/0.5/history/lost-restored-piece-hides-parts.md)
- [Many queries at once could stop a small node](bugs/0.5/history/queries-stop-small-node.md)
- [A query blamed shards for windows that expired while it ran](bugs/0.5/history/query-blames-shards-for-expiry.md)
- [A query called restored windows `before_first`](bugs/0.5/history/query-calls-restored-before-first.md)
- [A query called a window whole that an outage had cut short](bugs/0.5/history/query-hides-cut-short.md)
- [After a longer retention, ranges over deleted restored history got 503](bugs/0.5/history/raised-retention-breaks-restored-ranges.md)
- [`replay` failed at a cut-off node, although a good one was named](bugs/0.5/history/replay-stays-with-cut-off-node.md)
- [A restore did not compare the events of the hours that it read back](bugs/0.5/history/restore-compares-no-events.md)
- [A restore before `upgrade --finalize` stored summaries that 0.4.0 cannot read](bugs/0.5/history/restore-ends-way-back.md)
- [A restore did not lock its folder, and gave a wrong reason for long windows](bugs/0.5/history/restore-ignores-lock.md)
- [A backup with large summaries, or many runs, could not be restored](bugs/0.5/history/restore-piece-too-large.md)
- [A restore reported another restore's end as its own](bugs/0.5/history/restore-reports-other.md)
- [After the retention was raised, long rollups got 503](bugs/0.5/history/trimmed-history-too-slow.md)
- [A rollup of 4,096 regions is refused, although 20,000 are allowed](bugs/0.5/history/wide-rollup-refused.md)

## bugs/0.5/ingest

- [A new sender's request was forgotten when the node that held it died](bugs/0.5/ingest/dead-nodes-report-forgotten.md)
- [Short-lived workers use up their source's sessions](bugs/0.5/ingest/departed-workers-lock-out-source.md)
- [On Jetty, the filter missed an asynchronous request whose caller had left before a large answer](bugs/0.5/ingest/filter-misses-abandoned-answer.md)
- [The servlet filter never recorded a stream that broke](bugs/0.5/ingest/filter-misses-broken-streams.md)
- [Senders that hang up together can stop a small node](bugs/0.5/ingest/hang-ups-stop-small-node.md)
- [The launcher's heap ignored a container's limit](bugs/0.5/ingest/heap-ignores-container.md)
- [Reports with names full of control characters ended a small node](bugs/0.5/ingest/large-report-ends-small-node.md)
- [A window waited half a second more after its last missing batch had come](bugs/0.5/ingest/last-retry-prolongs-wait.md)
- [A window does not wait for a batch at a paused node, if later ones have overtaken it](bugs/0.5/ingest/overtaken-batches-not-awaited.md)
- [After a fault, a lone exporter passed for several and marked whole windows](bugs/0.5/ingest/retries-pass-for-shared-name.md)
- [A retry just before a takeover does not end a session's silence](bugs/0.5/ingest/retrying-session-counts-as-silent.md)
- [A saved batch can get 413 when it is retried in columns](bugs/0.5/ingest/saved-retry-gets-413.md)
- [A slow link can stop a small node](bugs/0.5/ingest/slow-link-stops-small-node.md)
- [A client calls a batch settled before its parts are saved](bugs/0.5/ingest/split-batch-settled-early.md)
- [A missing batch of a timed session was not noticed](bugs/0.5/ingest/timed-session-hides-hole.md)
- [A fuller try saved events after its batch was withdrawn](bugs/0.5/ingest/withdrawal-not-final.md)

## bugs/0.5/operations

- [Before Kubernetes 1.34, the chart's pods roll without a pause](bugs/0.5/operations/chart-no-pause.md)
- [A rolling restart in Kubernetes stops a second pod while one is dead](bugs/0.5/operations/chart-rolls-past-dead-pod.md)
- [A line break in an ignored first column got a CSV file refused](bugs/0.5/operations/csv-first-column-refused.md)
- [Some numbers in a CSV file were misread without a warning](bugs/0.5/operations/csv-numbers-misread.md)
- [Readers of CSV reports made a node run out of memory](bugs/0.5/operations/csv-reports-exhaust-heap.md)
- [A CSV file with a column `status` loaded as all successes, without a word](bugs/0.5/operations/csv-status-ignored-in-silence.md)
- [The documents disagreed, and a runbook could not be followed](bugs/0.5/operations/documents-disagreed.md)
- [An upgrade was finalized beside a member that had just died](bugs/0.5/operations/finalize-beside-dead-member.md)
- [`give-up` accepted a node that was running](bugs/0.5/operations/give-up-takes-running-node.md)
- [A killed `secrets` or `token` kept the next one out](bugs/0.5/operations/killed-command-leaves-lock.md)
- [An interrupted `migrate` waited for ever, since the others had left](bugs/0.5/operations/migrate-rerun-hangs.md)
- [`regions open` could retire a region that had just been registered](bugs/0.5/operations/regions-open-retires-new-region.md)
- [A second `migrate` said "done" without copying](bugs/0.5/operations/second-migrate-drops-data.md)
- [A second of silence ended the wait for the voters of 0.3.0](bugs/0.5/operations/upgrade-wait-ends-early.md)

## bugs/0.5/results

- [No critical alert fires for a dead cluster beside a live one](bugs/0.5/results/alert-misses-dead-cluster.md)
- [`MagpiePartialResults` missed results from before a node's first scrape](bugs/0.5/results/alert-misses-early-partial-result.md)
- [`MagpieSequencesReused` misses a token's first refusals](bugs/0.5/results/alert-misses-first-refusals.md)
- [`MagpieSendersLockedOut` never fires for `memory_full`](bugs/0.5/results/alert-misses-memory-full.md)
- [After one burst of fast requests, ordinary traffic was listed as slow](bugs/0.5/results/burst-leaves-region-slow.md)
- [Three changes could be false or missing](bugs/0.5/results/changes-false-or-missing.md)
- [A configured limit for "slow" came late, or was rounded](bugs/0.5/results/configured-limit-late-or-rounded.md)
- [The dashboard denied findings that it had not read](bugs/0.5/results/dashboard-denies-old-findings.md)
- [The dashboard gave findings false figures and times](bugs/0.5/results/dashboard-false-figures.md)
- [After a node's pause, the dashboard could call every result delayed](bugs/0.5/results/dashboard-forgets-time.md)
- [The dashboard marked punctual windows as delayed](bugs/0.5/results/dashboard-marks-punctual-windows.md)
- [Doubtful spans hid a suspect, and began changes](bugs/0.5/results/doubt-and-findings.md)
- [A first limit for "slow" named an ordinary source](bugs/0.5/results/first-limit-blames-innocent.md)
- [Without a quorum of voters, a result of over 3 MiB stops the stream](bugs/0.5/results/large-result-needs-quorum.md)
- [`--min-latency` and `--under` were rounded to whole milliseconds](bugs/0.5/results/latency-options-rounded.md)
- [After a stop of over six hours, a region that stayed away was not listed as silent](bugs/0.5/results/long-stop-forgets-silent-region.md)
- [A quiet region's incident became its baseline at once](bugs/0.5/results/quiet-region-learns-incident.md)
- [A limit from quiet windows sticks while all busy ones are cut short](bugs/0.5/results/quiet-start-limit-sticks.md)
- [A rise of all traffic from a quiet spell listed merchants as surged](bugs/0.5/results/rise-lists-merchants.md)
- [A scrape with thousands of regions took a quarter of a small node's heap](bugs/0.5/results/scrape-triples-page.md)
- [A slow source was no suspect in windows that were cut short](bugs/0.5/results/slow-source-no-suspect.md)
- [A publisher with a small heap never stored an hour of over 4 MiB](bugs/0.5/results/small-publisher-holds-hour.md)
- [After traffic moved into a standby region, no slow server was named](bugs/0.5/results/standby-region-hides-slow-sources.md)
- [Small sources crowded out one that provably failed](bugs/0.5/results/suspect-crowded-out.md)
- [The first second of the publisher's outage counts against the groups](bugs/0.5/results/unnoticed-outage-counts-against-groups.md)
- [The start of an outage of the results log put a partial result off twice](bugs/0.5/results/unnoticed-second-counted-twice.md)

## bugs/0.5/security

- [An error repeated a token that was given in the wrong place](bugs/0.5/security/error-prints-token.md)
- [A `secrets` that was killed never made its other tokens](bugs/0.5/security/killed-secrets-lacks-tokens.md)
- [`regions open` reset every token's count of regions](bugs/0.5/security/new-region-list-resets-token-limit.md)
- [A secured cluster's data and backups were open to all users of the machine](bugs/0.5/security/secured-files-open-to-all.md)

## bugs/0.5/spans

- [A regrouped retry of a backlog counted again in a long trace](bugs/0.5/spans/backlog-retry-doubles-spans.md)
- [A connection's rejected span takes the place of its first request](bugs/0.5/spans/connection-replaces-request.md)
- [The doubt fell on a request's own span, and the inner one was certain](bugs/0.5/spans/doubt-on-wrong-span.md)
- [Two small exports occupied a node's parsers for minutes](bugs/0.5/spans/export-hangs-parsers.md)
- [After an outage, windows closed while exporters' backlogs were still arriving](bugs/0.5/spans/exporters-backlog-redated.md)
- [Exporters that shared a name and lagged by over 3 s passed for one](bugs/0.5/spans/lagging-exporters-unmarked.md)
- [One late span can mark a whole window of a healthy cluster](bugs/0.5/spans/late-span-marks-healthy-window.md)
- [A process that served no requests was listed among the sources that are behind](bugs/0.5/spans/links-make-source-live.md)
- [A few long requests overloaded the search for spans](bugs/0.5/spans/long-requests-overload-search.md)
- [A bare `NaN` or a byte order mark cost a whole export](bugs/0.5/spans/nan-refuses-export.md)
- [An odd outer span cost its request, and a resource overruled an inner span](bugs/0.5/spans/odd-outer-span.md)
- [During an upgrade, a nested pair counted twice if its outer span went through 0.4.0](bugs/0.5/spans/old-node-outer-span-doubles.md)
- [A retry of nested spans counted twice](bugs/0.5/spans/regrouped-nested-retry.md)
- [One retried export holds a later window for three seconds](bugs/0.5/spans/retried-export-holds-later-window.md)
- [An export that was refused, and retried in time, marked whole windows](bugs/0.5/spans/retried-export-marks-windows.md)
- [Nested spans counted twice in results that said `certain`](bugs/0.5/spans/spans-doubled-without-doubt.md)
- [Real requests were dropped as nested spans](bugs/0.5/spans/spans-dropped-by-time.md)

## bugs/0.5/storage

- [Segments that began while a zone was away stayed out of it](bugs/0.5/storage/copies-stay-in-two-zones.md)
- [With one of five machines down, the drain of another stalled](bugs/0.5/storage/drain-to-four-stalls.md)
- [A segment stayed short for as long as one member was full](bugs/0.5/storage/full-member-never-replaced.md)
- [A node whose disk hung counted as whole](bugs/0.5/storage/hung-disk-looks-whole.md)
- [On four machines in three zones, hung disks in the large zone stopped every log](bugs/0.5/storage/hung-large-zone-stops-logs.md)
- [A file was not kept for the operator if its name had been used before](bugs/0.5/storage/kept-file-name-comes-back.md)
- [A fourth member that objected to the metadata was taken for absent](bugs/0.5/storage/objecting-fourth-skipped.md)
- [Damage in an open segment was never looked for](bugs/0.5/storage/open-segments-not-scrubbed.md)
- [A paused storage node made its readers keep their reads](bugs/0.5/storage/paused-storage-keeps-reads.md)
- [A restarted node reread its store at only 64 MiB a second](bugs/0.5/storage/restart-rereads-slowly.md)
- [With two copies of three, five ways led past the guards against a resume](bugs/0.5/storage/resume-guards-had-gaps.md)
- [A resumed writer that rolled over cut entries off, even with four copies](bugs/0.5/storage/resumed-writer-rolls-over.md)
- [A disk refused events although it had more than its reserve](bugs/0.5/storage/room-above-the-reserve-refused.md)
- [A slow read was called a loss](bugs/0.5/storage/slow-read-called-loss.md)
- [In three zones, two old disks cost events that the third copy had](bugs/0.5/storage/two-old-disks-in-zones.md)

## bugs/0.5/testing

- [Three checks reported success falsely](bugs/0.5/testing/checks-report-success.md)
- [A test took ordinary writes for a repair](bugs/0.5/testing/damage-test-takes-writes-for-repair.md)
- [A test of the failover rules could pick the wrong scenario](bugs/0.5/testing/rule-test-picks-wrong-scenario.md)
- [A test of the manifest's tail could wait for a member that was left out](bugs/0.5/testing/tail-test-reads-left-out-member.md)

## bugs/0.5/time

- [A voter that had waited alone gave the last clock no time](bugs/0.5/time/last-clock-not-awaited.md)
- [A missed timeline let wrong clocks move the time at once](bugs/0.5/time/missed-timeline-trusts-clocks.md)
- [A node's clock that was a little behind made a job's pause a hole](bugs/0.5/time/skew-makes-pause-a-hole.md)
- [A poll from before a suspension set the time back](bugs/0.5/time/suspended-poll-sets-time-back.md)

## bugs/0.5/voters

- [A voter that was down does not learn that another has moved](bugs/0.5/voters/absent-voter-misses-move.md)
- [Three voters wait for a cut link after the third has restarted](bugs/0.5/voters/cut-link-after-restart.md)
- [A restore drill that leaves out storage nodes fenced the real logs again and again](bugs/0.5/voters/drill-fences-real-logs.md)
- [A drill's voter took a real seat from an address that old files still listed](bugs/0.5/voters/drill-takes-seat-by-old-file.md)
- [An earlier cluster's note can still keep a voter out](bugs/0.5/voters/foreign-note-still-unseats.md)
- [An earlier cluster's note could keep a voter out for good](bugs/0.5/voters/foreign-note-strands-voter.md)
- [A leader whose disk hangs shuts out a returning voter](bugs/0.5/voters/hung-leader-shuts-out-follower.md)
- [A leader with busy socket threads resigned for poor links](bugs/0.5/voters/leader-blames-links-for-own-sockets.md)
- [A port that was missed once hid why the voters wait](bugs/0.5/voters/missed-port-hides-lacking-writes.md)
- [A node that was refused had already changed its folder](bugs/0.5/voters/refused-node-changes-folder.md)
- [A drill that was run twice stopped the real cluster](bugs/0.5/voters/repeated-drill-stops-cluster.md)
- [`/-/safe-to-stop` overlooked a voter that had never joined](bugs/0.5/voters/safe-despite-absent-voter.md)
- [A plain power cut could count as a voter's bad disk](bugs/0.5/voters/torn-write-damages-voter.md)
- [A local cluster of two nodes gave receipts for one copy](bugs/0.5/voters/two-nodes-one-copy.md)
- [A voter whose quorum port is blocked keeps winning elections](bugs/0.5/voters/unreachable-leader-wins-again.md)
- [Two voters found holes in their logs after a plain restart](bugs/0.5/voters/voters-holes-when-starved.md)

## bugs/0.5/windows

- [Several floods leave no room for a lighter sender's large request to arrive](bugs/0.5/windows/arriving-floods-refuse-light-sender.md)
- [A lasting backlog passed for a sender's usual lag](bugs/0.5/windows/backlog-passes-for-lag.md)
- [After a second outage, windows that got their whole backlog were marked](bugs/0.5/windows/backlog-passes-for-usual-count.md)
- [A window lacked part of a job's run, and was not marked](bugs/0.5/windows/burst-lacks-first-batches.md)
- [A node that lost its network within one window left it short and unmarked](bugs/0.5/windows/cut-inside-window-unmarked.md)
- [A client that was closed properly marked every window while a node was down](bugs/0.5/windows/departed-sender-marks-windows.md)
- [A session's batches before its first watermark marked whole windows](bugs/0.5/windows/first-batches-mark-windows.md)
- [Windows lacked a third of their events unmarked, if a sender was cut off again just after its backlog](bugs/0.5/windows/flapping-sender-unmarked.md)
- [An heir closed a window before the nodes had sent it new senders' batches](bugs/0.5/windows/heir-closes-before-new-senders.md)
- [A late heir gives up the 11 s, though it could keep them](bugs/0.5/windows/heir-gives-the-deadline-up.md)
- [After a takeover, a sender that lacked a few milliseconds owed a whole window](bugs/0.5/windows/heir-overcharges-senders.md)
- [After a kill, a window lacked a third of its events and was not marked](bugs/0.5/windows/killed-node-unmarked-window.md)
- [A window closed within its grace without a sender that was not done](bugs/0.5/windows/large-sender-not-awaited.md)
- [A job with long runs was forgotten between them](bugs/0.5/windows/long-job-unmarked.md)
- [A whole window can be marked after a fault is over](bugs/0.5/windows/marks-outlast-fault.md)
- [A window lacked a third of a sender's numbered batches, and was not marked](bugs/0.5/windows/missing-batches-unmarked.md)
- [While one node ran 0.4.0, a healthy cluster marked every window](bugs/0.5/windows/mixed-cluster-marks-windows.md)
- [One burst of a quiet sender marked a healthy cluster's windows for minutes](bugs/0.5/windows/old-burst-marks-windows.md)
- [Results stayed late long after an outage's backlog was in](bugs/0.5/windows/outage-allowance-outlives-backlog.md)
- [Windows whose events a client had dropped in an outage passed for whole](bugs/0.5/windows/outage-overflow-unmarked.md)
- [The window in which a paused node returns lacks what its client dropped, and is not marked](bugs/0.5/windows/paused-node-overflow-unmarked.md)
- [While a node is down, one punctual periodic job marks every window](bugs/0.5/windows/punctual-job-marks-windows.md)
- [While a node was down, sparse senders marked every window](bugs/0.5/windows/quiet-senders-mark-windows.md)
- [A sender that sends rarely, or was idle, owed nothing](bugs/0.5/windows/rare-sender-forgotten.md)
- [A tiny sender with one watermark in each window marked windows when it ended](bugs/0.5/windows/rare-watermarks-pass-for-surge.md)
- [Events that were redated into a window hid what it lacked](bugs/0.5/windows/redated-events-hide-lack.md)
- [While one node is down, the loss of another leaves windows half empty and unmarked](bugs/0.5/windows/second-fault-spares-sparse-senders.md)
- [Windows lacked a stranded worker unmarked, if another had its source name](bugs/0.5/windows/shared-name-unmarked.md)
- [While a node hung, windows stopped being marked after the second](bugs/0.5/windows/silent-node-marks-end.md)
- [A small backlog was charged as 73 MB, and closed its oldest window](bugs/0.5/windows/small-backlog-closes-window.md)
- [One unused sequence number marked every later window](bugs/0.5/windows/split-batch-marks-windows.md)
- [One late event cost a sender its whole backlog](bugs/0.5/windows/straggler-forfeits-backlog.md)
- [A sender with many late events kept its first count for ever](bugs/0.5/windows/stragglers-freeze-usual-count.md)
- [A sender that had just surged owed only its average rate](bugs/0.5/windows/surge-owes-too-little.md)
- [A window that lacks an irregular sender's burst is not marked](bugs/0.5/windows/uneven-bursts-unmarked.md)
- [Whole windows were marked after a takeover or a restart](bugs/0.5/windows/whole-windows-marked.md)

## bugs/0.6/clients

- [The bridge could not log in with OAuth, and hid the cause](bugs/0.6/clients/bridge-cannot-use-oauth.md)
- [The bridge set a record aside for a field that it does not read](bugs/0.6/clients/bridge-refuses-ignored-fields.md)
- [A client that closed in trouble did not say that it had left](bugs/0.6/clients/close-omits-last-watermark.md)
- [The Java client put off the batch that a result waited for](bugs/0.6/clients/late-watermark-put-off.md)
- [The Node client kept whole request bodies in memory](bugs/0.6/clients/node-keeps-bodies.md)
- [On a wrong clock, one slow greeting misdated the first seconds of events](bugs/0.6/clients/slow-greeting-misdates.md)
- [A Python client that closes in trouble omits its last watermark](bugs/0.6/clients/troubled-close-omits-watermark.md)
- [Two of three wrong answers on crowded processors are not traced](bugs/0.6/clients/untraced-wrong-answers.md)
- [Under uWSGI's defaults, the Python client sent only while a request ran](bugs/0.6/clients/uwsgi-holds-events.md)

## bugs/0.6/history

- [A merchant's backlog hid that its own events came late](bugs/0.6/history/backlog-hides-a-merchants-late-events.md)
- [The first label could cost a new view its first windows](bugs/0.6/history/first-label-cuts-off-a-view.md)
- [A flood of slow, rare values became a label's usual latency](bugs/0.6/history/flood-becomes-usual-latency.md)
- [A new window made a node fold the same range twice](bugs/0.6/history/new-window-folds-a-range-twice.md)
- [`complete_only` accepted the time of an outage](bugs/0.6/history/outage-passes-complete-only.md)
- [A part that was made again from the log had no late events](bugs/0.6/history/rebuilt-part-lacks-late-events.md)
- [After a restore, too low a count of late events was called exact](bugs/0.6/history/restore-calls-late-events-exact.md)
- [A node that was out of touch passed the time of an outage as complete](bugs/0.6/history/stale-node-passes-an-outage.md)
- [A successor's windows passed as whole while senders moved](bugs/0.6/history/successor-windows-pass-as-whole.md)
- [Views of short windows never caught up](bugs/0.6/history/views-never-catch-up.md)

## bugs/0.6/ingest

- [A batch could be saved after its 400 for a region](bugs/0.6/ingest/batch-saved-after-400-for-region.md)
- [A batch can get 400 although another try of it is saved](bugs/0.6/ingest/retired-region-refuses-saved-batch.md)

## bugs/0.6/operations

- [The launcher clashed with two kinds of JVM option](bugs/0.6/operations/launcher-ignores-chosen-jvm-options.md)
- [A target's label `region` gave one region the latency of the slowest](bugs/0.6/operations/target-label-merges-regions.md)
- [A backup to `s3://` succeeded into a local folder](bugs/0.6/operations/url-taken-for-folder.md)

## bugs/0.6/results

- [The dashboard misled about findings in a range, and after a second load](bugs/0.6/results/dashboard-misleads-on-findings.md)
- [A merchant's history could pass `complete_only` with many late events](bugs/0.6/results/merchant-passes-with-late-events.md)

## bugs/0.6/spans

- [A connection's rejected span drops its later requests, or replaces its only one](bugs/0.6/spans/connection-between-requests.md)
- [An inner span's latency and status stood for its request](bugs/0.6/spans/inner-span-stands.md)
- [A span that came over six minutes late was rejected](bugs/0.6/spans/late-span-rejected.md)
- [Spans were doubtful without need, and some retries counted again](bugs/0.6/spans/needless-doubts.md)
- [Nested spans in separate exports can count for the resource's merchant](bugs/0.6/spans/split-spans-wrong-merchant.md)
- [In a half-upgraded cluster, a nested request had its inner span's latency](bugs/0.6/spans/upgrade-keeps-inner-span.md)
- [After the upgrade, a part of a request that 0.5.0 had paired could count again with no sign](bugs/0.6/spans/upgrade-retry-counts-twice.md)

## bugs/0.6/storage

- [Rationed results with events took the last room before anything had expired](bugs/0.6/storage/results-with-events-take-last-room.md)

## bugs/0.6/testing

- [The torture's judge excused marks for the wrong reason](bugs/0.6/testing/fault-takes-a-marks-excuse.md)
- [The simulation's judge called a true mark false](bugs/0.6/testing/judge-calls-a-true-mark-false.md)
- [The windows after a measured load were marked](bugs/0.6/testing/marks-after-a-measured-load.md)
- [Two storage tests began before all three members were in](bugs/0.6/testing/storage-tests-began-too-soon.md)
- [The torture's judge of marks did not know a sender's own faults](bugs/0.6/testing/torture-judge-ignores-held-senders.md)
- [A voter led before it had named the blocked port](bugs/0.6/testing/voter-led-before-it-named-the-port.md)

## bugs/0.6/voters

- [A first voter with an old disk served alone beside the grown cluster](bugs/0.6/voters/first-voter-serves-past.md)
- [A single voter that had refused a write still said that it served](bugs/0.6/voters/refusing-voter-says-it-serves.md)

## bugs/0.6/windows

- [Clients that failed to close marked every later window](bugs/0.6/windows/ended-sessions-mark-windows.md)
- [A session's first watermark ended a window although an earlier batch was missing](bugs/0.6/windows/first-watermark-passes-a-gap.md)
- [A rebalancing after a short outage kept results 40 s late for minutes](bugs/0.6/windows/handover-prolongs-hold.md)
- [A window lacked half of its events behind false watermarks, and was not marked](bugs/0.6/windows/lagging-sender-unmarked.md)
- [Beside a silent node, whole windows wait and are marked for batches of later ones](bugs/0.6/windows/later-batch-marks-whole-windows.md)
- [When answers to senders were lost, a window was published empty and unmarked](bugs/0.6/windows/lost-answers-unmarked-window.md)
- [A new, healthy cluster marked its first minute](bugs/0.6/windows/new-cluster-marks-windows.md)
- [Sources that were heard only once marked a healthy cluster's windows](bugs/0.6/windows/one-off-sources-mark-windows.md)
- [A planned move of a quiet log counted as a long outage](bugs/0.6/windows/planned-move-counts-as-outage.md)
- [A sender that was refused, and then ends properly, marks a minute of whole windows](bugs/0.6/windows/refused-leaver-marks-minute.md)
- [A stranded worker with a shared name was excused after a spike, or during an upgrade](bugs/0.6/windows/shared-name-excused.md)
- [With a long grace, a short wait marked every open window](bugs/0.6/windows/short-wait-marks-open-windows.md)
- [A sender that had fallen seconds behind held every window for as long as logs moved](bugs/0.6/windows/slow-sender-stays-punctual.md)
- [A sender's steady lag passed for a shrinking backlog](bugs/0.6/windows/steady-lag-passes-for-a-backlog.md)
- [Before an upgrade was finalized, one restart marked a minute of whole windows](bugs/0.6/windows/unfinalized-marks-minute.md)
- [An owner that could not tell the time did not wait for a batch that it had refused](bugs/0.6/windows/unknown-time-redates-a-retry.md)

## bugs/0.7/answers

- [Two misdated batches in one window left every later objective unproven](bugs/0.7/answers/absurd-time-stretches-early-span.md)
- [A breakdown's amounts had no room for late events, and only some had room in their counts](bugs/0.7/answers/amounts-omit-late-events.md)
- [A backlog from an earlier period turned an objective's verdict, both ways](bugs/0.7/answers/backlog-turns-verdict.md)
- [An objective's lower bounds dropped by events that it had not counted](bugs/0.7/answers/bounds-drop-by-uncounted-windows.md)
- [A breakdown that began before its view ignored the view](bugs/0.7/answers/breakdown-ignores-view.md)
- [`dated=event` left out a fast sender's events, and called the answer complete](bugs/0.7/answers/dated-query-omits-early-events.md)
- [Early events in a partial window gave a false `met`](bugs/0.7/answers/early-events-in-partial-window.md)
- [`complete_only` passed a view's answer that lacked five sixths of its events](bugs/0.7/answers/filtered-view-passes-with-late-events.md)
- [A label's finding left out the events that a group had dropped](bugs/0.7/answers/finding-omits-dropped-events.md)
- [A finding said that half of a window's requests had failed, when none had](bugs/0.7/answers/finding-states-old-figure.md)
- [Queries called kept events expired once their results had expired](bugs/0.7/answers/kept-events-called-expired.md)
- [An objective was `met` although its range had sampled spans, if they came late](bugs/0.7/answers/late-sampled-spans-leave-met.md)
- [A view with over 100 listed merchants could not be read](bugs/0.7/answers/listed-view-unreadable.md)
- [For two seconds after a restore, ranges lacked its marks](bugs/0.7/answers/marks-unknown-after-restore.md)
- [`complete_only` passed a merchant's history that lacked five sixths of its events](bugs/0.7/answers/merchant-passes-with-unnamed-late-events.md)
- [An objective was `met`, with exact bounds, although its late requests missed the target](bugs/0.7/answers/met-despite-late-failures.md)
- [A day after an objective was set, its first hour dropped out](bugs/0.7/answers/objective-drops-first-hour.md)
- [An objective that was set back to its old definition forgot its period](bugs/0.7/answers/objective-forgets-period.md)
- [A breakdown listed windows as missing that another source had](bugs/0.7/answers/one-source-for-a-whole-range.md)
- [Other sources' late events widened an objective on one source](bugs/0.7/answers/others-late-events-widen-objective.md)
- [While the voters' leader was paused, a node judged an objective by its former target](bugs/0.7/answers/paused-voter-revives-target.md)
- [A region's change repeated an earlier window's figure](bugs/0.7/answers/region-change-repeats-figure.md)
- [A day in a merchant's report allowed thousands of bad requests that its summary ruled out](bugs/0.7/answers/report-row-too-wide.md)
- [A series from a wide view gave 48 failures for 4,000, as an exact number](bugs/0.7/answers/series-hides-failures.md)
- [A series with `where` listed shards as missing whose events it had counted](bugs/0.7/answers/series-lists-counted-shards.md)
- [`magpie breakdown` printed a p99 of 1 ms for a true 5 s](bugs/0.7/answers/table-omits-bounds.md)
- [A verdict left out late events whose window had no result yet](bugs/0.7/answers/verdict-omits-saved-late-events.md)
- [A series from a view gave 200 failures for 100 requests, as an exact number](bugs/0.7/answers/view-series-hides-doubtful-spans.md)
- [An older, wide view answered in place of the exact one](bugs/0.7/answers/wide-view-hides-exact-one.md)
- [A node that woke from a pause called a missed objective `met`](bugs/0.7/answers/woken-node-says-met.md)

## bugs/0.7/backups

- [A download that broke off was called damage](bugs/0.7/backups/cut-download-called-damage.md)
- [A first export began with the oldest result, and not with the oldest events](bugs/0.7/backups/export-begins-by-results.md)
- [After an outage, a new archive excused events that expired after it began](bugs/0.7/backups/export-excuses-expired-events.md)
- [A follower failed at its start, and a second run hid a gap](bugs/0.7/backups/export-start-and-rerun.md)
- [A restore that did not fit left the cluster full for good](bugs/0.7/backups/failed-restore-fills-disks.md)
- [An exporter wrote gaps by a message's last words, and crawled through empty windows](bugs/0.7/backups/gap-from-words.md)
- [One sender's request id made every export run out of memory](bugs/0.7/backups/id-label-stops-export.md)
- [An entry that was lost in mid-window stalled its group's export](bugs/0.7/backups/lost-entry-stalls-export.md)
- [Failures of S3 that pass ended a command, and roles did not work](bugs/0.7/backups/passing-s3-failures-end-commands.md)
- [A paused backup could delete a file that a later run had listed](bugs/0.7/backups/paused-run-deletes-listed-file.md)
- [A restore shortened an objective's period, if one followed the guide](bugs/0.7/backups/restore-shortens-objective.md)
- [A second restore turned marked windows into complete ones](bugs/0.7/backups/second-restore-drops-marks.md)
- [Over TLS, an upload that stalled was never given up](bugs/0.7/backups/stalled-upload-hangs.md)
- [`verify --archive` passed files whose rows were wrong](bugs/0.7/backups/verify-reads-no-rows.md)

## bugs/0.7/clients

- [A backlog of the Kafka bridge lost all labels and amounts](bugs/0.7/clients/bridge-backlog-drops-amounts.md)
- [Over a slow link, a Kafka bridge with a backlog filled the link with retries](bugs/0.7/clients/bridge-collapses-on-slow-link.md)
- [A Kafka bridge with 2,400 partitions exited at each start](bugs/0.7/clients/bridge-exits-on-many-partitions.md)
- [One paused node stopped a partition of the Kafka bridge](bugs/0.7/clients/bridge-hangs-on-paused-node.md)
- [While its dead-letter topic was away, the bridge left windows empty and unmarked, and then exited](bugs/0.7/clients/bridge-stops-for-dead-letters.md)
- [The servlet filter counted broken responses of Spring MVC as successes](bugs/0.7/clients/filter-counts-broken-responses.md)
- [Java never sent its spool where folders cannot be synced](bugs/0.7/clients/java-spool-needs-folder-sync.md)
- [In Node, one absurd time took the labels and amounts from its batch](bugs/0.7/clients/node-far-time-strips-labels.md)
- [A slow disk and a kill lost a spooled batch](bugs/0.7/clients/number-settled-before-its-file.md)
- [Six regressions of the spool's locks](bugs/0.7/clients/regressions-of-the-locks.md)
- [Replacing all ingest nodes cut running clients off for good](bugs/0.7/clients/replaced-nodes-strand-clients.md)
- [Four small faults of the clients](bugs/0.7/clients/small-misreads-in-clients.md)
- [A spool gave its events to another cluster, or another user](bugs/0.7/clients/spool-crosses-clusters-and-users.md)
- [A client with a spool dropped events beside a node that could not answer](bugs/0.7/clients/spool-drops-beside-unanswering-node.md)
- [With a spool, Python and Node dated events by a wrong clock](bugs/0.7/clients/spool-keeps-wrong-clock.md)
- [A spool kept a healthy job's events from being sent](bugs/0.7/clients/spool-strands-own-events.md)
- [The spool's disk and the application held each other up](bugs/0.7/clients/spool-waits-for-the-application.md)
- [A spooled session's first batch was refused after 75 minutes](bugs/0.7/clients/spooled-first-batch-refused.md)
- [A worker that stalled for five seconds lost spooled events](bugs/0.7/clients/stalled-worker-loses-its-files.md)
- [`402.0` and `402` were two values of a label](bugs/0.7/clients/whole-float-splits-a-label.md)

## bugs/0.7/failover

- [A machine was seconds behind, and kept its logs](bugs/0.7/failover/behind-and-unaware.md)
- [A dead machine's logs went to only three or four heirs](bugs/0.7/failover/heirs-get-too-much.md)
- [A node never took its logs back while results were slow](bugs/0.7/failover/limit-never-rises-beside-slow-results.md)
- [During an upgrade, a slow new node gave no logs to nodes of 0.6.0](bugs/0.7/failover/no-taker-among-old-nodes.md)
- [One rough machine slowed every takeover around it](bugs/0.7/failover/one-rough-machine-slows-takeovers.md)

## bugs/0.7/history

- [A few readers of one breakdown ended a small node](bugs/0.7/history/breakdown-ends-small-node.md)
- [One replay made its node late](bugs/0.7/history/replay-makes-node-late.md)
- [One reader of a view's series ended a node](bugs/0.7/history/series-ends-node.md)

## bugs/0.7/ingest

- [One source over 4,000 regions got 429 sooner than from 0.5.0](bugs/0.7/ingest/cells-charged-for-every-window.md)
- [Three allowed batches ended small nodes](bugs/0.7/ingest/labels-end-small-nodes.md)
- [One valid batch made its group begin 150 terms a minute](bugs/0.7/ingest/large-batch-ends-terms.md)
- [A new owner spent half of its time on a list that it already had](bugs/0.7/ingest/new-owner-samples-its-backlog.md)
- [What a node relayed for others had no share of its heap](bugs/0.7/ingest/relay-has-no-share.md)
- [A sender could flag its events as sampled or doubtful spans](bugs/0.7/ingest/sender-sets-span-flags.md)
- [A small standby fetched snapshots that it could not hold](bugs/0.7/ingest/standby-fetches-what-it-cannot-hold.md)

## bugs/0.7/operations

- [A misspelt `where` made a view of all traffic](bugs/0.7/operations/definitions-read-loosely.md)
- [`setup` silently made new secrets for a fleet that had some](bugs/0.7/operations/setup-replaces-secrets.md)

## bugs/0.7/spans

- [Nested spans without flags, in separate exports, both counted as sure](bugs/0.7/spans/split-pairs-counted-as-sure.md)
- [A request whose nested spans straddled the upgrade from 0.5.0 counted twice](bugs/0.7/spans/straddling-request-counts-twice.md)

## bugs/0.7/spools

- [Busy Node workers without their process for the disk lost older events](bugs/0.7/spools/node-fallback-loses-older-events.md)
- [A Node service that dropped root never spooled again](bugs/0.7/spools/node-setuid-ends-spool.md)
- [A Python service that dropped root never spooled again](bugs/0.7/spools/python-setuid-ends-spool.md)

## bugs/0.7/views

- [An objective's counters skipped the windows that were folded late](bugs/0.7/views/counters-skip-late-windows.md)
- [An objective that was set just before a window's end lacked that window](bugs/0.7/views/new-objective-lacks-first-window.md)
- [Views by merchant, or a request id, put every objective ever further behind](bugs/0.7/views/objectives-wait-for-wide-views.md)
- [On a slow link, a wide window was sent again and again](bugs/0.7/views/slow-link-stalls-fold.md)
- [A node with a smaller heap gave wider answers from views, or none](bugs/0.7/views/smaller-readers.md)
- [After a minute's delay, views gave up that window and the later ones](bugs/0.7/views/timer-gives-windows-up.md)
- [Events without any of a view's keys took one of its rows](bugs/0.7/views/unlabelled-events-take-a-row.md)
- [Later windows' views waited for a group that stayed away](bugs/0.7/views/views-wait-for-absent-group.md)
- [Wide views made objectives and all other views lose their windows](bugs/0.7/views/wide-views-erase-objectives.md)

## bugs/0.7/windows

- [In a group with many live sessions, a large sender's loss left windows unmarked](bugs/0.7/windows/crowded-group-drops-marks.md)
- [A window lacked what a sender with a fast clock had dropped, and passed as complete](bugs/0.7/windows/fast-sender-drops-unmarked.md)
- [One false backlog or sampled span made another team's objective unproven](bugs/0.7/windows/one-sender-spoils-others-objective.md)
- [An objective on one source was `met` over an outage of every node](bugs/0.7/windows/source-cleared-of-an-outage.md)
- [A takeover forgot the events that broke a watermark](bugs/0.7/windows/takeover-forgets-broken-watermarks.md)

## bugs/open

- [A new cluster kept three copies until enough of its machines had joined](bugs/open/absent-founder-three-copies.md)
- [After a suspension of all machines the time is behind for five minutes](bugs/open/all-machines-suspended.md)
- [A restore cannot split the hour that two busy clusters share, a day later](bugs/open/busy-shared-hour.md)
- [A step of one voter's clock just before another is lost stops the metadata](bugs/open/clock-step-beside-crash.md)
- [R's `1.5e+07` is refused in CSV](bugs/open/csv-round-number-refused.md)
- [A failed write beside a lost voter needed an operator](bugs/open/failed-write-beside-lost-voter.md)
- [A zone that lost packets before it died stopped logs](bugs/open/failing-zone-stops-logs.md)
- [A false backlog marks a minute of windows](bugs/open/false-backlog-marks-windows.md)
- [While a voter is down, a fast clock source moves the cluster's time](bugs/open/fast-clock-with-a-voter-down.md)
- [With nearly half of its memory full, a group refused a backlog and made no room](bugs/open/full-memory-stalls-backlog.md)
- [Idle logs stop while half of the storage and the voters' quorum are away](bugs/open/half-away-stops-idle-logs.md)
- [A few heavy sources of spans could lock out the light ones](bugs/open/heavy-exporters-lock-out-light-ones.md)
- [A node whose group thread hangs goes on taking batches, and answers none](bugs/open/hung-thread-holds-batches.md)
- [A rollup leaves out late events whose window has no result yet](bugs/open/late-events-before-their-result.md)
- [After a crash of all, a log waits for a member that stays away](bugs/open/log-waits-for-absent-member.md)
- [A log waits for two machines that hold nothing of it](bugs/open/log-waits-for-non-members.md)
- [After an outage of days, results take minutes to catch up](bugs/open/long-outage-slow-catch-up.md)
- [Healthy groups give up on senders that another group or a long split holds up](bugs/open/long-split-redates.md)
- [A voter that is lost just after a pause of the others stops the metadata](bugs/open/loss-before-election.md)
- [Without a quorum of voters, a range that includes a lost window gets 503](bugs/open/lost-range-needs-quorum.md)
- [A narrow declared view is as late as the widest](bugs/open/narrow-view-waits-for-wide.md)
- [One old disk beside a voter that was long away can need an operator](bugs/open/old-disk-looks-like-drill.md)
- [A pause of one voter just as another is lost needs an operator](bugs/open/pause-beside-lost-voter.md)
- [New ports for all voters could not be rolled out](bugs/open/port-change-strands-voter.md)
- [Seals and results could use up the reserve](bugs/open/reserve-used-up.md)
- [Some scenarios pass only with their own random numbers](bugs/open/scenarios-depend-on-their-seed.md)
- [Shedding spreads when a cluster has little room](bugs/open/shedding-spreads-without-room.md)
- [When folds become slow on every node, the logs go round once](bugs/open/slow-folds-go-round-once.md)
- [A small node's limits add up to more than its heap](bugs/open/small-limits-exceed-heap.md)
- [A node with a small heap refuses ranges that others answer](bugs/open/small-node-refuses-heavy-range.md)
- [Files from before a client's first greeting go to any cluster](bugs/open/spool-before-greeting-has-no-cluster.md)
- [A spool's file that is restored from a copy counts again](bugs/open/spool-copy-counts-again.md)
- [An exporter's stragglers hold windows for some seconds after a fault](bugs/open/stragglers-hold-windows-after-faults.md)
- [A node that stood still again and again held a window for as long as that went on](bugs/open/stutter-holds-window.md)
- [The time went back after the voters were suspended](bugs/open/time-leaps-back.md)
- [One token's holder could stop or displace another's](bugs/open/token-displaces-others.md)
- [Without a quorum of voters, one event with an unknown region holds up its whole client](bugs/open/unknown-region-holds-up-client.md)
- [Erased founders that the cluster does not reach found another](bugs/open/unreached-founders-refound.md)

## bugs/terms

- [`--since now` skips oddly dated records that come while the bridge starts](bugs/terms/bridge-since-now-gap.md)
- [One caller's `tracestate` took `certain` from the whole cluster](bugs/terms/caller-sets-sampled.md)
- [Voters that start with fast clocks publish windows of the future](bugs/terms/fast-clocks-at-a-start.md)
- [New spans and batches are refused if they look like forgotten retries](bugs/terms/late-new-data-refused.md)
- [A window closed unmarked while a node held the first batches of new senders](bugs/terms/new-senders-held-unseen.md)
- [On a wrong clock, Python and Node misdate events while every answer is slow in one direction](bugs/terms/one-sided-delay-misdates.md)
- [A restore silently had no summaries for the hour in which the new cluster began](bugs/terms/restore-drops-shared-hour.md)
- [Retired founders that all return from backups revive the past](bugs/terms/restored-founders-revive-past.md)
- [With two copies of three, a resumed writer lost entries beside a link that had been cut](bugs/terms/resumed-writer-beside-cut-link.md)
- [A writer that was resumed from a snapshot wrote over its own entries](bugs/terms/resumed-writer.md)
- [A bookie that was put back with its memory denied entries that it had taken](bugs/terms/reverted-bookie.md)
- [A machine that is resumed from a snapshot stays trusted](bugs/terms/reverted-machine-stays-proven.md)
- [A window closed unmarked while a new sender's batch was in a silent link](bugs/terms/silent-link-hides-new-senders.md)
- [Sparse senders without watermarks mark whole windows after a fault](bugs/terms/sparse-senders-mark-takeover.md)
- [Python and Node date events too early after some suspends](bugs/terms/stopped-clock-dates-events-early.md)
- [Two disks that go back together lose events without a sign](bugs/terms/two-bad-disks.md)
- [Two bad disks can lose metadata, even among five voters](bugs/terms/two-bad-voter-disks.md)
- [Some whole windows are still marked around a fault](bugs/terms/whole-windows-still-marked.md)
