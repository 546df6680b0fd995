# Every change in version 0.3.0

Status: a review. Every change, with its new fields and files.

This was the changelog of that release. It had grown to 9,000 words, because each fix added a line with its new fields and files, and users could no longer find the steps of an upgrade.
[The changelog](../../CHANGELOG.md) now has those steps, and the whole list is kept here.

## 0.3.0

### Incompatible

- A rollup, a series or a merchant's history gives the new reason `lost` for windows whose results or summaries were given up. It used to call them `not_stored`. Stored blocks record that reason.
- While the link between a node and a group's owner is bad, batches and exports go through a third node. They used to get 503. The nodes have five new requests for that.
- A heartbeat tells for how long an owner that stalls has held a window. With one node at fault, the result's deadline now comes before the wait for a backlog,
  and a log that its new owner cannot open moves on after about 3 s instead of 12. An offer of a log says whether logs have lately been slow to open.
- The Java client has a new outcome, `PartlySaved`, for a batch that some groups saved while the others withdrew it. The binary refusal of such a batch lists the withdrawn events, which the client sends again.
- The Kafka bridge and the commands follow no redirects, and the bridge takes only a receipt for all its events as one.
- Nodes now store and speak format 8, so they refuse the data folders and the nodes of 0.2, and of earlier builds with formats 3 to 7. The Java client of 0.2 still works.
- Requests between nodes and reads from storage name their cluster, and a node of another cluster refuses them. The binary greeting and the
  header `Magpie-Cluster` name it too. The Java client, the Kafka bridge and the commands stay with the cluster that answered them first, so they must be restarted to move to a new cluster at the same addresses.
- A request between nodes names the asker's address, and a node does a member's work only for its own cluster's members. So a copy of the cluster cannot send events to a real node.
- Each voter keeps a file `history`, and while it catches up one named `leaders-history`. It sends the first with its questions to the others. A voter whose history conflicts with theirs waits for an operator,
  and so do all voters if more than one has an empty database. A configuration can no longer change the number of voters, and `give-up` no longer makes a voter accept a log with holes, unless it is the only one.
- The Java client of 0.2 no longer learns addresses from the nodes, since one could pass to another cluster and take its events. It fails over only among the URLs that it was given, so give it several.
  In the binary protocol, the addresses and the hint of a better node have moved to the ends of the replies.
- The stream has a second type of event, `lost`, for a result that was given up. It used to break off there at every try. `top`, `verify --follow` and the dashboard name such windows.
- A source that sends many large JSON bodies or exports of traces at once is paced while the cluster answers slowly, so that lighter senders and results go on.
  So is one that has over 512 KB unanswered in the binary protocol, as a very busy Java client can.
  A light sender's batch of any size now gets in while a flood's backlog drains.
  The requests that wait for their turn can no longer keep other sources at the same address from being received.
- A made-up retry can no longer use a retired region. For that, the cluster's charter holds a key, which enters the digest of every batch that spans groups.
- Voters witness each other, so their questions and answers have new fields. One that was out of touch for five seconds makes no bare quorum until it has caught up.
- A node whose seat passes on writes a note beside its data folder, and does not take that seat again after the folder was erased or restored. Run `setup` and `install.sh` again, so that the unit may write it. The note names its cluster, so a node that joins another ignores it, with two exceptions.
- Each voter keeps a file `inventory`, and counts as damaged if it loads a snapshot or a log that is not listed there. It checks that whenever it reads its files, also while it runs. That costs one more synced write for each snapshot and each new log.
- Each voter keeps a file `attendance`. If more than one voter has gone back by it, all wait for an operator, as they do for more than one empty database.
- Voters tell each other the last handover in their databases, and believe none by hearsay. A voter that moves to a new address with its data is heard only five seconds after its last answer at the old one.
- A voter's question also tells with which processes it is in touch, and its attendance. So a drill can no longer take the seats of voters that run, and its disk alone passes on no seat.
- `attendance` also says in which epoch a voter was let in after its last start, and to which leaders it has promised one. That costs one more synced write in each election. So the disk of a drill wins no election, even if the drill had only two voters. If a voter is restored from before a `give-up`, and the one that was given up has not caught up since, all wait for another `give-up`.
- A voter's question introduces the asker, and voters do not answer a copy of the cluster. A node at a new address must list one of today's voters.
  A node tells clients only the URLs of nodes that know it, for which there is a new request. The Kafka bridge and the commands no longer turn to nodes that are listed as down.
- A voter that passes its seat on writes that down only once its heir has served, so `give-up` can still go on from its database. It votes again by itself if the others have lost the handover, and one `give-up` is enough.
- A bookie fences a ledger whose writer sends other bytes under an id that it has used, as one does that was resumed from a snapshot. The metadata keeps pages of each storage node's earlier runs,
  and a data folder that is filled anew has a file `first-start`.
- A writer announces a roll-over to its bookies, and each append counts those announcements. So a writer that is resumed from a snapshot adds nothing to a segment that it has closed.
  A bookie that cannot reach the voters counts as in touch only if bookies on more than half of the machines answer it.
- A manifest remembers every segment that it has dropped as empty, so a node that was away for long reports no loss that never happened.
- A new log begins only when all storage machines but one have said that they hold no segment of it, so metadata that has gone back loses no first segment.
- The vouch of `give-up` is a request of its own, which a voter of another cluster ignores.
- A CSV replay is refused over HTTP/1.0, where a cut one looked whole. Behind nginx, set `proxy_http_version 1.1`.
- `tokens.toml` must end with the line `# end of tokens`, so that a copy that was cut short is not believed. Add that line to an existing file.
- A batch's stamp counts only in a session whose name begins with `stamped:`, as the Java client's now do, and JSON can carry it as `stamp_ms`. So a very old retry
  in the other protocol no longer counts twice. The digest of a batch's events has changed. An empty batch no longer gets 409 in a group that has forgotten old sessions,
  and one token can no longer use up the room for batches that are dated ahead.
- `sources.reporting` is exact even for names that were chosen to collide. `sources.behind` counts every live source once, including trace exporters that had no events in the window.
  Where a source's shards lie in several groups, its exports now also need the first of those groups to be up.
- Each OpenTelemetry span is recognised by itself, so it counts once however a Collector joins, cuts up or regroups exports, and a refused region or time costs only its own spans.
  **A group now takes about 1,700 spans a second on a heap of 2 GB, where it took 1,900 exports of any size**, and answers 429 to more.
  Log entries, checkpoints, forwarded batches and refusals between nodes have new fields for this.
  `magpie_sessions_fullness` and its alert now also show when one token or source nears its share for spans. Check them after upgrading if you send spans.
- A change of the `[otlp]` attributes holds from a definite span time on, up to five minutes later, so a retry across it counts once. The metadata's guidance holds that schedule, and exports need it to be extended every few minutes.
- That change is decided in the log of group 0, so a retry also counts once after the metadata was restored from before it. Exports get 503 within five minutes while that group is out of reach.
  A group's log has a new kind of entry, its checkpoint a new item, and the nodes two new requests.
- A part of the room for sessions and spans that are dated far ahead is kept for each token, and one source can no longer fill it. Forwarded batches say how many tokens may send.
- A large trace export is saved in rounds, and no longer gets 429 at every try. One that can never fit a small heap gets 413.
- The Java client sends a batch every 500 ms, not every 100 ms. That saves CPU on both sides, and results come no later, but a process
  that is killed loses up to 550 ms of events that had no receipt yet. `batchInterval` sets it, as does `--batch-interval` in `load`, `bench` and `torture`.
- If other sources send watermarks, one that was silent for a whole window no longer gets the grace. A Java client sends one empty batch in each window while it is idle.
- Reading raw events (`GET /v1/replay`, `magpie replay`, `magpie verify`) needs the new scope `replay`, so that a token for
  monitoring cannot do it.
- Other events under a used sequence number get 409. Before, they got a receipt and were not saved.
- Where a source's shards lie in several groups, a batch needs all of those groups to be up, not only those that get its events.
- A group's sessions and trace exports are bounded by a share of the heap, not by their number.
- After all machines were suspended, the cluster's time is behind for five minutes, unless an operator runs `magpie leap`.
- The launcher lets the heap of a node with `storage` or `shard` grow to 2 GB, not 1 GB. A node serves 10 replays at once, not 64.
- A node whose `storage.copies` or `storage.bookkeeper` differs from the first node's is refused. The charter holds them.
- A shorter `retention`, `results_retention`, `grace`, `max_wait` or `partial_after` counts only once every member has it, and a `region_limit` once most have it. Member records hold these settings, and `status` names any in which nodes differ.
- A segment is also short while a member is down, runs without the role `storage`, or shares its machine with another. In the last two cases its copy moves at once.
- Seals and results no longer use up the last room on full disks. They come ever more rarely until something has expired. A bookie's report says whether its reserve is spent.
  Log entries record for how long that has lasted, so takeovers take no more of the room. A voter on a nearly full disk keeps its log short.
- A manifest keeps its older segments in further documents, so a log no longer ends at about 150,000 segments.
- Each storage node leaves a mark in the metadata once a second, and keeps a copy of the manifests on its disk. If the metadata is older than its disk or from another copy of the cluster,
  it serves and deletes nothing until an operator acts.
- A segment's members sync the tail of its manifest before an entry counts in it, and a takeover lists segments again that the metadata has lost. Bookies store and serve those tails.
- Marks say how far each open ledger is synced. If two members of a segment have lost entries, its log reports the loss or waits for `give-up`, where it used to go on without a sign.
- Ledger ids jump by a random amount when a storage node starts. A restore of the metadata from one disk alone can no longer take entries out of a log, and a node that missed a restore cannot undo it.
  A node that older metadata has never seen joins, and is no longer told to empty its folder. A copy of the cluster no longer writes to the original's bookies.
- An entry that is given up keeps its index, as a tombstone. Its group goes on and lists the affected windows as missing, and a lost result answers 410. Checkpoints record the time of such a loss.
  If nothing says how many entries are gone, the manifest records a gap, and no window up to the present is published again.
  If a node returns with such an entry, repair puts it in the place of the tombstones.
- With an external BookKeeper, a takeover waits for an absent bookie if another member has restarted since the segment began, until it returns or is decommissioned, even if auto-recovery has closed the ledger.
  Segments that Magpie's metadata has forgotten are found again in BookKeeper's, where each log now has one empty ledger, and appends pause for one read and write of it at each new segment. Ledger ids are large, and end in random bits.
  Closed ledgers get a tombstone behind their end, which names the next segment. If BookKeeper's metadata goes back too, what the bookies still hold is found by it, and the rest shows as a loss. A ledger that was closed too early is corrected, and appends over a new connection wait for one read of ZooKeeper. Ledgers that its auto-recovery has moved are found.
- With an external BookKeeper, a segment's tombstone is durable before an entry counts in the next one, so a step back of the metadata always shows. A log that has lost two of its three bookies therefore waits for one of them, or for their decommissioning.
  Ledgers that BookKeeper alone has forgotten are entered again. One more empty ledger lists the members' addresses and keeps a copy of the cluster out. Delete it if all nodes move at once.
- A node refuses to start with a heap under 105 MB. Under 1.6 GB, an HTTP body may be 1% of the heap, not 16 MiB.

### Added

- `magpie load` and `magpie bench` take `--regions`.
- Windows close on watermarks, which the Java client sends by itself: as soon as their senders are done, and no longer only at the grace.
  Results have `sources`, with the numbers that reported and that were behind. `load` and `bench` have `--clock-error` and `--stall-one-in`.
- After a takeover, an outage or backpressure, a window waits while its senders catch up, for at most `max_wait` (60 s). `partial_after` now counts from a group's last progress.
- Failover has one failure detector, which gives an owner up after `failure_timeout` (400 ms). With five or more machines,
  the one that leads the voters owns no logs. The Java client leaves a silent node after 400 ms, not 600.
- Under overload, 429s fall on the tokens and sources that send most. A token can have a rate limit (`--max-rate`).
  A token that fills a group's memory leaves the others up to an equal part of it.
- `magpie leap` and `POST /v1/clock/leap` make the cluster's time follow the voters' clocks at once. `/v1/status` has a `clock`,
  and a disagreement shows there, on the dashboard and in the alert `MagpieTimeDisputed`.
- Administrative acts and reloads of the tokens show in the log, with who, what and the outcome, and in `magpie_admin_acts_total`.
- Voters on busy processors wait longer for their leader, and it no longer resigns because of its own stalls.
- Errors of BookKeeper and ZooKeeper show in the log, rate-limited. A node whose thread dies now stops, and says why.
- Each token has limits on sources, sessions and regions, and can be tied to its own source names.
- Refusals are logged, and counted by reason and token in `magpie_refusal_reasons_total`. Two alerts use that.
- `magpie torture` has faults that strike all nodes alike: full disks, failing writes and syncs, power cuts,
  wrong clocks and hostile senders. It fails on a window that expires early, and on any node that exits by itself.
- The simulation runs the real quorum writer, recovery, roll-over and repair, over disks that fail.
- Local clusters start their nodes through the release's launcher, so they have production's JVM options and heap.
- A node warms up with less than half the compiler's work, and restarts a third faster from an archive of classes, which the launcher keeps
  in a cache folder. Its heap follows what is alive, so it holds about 0.7 GB at the reference load.
- `scripts/test` is now a quick run that installs nothing. `--full` runs every check, and `--soak` tries new seeds for hours.

### Changed

- Groups append every 50 ms instead of 25, on fewer threads. Storage takes about half the CPU, and receipts take 15 to 20 ms longer.
- A node spends about a third less CPU on checking, storing and summarising an event, and replays a log faster.
- Closing a window takes under a third of the CPU that it did, and most of a group's fold is done before the window ends. The bounds are the same.
  In a result's `levels`, the shards now show fewer merchants and more tuples.

### Fixed

- A power cut just after `install.sh` or the first `cluster start` no longer leaves the release or the configuration as empty files.
- **Saved events could be lost** if the journals of several storage nodes were deleted while they ran, and the nodes were stopped within three seconds.
- After a restore of the metadata, `give-up` accepts a dead node that had joined later than the backup. It used to say that there is no such node, while logs waited for it.
- **Recovered events could be lost again** if storage nodes crashed within three seconds after they had replaced tombstones, and the node that had brought the entries back then lost its disk.
- A storage node that becomes a member of a segment again first checks its old copy. It used to count that copy as whole, though nothing had scrubbed it meanwhile.
- The dashboard stays with the cluster that answered it first. It used to show the results of another cluster that took over its address, and could then say "Live" however late they were.
- `magpie demo` leaves no archive of classes in `~/.cache/magpie`, and exits with 1 once its output cannot be written.
- A running Kafka bridge waits for a topic that was deleted to be made anew. It used to exit if that took some seconds.
- `give-up` no longer fails because its node has lost a connection to the voters for a moment.
- A power cut just after `magpie token revoke` no longer makes the token valid again.
- `magpie token` follows a symbolic link to the file of tokens. It used to replace the link, so a token that was revoked that way stayed valid.
- Rollups, series and merchants' histories no longer call windows `lost` that a node has brought back after it was given up.
- `status` says when results wait for windows whose entries were given up, and what ends that wait.
- A segment that comes of age while all its members answer slowly stays open for up to 15 s more, since the roll-over made results later still.
- A range of results no longer gets 410 if its first results expire just as it is asked for.
- The Kafka bridge stops and says so if Kafka has deleted unread records of a partition that was added later, as it does for other partitions. It used to pass over them.
  After a reset of the offsets or an upgrade from 0.2, that holds for every partition without an offset.
- `magpie top` no longer hangs, and the Kafka bridge no longer exits, if the token's file is empty for a moment while it is rewritten.
- `magpie token` commands that change one file at the same time no longer undo each other, which could keep a revoked token valid. They take turns by a file beside it, whose name ends in `.lock`.
- The Kafka bridge no longer skips the first records of a topic that was deleted and made anew while it was paused or held up. Its marks hold the topic's id, and it stops at a mark of another topic.
- `magpie verify --follow` exits with 1 as soon as a verdict cannot be written. It used to run on.
- `magpie top`, `verify --follow` and the Java client's `ResultFeed` skip no results behind a proxy that drops the header `Last-Event-ID`.
- After a reset of its group's offsets, the Kafka bridge no longer skips the records of a partition that was added meanwhile. If a reset has left some partitions without an offset, it refuses `--since` and says what to do.
- A node no longer stays connected to the wrong member after that member was given another's IP address. For that, a node tells its own address before its first answer on a connection, and a bookie refuses another node's probe with its own error code.
- A voter whose folder also holds snapshots or logs of another cluster counts as damaged, and no longer replaces the cluster's metadata with them. The same holds for a restore drill's files, and for a snapshot under a wrong name.
- A running voter replaces snapshots and logs that are deleted. A voter that was down learns the new address of one that moved meanwhile, if a third has stayed.
- A restore drill can start from a snapshot of running nodes, and can give up a voter that has moved before. A node that is started from a copy of a running node's folder is now refused after 18 s instead of at once.
- A voter that moves no longer takes the cluster for a copy because its configuration has other names for the other voters' hosts.
- A leap of the time is no longer lost if the voter that makes it crashes at once. For that, voters have one new message.
- A voter whose logs overlap, as after another voter's folder was copied over its own, counts as damaged, and no longer leads with old metadata.
- A step of the clocks by about a second no longer puts an unaided leap off by minutes.
- A secured cluster with an external BookKeeper now reaches a new voter whose metadata port differs from those in the configuration.
- A voter that was cut off or paused during a leap of the time no longer takes the time back when the other voters restart. That holds even if one of those is given up or has lost its disk, unless the other crashed within about a second of the leap, or the ZooKeeper is external. For that, the file `time` has a second line.
- **Saved events could be lost** if a node that had been given up came back, and was silent while another was given up. Logs now wait for such a node again.
- `give-up` works for a node that has come back without the role `storage`. It used to refuse such a node as healthy, and to do nothing once it was off, so that its logs waited for good.
- `/v1/windows/latest` answers 503, and no longer 410, while the newest window's result is lost.
- A storage node notices within seconds that one of its files was deleted while it ran, and fetches its copies again. `status` used to stay clean until a reader, the scrubber or the next start met the loss.
- While the voters have no quorum, nodes also serve a result of over 3 MiB, unless it is the cluster's first and they have no storage. For that, the news of a result carries the marks of two logs, in a new field between nodes.
- Reads of results that a node cannot reach no longer hold up the reads of those that it can.
- A command whose output could not be written exits with 1, as `replay` did already. That includes a pipe whose reader has left, as in `magpie top | head`, though nothing is said then.
- `magpie top`, `verify --follow` and the Java client's `ResultFeed` go on after a pause that was longer than `results_retention`. They used to wait for the expired results.
- A session that keeps retrying a saved batch no longer counts as silent, so it still gets its receipt after 15 minutes.
- With `--since`, the Kafka bridge reads a partition that was added later from its start. It used to skip records there whose Kafka timestamps were older than the group. The marks hold how many partitions the topic had.
- While the voters have no quorum, every node serves the results that it can reach, and its stream goes on after a pause. For that, the news of a result carries the publisher's mark, which is a new field between nodes.
- `magpie load` no longer sends to another cluster that it finds at the members' own URLs, as it could through a tunnel. The Java client can be told its cluster's id.
- A cluster whose nodes know each other by name fails over although the name server is away. For that, the launcher opens `java.net`, and a node uses a name's last known address.
- A log output that blocks no longer holds a node up. Lines beyond 1 MiB are dropped meanwhile, and counted.
- Blocks of summaries are stored up to 4 MiB instead of 3, so that long rollups over thousands of regions need not make them anew.
- A replay no longer skips entries after a passing failure to unpack one.
- `sources.behind` is exact in windows that were sealed together, as after an outage. For that, a seal in a group's log holds a count for each window.
- A result that cannot be read no longer keeps later ones out of `/metrics`.
- With `--since now`, the Kafka bridge no longer skips records in a partition that was added, or after it was restarted before it first reached the cluster. Its marks hold the time at which the group began.
- The dashboard marks overdue results although its node's clock is wrong. For that, the stream gives the cluster's time in the header `Magpie-Time`.
- `magpie verify` no longer fails a true result after OpenTelemetry spans were sent again together with new ones.
- With a grace of over 30 s, `/metrics` no longer withdraws an answer that is on time.
- A node that wakes from a pause no longer answers 404 to the replay of a published window. Where it cannot confirm a 404, it answers 503.
- A few dozen source names can no longer keep all spans out of a group. A sixteenth of its room for spans is kept for light sources.
- While several sources flood a node, a lighter source's large request that has to wait for its turn no longer gets 429 in their place.
- The Java client gets its receipts when the network suddenly becomes very slow, and never waits over 4 s before it tries another node.
- A node that is cut off from the owner of group 0 and from one more node no longer refuses all exports of traces.
- A voter whose disk had hung could delete the log that it was writing.
- Short outages of the results log and short pauses of the publisher that keep coming no longer put a partial result off for as long.
- A dead node no longer counts as a silent one, and so holds no window for 8 s, in a large cluster or on a system whose errors are not in English.
- With one node at fault, a result now also comes within 11 s if the grace is longer than the default, up to 7 s, or if the new owner had itself stalled earlier in the window.
- The results of a backlog no longer lack groups that are still making their parts again, or whose earlier windows were given up. For that, an owner's reply to the publisher has two new fields.
- On busy processors, an outage no longer lets late senders hold windows for minutes after its end.
- After an outage, a window goes on waiting for a backlog whose batches come seconds apart, as those of a paced sender do. It used to redate the rest.
- A node that crashes and is started again at once no longer delays a result beyond 11 s by taking its logs back too soon.
- A new owner makes the parts of overdue windows again in their order, so results resume up to 1.5 s sooner after a hang.
- A voter's file that cannot be read because of a bad block counts as damaged, where it used to stop the voter or the node.
- With an external ZooKeeper, the last node that is up no longer expires data early if its clock source runs fast. It writes a new entry, `clock`, to read ZooKeeper's time.
- `replace-voter` in a copy of the cluster, as in a restore drill, no longer unseats or misleads a real voter or a retired one.
- A node learns a voter's new address even if that was first entered in the configurations of all voters. It could not be given a seat before.
- One restored voter beside another that has missed over 255 elections now seldom needs `give-up`.
- `status` counts a voter that has not caught up as one short segment. It used to call a replaced disk repaired while its voter was still empty.
- `setup` deletes the folder of a host that is no longer listed. Installed again, it brought a removed node back with its old tokens.
- A voter whose files are deleted while it runs notices that, and copies them from the leader.
- A running node writes its files `voters`, `identity` and `first-start` again if they are deleted. Without them, voters that had taken over their seats could hang at the next start, or found a new cluster.
- A voter that has replaced a live process at a new address no longer stays unreachable if that process claimed the seat again before it ended.
- With an external ZooKeeper, a cluster starts even if most of its first members are gone for good.
- Repeated jumps of one machine's clock source no longer add up in that node's time.
- The dashboard no longer calls a result lost that expired while it was being read.
- A node is told to empty its folder only if the metadata has a record of its removal, which is a new entry `removals/<id>`. Metadata that had gone back in time could still make it say so.
- A storage node notices the metadata of a copy of the cluster however often it has restarted in that copy. The metadata now keeps about 60 bytes for each start of a storage node's process.
- A machine that is resumed from a snapshot no longer keeps wrong bytes in its own copy of a log, and no longer drops entries from it. For that, the copy on a writer's own machine is written only after another one,
  so **receipts wait for two syncs in a row while a member is down or slow**.
- A storage node keeps and reports a segment that the metadata has lost and its log has gone on without. It used to delete it. For that, a segment in a manifest names the empty ones that it has replaced.
- A node that runs while the metadata goes back in time no longer hangs in a takeover, or writes an old manifest back. If it has seen owners, drains or regions that are now lost, it stops, and must be started again.
- After a crash of all, a log waits while storage nodes on two machines are away, even if they are not its members, since they may hold a segment that the metadata has lost. `give-up` ends the wait.
- A writer that was resumed from a snapshot can no longer get entries acknowledged in a segment that it has closed since.
- A storage node that was paused or cut off for 30 s takes appends only for new segments, so that a writer which was resumed from a snapshot cannot write over entries with its help.
- With a short `results_retention`, results and summaries are trimmed soon after they expire, not up to ten minutes later. A rollup whose windows expire while it is read names them, and is not refused.
- Data ages only as fast as time passes for most voters, and is kept for a second more, so that no fast clock source expires it early. A member at a voter's address has no say in the time.
- The dashboard's table of merchants and its detail panel no longer call the counts of a partial result exact.
- A large summary is no longer dropped because its window's result is large too.
- A rollup of one window has the same percentiles as its result, also with hundreds of regions.
- A window with thousands of regions no longer ends a publisher with a small heap. Its regions give up their rank bounds sooner instead.
- The backlog of a group that a partial result lacks now counts in its own window, where it can be replayed. It used to be redated, and swelled the next complete result.
- A node that stood still again and again could hold a window for up to `max_wait`. So could short pauses after a takeover, and a sender that kept a thread busy on crowded processors held it for too long.
- Windows now wait for punctual senders that hung disks, a bad link, a node that is cut off or two pauses in a row have held up. Nodes have a new request for that.
  If such senders die while a node is silent, results come up to 8 s after their windows. The Java client leaves a silent node after 4 s, and waits 10 s only if the next is silent too.
- Results resume sooner after the publisher's compute threads have hung.
- A node that is stopping seals no window once its port is closed. Stopping all nodes at once could redate half of a window.
- A group that had refused batches during a pause could overlook the pause, and redate its senders' backlog.
- A publisher no longer gives groups up while one storage node of the results is down and another hangs, and notices at once when hung disks work again.
- On full processors, a live owner keeps its logs through its first stall. A dead one is then replaced after 1.2 s, not 400 ms.
- A process that outlived a short-lived twin could vouch for a stale `latest`. A machine with three of seven nodes could delay its own takeover by six seconds.
- After a pause of all machines, the node that woke last could lose logs.
- A second hang of the compute threads is found as soon as the first.
- After a takeover, a window waits up to 3 s beyond its grace for punctual senders that are slow to leave the failed node. Results are as much later if those senders died with it.
- Bad links no longer start fights for logs. An owner is given up only by a standby that hears most of a panel of nodes and can fence the log, and a node on a flapping link gets no log back.
  A takeover may take up to 1.6 s while other nodes answer slowly, and about six seconds if most of the panel fails at once.
- A short struggle of most machines moves no log. A long backlog of results is worked off with fewer passes over the logs, and no log is rebalanced meanwhile.
- Heartbeats and the voters' probes are padded beyond 1,500 bytes, so that a link that loses large packets is found. At the voters' leader, such a link can still stall results.
  A node whose voter has left it without answers prefers the other voters for a minute.
- A node whose compute threads hang loses its logs and takes none, and `status` says so. So does a publisher lose its log when it has lost its session.
- A sender with a slow clock no longer counts as punctual after an outage. A session with a missing batch is awaited until the grace in every window, as documented.
- Batches with a refused region no longer cost the metadata store a vote each.
- A retry can no longer save events in regions that the cluster refuses. The stored list of regions now also names those that were retired within the last hour.
- A flood of tiny batches on many connections no longer keeps other senders and readers waiting for seconds.
- A sender that keeps a group's thread busy for a second no longer earns the long wait that follows an outage, unless the processors are crowded too.
- A gzip body with thousands of members is read, where it got 503.
- A page on another port of a node's host can no longer administer a cluster that is not secured.
- A revoked token saves nothing more on a connection that is still open.
- A token can no longer run ahead of its rate by sending many large bodies at once, or through a change to `tokens.toml`.
- The commands read a name as UTF-8 even without such a locale, as under cron. `rollup --merchant` and `regions fix` used to take it for another.
- A merchant's name in a URL is read as UTF-8, and is no longer cut at `;`. A name that would be taken for another is refused.
- A result of any size can be read from a node of any size.
- Requests whose callers hang up no longer fill a node's heap.
- A range of results that is cut short is now an error over HTTP/1.0 too.
- A publisher that cannot reach its storage no longer gives up on the shards meanwhile. A group that never ends its replay delays a result by `max_wait` at most.
- A replaced process can no longer vouch for `latest` or a withdrawal, or mark its successor as leaving.
- An unreadable block in a ledger's files no longer keeps a store down, and a store that has stopped on a full disk still deletes what expires.
- Nodes with different `[otlp]` attributes all use those of the majority, so that a retry through another node counts once.
- A batch whose merchants' names share a hash code no longer stops its group's thread for most of a minute.
- A machine whose clock source runs fast no longer expires data early.
- After a long split of the network, the voters elect a leader within seconds, where it could take two minutes.
- A jump of one machine's clock source no longer seals the future. A node that was paused answers 503 to events that seem dated ahead, until the voters have told it the time.
- The time no longer leaps against a live voter behind a bad link, nor goes back to voters that were suspended. The nodes' question for the time has new fields.
- While a voter is down, a node on another machine decides between two voters whose times drift apart, so a fast clock source no longer takes the time with it.
- A crash of all nodes just after a leap no longer takes the time back. Most voters first write the new time to their disks, by a new message between nodes.
- `regions fix`, `regions open` and `PUT /v1/regions` without a limit no longer freeze the limit, so `region_limit` goes on counting.
- `replace-voter` refuses a node with `small = true`.
- A replay of events that were given up gets 410 in place of 503.
- `give-up` revives two voters whose clocks disagree.
- `magpie torture` no longer fails by its own fault after `escaped-names`, and says that it cannot tell if the machine's clock steps.
- What the publisher holds of waiting windows is bounded by a share of its heap. A window that is too large by itself keeps only the histograms of its largest regions.
- Writers leave two slow disks by moving to segments on others, within about half a second unless most voters are on those disks too.
- A batch that is too large for a group's memory gets 413 with none of it saved. It used to get 429 for ever, with advice that could count events twice.
- A cluster whose disks are below a quarter of their reserve now goes on serving its logs, and so makes room as its events expire.
- A failed sync of the journal, and then a power cut during the next start, no longer looks like a damaged disk.
- A busy cluster with TLS could stay saturated for good, shaking hands with clients that had already given up. A node now greets the newest caller first.
- A busy node accepts new connections promptly. After an outage, many clients used to stay locked out for a minute or more.
- Full or failing disks could lose acknowledged events and old results. Any failed write or sync now stops the node's store,
  which starts again by itself. Each ledger has files of its own, so there is no compaction, and a store is never discarded.
- Damage on every copy could end a log early, so that a window was published twice. Recovery now waits, and `status` says why.
- Acknowledged entries could be lost if two disks were replaced, one after the other, while a writer could not record a new segment.
- Repair on a very slow disk could count a copy as whole before it was synced.
- A node could report short segments for as long as a log of summaries or rollups stayed idle.
- An owner that had waited for storage could lose its log just after it had recovered, and one whose takeovers kept failing was relieved late.
- Failed writes, full disks and flipped bits no longer cost the voters their metadata or keep them down, and large writes no longer fill their heaps.
- `magpie give-up` checks the name before any voter trusts its disk, and overrules the voters only for a voter that is missing.
- Callers that stall on thousands of connections, or ask for many old results at once, can no longer exhaust a node or hold up its writes.
- A new cluster that was founded at the address of a former voter could move the old cluster's time, or begin with it.
- A retry that came after its session had expired was counted again. It now gets 409, also from the Java client of 0.2.
- Valid events can no longer exhaust the heap. Each group has an allowance, beyond which it answers 429, and a node
  replays only the logs that it can hold.
- A result over 4 MiB no longer stops publishing, and a large part no longer has to fit one message.
- A flood of sessions no longer exhausts the heap, nor fills the disks' reserve with checkpoints.
- One flipped bit in a journal kept a node from starting.
- Scrubbing keeps up with what is stored: every copy is checked within two hours (`magpie_storage_scrub_age_seconds`).
- The Java client survives a full heap and any exception from a listener or clock, with true counts. Before, `flush()` could report lost events as saved, and `close()` could hang.
  Its buffer takes at most twice its size, and `record(null)` counts as invalid.
- The Java client, the bridge and the commands follow a change of their authority's file. The client's TLS works with Netty 4.1.101, and names a bad certificate. A proxy's 502 or 504 no longer ends the bridge.
- The Kafka bridge settles a batch after a gap of any length, whatever its own clock says, and sets aside records whose regions do not fit the list. `--in-doubt` takes a partition, as in `3=skip`.
  For this a group keeps a timed session's last outcome, also in checkpoints; an untimely batch can be withdrawn; and `POST /v1/withdrawals?time_only=true` gives the cluster's time, without which the bridge plans no batch.
- `cluster start` restores the configuration of a node whose folder is lost. Before, it could overwrite the other nodes' settings, TLS included.
- `verify --rollup` exits with 1 if the rollup leaves out a window.
- `magpie status` exits with 1 unless the cluster is ready, and a cluster whose storage is full is not ready. The new field `serving` of `/v1/status` means what `ready` did. `--json` escapes all control characters.
- A node refuses a `host` that cannot be part of a URL, such as one with `_`. The launcher uses no cache that another user could write to.
- A refused region costs the Java client only its own events, also in a retry. For this a node withdraws such a batch, and its refusal has the field `withdrawn_regions`. The 409 for a retry of a stamped batch that is wholly withdrawn has the field `withdrawn`.
- Seconds of wrong time on all clocks no longer stop results for hours. The cluster's time leaps only after five minutes, and never back.
- The retention counts time served, so no outage, late result or leap of the clock expires data. Events that a partial result lacks stay for a full retention.
- `magpie verify` names the windows and shards that it could not check, and no longer passes a result that lacks every shard.
- A burst of 15 seconds no longer moves logs.
- In a group with few events, a window waits until the grace for a sender that has stayed live by empty batches.
- After a clean stop, the time in which a group's senders were silent no longer counts as an outage, for which they could hold a window for 10 s.
- The dashboard no longer calls the counts of a partial result exact.
- The dashboard marks delayed and redated windows also in charts with steps and in that of an unlisted merchant, and keeps the mark of a delay that began before the page was opened.
- The dashboard and `magpie replay` turn to another node if theirs lacks the role `api`.
- `top` and `verify --follow` also listen to nodes that come up after they began.
- A running Kafka bridge no longer exits while its brokers' names do not resolve, and takes a record that repeats a key in a field that it ignores.

## And in 0.2.0

### Incompatible

- **There is no upgrade in place from 0.1.** Nodes now store and speak format 2, and refuse data folders, clusters and nodes of
  another. Start a new cluster. The Java client of 0.1 still works without TLS.
- A node's log lines are JSON unless they go to a terminal. `MAGPIE_LOG_FORMAT=text` undoes that.
- A session whose name begins with `timed:` is numbered by time.

### Added

- Ways in: OpenTelemetry traces, an exactly-once Kafka bridge, and
  withdrawing a batch.
- Ways out: a dashboard, bounded rollups and series for the last day,
  Prometheus metrics and alerts, and `/openapi.json`.
- TLS on every port, and tokens.
- Deployment: a release archive, `magpie setup` with systemd units, zones, draining and removing nodes,
  replacing a voter, and `small = true` for a node in 256 MB.
- A second round when the top 100 are not certain, and `histogram_only`.
- `magpie torture`, a deterministic simulation, and examples, JSON and completion for the commands.

### Changed

- An event takes about a quarter of the disk and three quarters of the CPU (figures).
- Takeovers are quicker: standbys replay early, and stand in for a late part.
- Logs are placed by load, and `/v1/status` shows each node's `handicap`. Connections and messages per node stay bounded up to 1,000 nodes.
- Beyond 128 nodes, groups append every 50 ms instead of 25. That saves over a third of the CPU, and receipts take about 25 ms longer.
- Under overload the Java client sends larger batches, groups answer 429 sooner, and busy machines are slow to take more logs.
- One source can hold at most 9,091 of a group's 100,000 sessions, so it cannot shut other senders out.

### Fixed

- **Acknowledged events could be lost** if a replaced storage node's or voter's old process was still alive.
- Damage to one voter's files could spread, and a power cut could make good voters look damaged.
- A node on a slow link could keep its logs or the metadata's lead, which made results late or partial.
- After heavy packet loss, logs could stay on two copies long after the link was well again.
- A power cut during a compaction could lose a node's copy of acknowledged events.
- A voter could lose the thread that sends its votes, so that the next election never ended.
- A full disk could crash a node.
- Commands took an answer that a crash had cut short for a whole one.
- An expired result could get 404 instead of 410, with a short `results_retention`.

The journal has each bug's cause and test.

### Known limits

- Some goals for freshness under faults and for the rate per machine are missed: see performance and
  scaling.
- After a crash of all nodes, some windows can be partial. `latest` gives 503 while the voters have no quorum.
- A holder of an ingest token can still fill the table of sessions by inventing sources.
- Links to an external ZooKeeper or BookKeeper are plain. Guarantees has the other limits.
- Far beyond capacity, results stay whole but many events are redated or dropped by clients, and 429s fall unevenly on senders.
  A group that is too much for any one machine keeps changing hands.
- Never tried: Grafana itself, an OpenTelemetry Collector, and several Kafka brokers.
