# The journal

One file for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses.
An entry tells of the code of its day. [The documents](../docs) tell of today's.

Read these first:

1. [key-and-groups](decisions/ingest/key-and-groups.md) and [late-events](decisions/windows/late-events.md): which shard and window an event belongs to.
2. [latency-summary](decisions/summaries/latency-summary.md) and [shape-policy](decisions/summaries/shape-policy.md): the bounds and the trees.
3. [old-disk-storage](decisions/storage/old-disk-storage.md): why the storage is not stock BookKeeper.
4. [one-detector](decisions/failover/one-detector.md): what happens when a machine dies.

† marks an entry that a later one has partly overturned.

## Summaries and trees

| Entry | Question | Decided |
|---|---|---|
| [counter-table](decisions/summaries/counter-table.md) | How are merchants counted in bounded memory? | Space-Saving with 6,144 entries, and small floor cells that absorb floods. |
| [latency-summary](decisions/summaries/latency-summary.md) | Which summary bounds a percentile on any data? | None alone: GK and a histogram, intersected. |
| [gk-or-histogram](decisions/summaries/gk-or-histogram.md) | Is GK worth its cost beside the histogram? | Yes; the histogram alone is a setting. |
| [shape-policy](decisions/summaries/shape-policy.md) † | Which tree for which summary? | `kary:16` for counts, a chain for latency. † [A cluster](decisions/summaries/trees-on-a-cluster.md) gains far less from it. |
| [trees-on-a-cluster](decisions/summaries/trees-on-a-cluster.md) | Does the shape still matter in a cluster's stages? | Little. Flat is as good, and the policy stays for its bound on memory. |
| [second-round](decisions/summaries/second-round.md) † | What if flat traffic leaves the top 100 uncertain? | Ask the shards again: first for bounds without names, then for a few names. † It must now [end sooner](decisions/failover/one-detector.md#what-went-wrong). |
| [suspects](decisions/results/suspects.md) | Who is slow or failing? | Two more counter tables and exact counts by source, by limits that each group's own entries state. |
| [baseline](decisions/results/baseline.md) | What has changed, and against what? | Averages that freeze during a change, stored in each result's entry. |
| [rollup](decisions/history/rollup.md) | How is an hour or a day answered? | Keep each window's root, and fold aligned blocks of 8. |
| [history](decisions/history/history.md) † | How is a year answered? | A log of UTC hours and four longer periods, which expires 370 days after the results. † An hour can now be stored again. |
| [history-before-expiry](decisions/history/history-before-expiry.md) | When may a window's summary expire? | Once its hour has been read back from the history, and stored again if it lacked windows. |
| [queries](decisions/history/queries.md) | How is any filter answered? | Scan the entries where a copy lies, for as long as somebody polls, and pause while a result is due. No index. |

## Events, keys and retries

| Entry | Question | Decided |
|---|---|---|
| [key-and-groups](decisions/ingest/key-and-groups.md) † | What is the key, and what shares a log? | The merchant salted by the source; 16 shards to a log. † A log for each node is [hardly cheaper](decisions/ingest/logs-and-groups.md). |
| [spread](decisions/summaries/spread.md) | Spread 1, 16 or 256? | 16: as cheap as 256, and tighter. |
| [logs-and-groups](decisions/ingest/logs-and-groups.md) | A log for each shard, for each node, or 16? | 16: no dearer than 4, and quicker to take over. |
| [late-events](decisions/windows/late-events.md) † | Where does a late event go? | Into the oldest open window, and its receipt says so. † The grace is no longer [given again](decisions/windows/watermarks.md) after a takeover. |
| [closing-rule](decisions/windows/closing-rule.md) | How long does a window wait for senders that Magpie held up? | By one rule of five sentences. No deadline of a result cuts it short. |
| [roll-call-cost](measurements/roll-call-cost.md) | Does the roll call flood a large cluster? | Its cost for a node grows with the cluster, but is small at 40 nodes. Not changed. |
| [watermarks](decisions/windows/watermarks.md) † | When does a window close? | When its senders are done, but for 0.1% of its events; and late if Magpie held them up. † [One rule](decisions/windows/closing-rule.md) replaced its holds. † The 0.1% [is gone](bugs/0.5/windows/large-sender-not-awaited.md). |
| [cut-short](superseded/cut-short.md) † | How does a reader learn that a window closed without its events? | Each seal logs who was still awaited and whether the group was interrupted, and the root judges the share. † One rule has replaced its accounts. |
| [cut-short-by-one-rule](decisions/windows/cut-short-by-one-rule.md) | When is a window marked as cut short? | When its senders owe over 1%. Silence counts as a sender's end only if every node affirms that it was open. |
| [session-quota](superseded/session-quota.md) † | Can one sender fill the table of sessions? | Not under one name: a source may hold a tenth of what is free. † Now [a third, in bytes, and tokens have shares too](decisions/ingest/session-memory.md). |
| [session-memory](decisions/ingest/session-memory.md) | How are sessions bounded and shared? | In bytes of heap. New sessions are refused, and existing ones remember less. |
| [retries](decisions/ingest/retries.md) | How is a retry known at any age, and told from other events? | Forgetting leaves a bound behind, and each batch has a digest. |
| [otlp-retries](superseded/otlp-retries.md) | How is a retried trace export known? | By 80 bits of its hash, for six minutes. Overturned: [each span is known by itself](bugs/0.4/spans/spans-in-other-company.md). |
| [span-index](decisions/spans/span-index.md) | How can a million spans a second each count once? | Their fingerprints stay in the log, and are found by source and time. |
| [pairing-by-proof](decisions/spans/pairing-by-proof.md) | When may a nested span be dropped? | Only if ids and times both say so. Any other counts, with a doubt that the bounds allow for. Overturns the pairing by time. |
| [trace-index](decisions/spans/trace-index.md) | How do spans without a source fit the heap, with their nesting marks? | A busy group keeps one key for each, which leads from its trace to the log. |
| [otlp-grpc](decisions/spans/otlp-grpc.md) | How is OTLP taken over gRPC? | By Netty's HTTP/2 on the same port, translated to the HTTP route. |
| [spans-that-do-not-count](decisions/spans/spans-that-do-not-count.md) | Which spans count, and how is a loss seen? | The outermost server span of a process. A fault stays in its span, and is counted by its reason. |
| [event-flags](decisions/ingest/event-flags.md) | How does an event say that it was sampled? | By a byte for each event, which a batch or an entry has only if one is set. |
| [python-and-node-clients](decisions/clients/python-and-node-clients.md) | How do other languages send? | Binary rows on one connection, dated by the cluster's time, with a session for each process. |
| [shaded-client](decisions/clients/shaded-client.md) | How does the Java client fit into any application? | One shaded jar that needs only SLF4J, with a plain servlet filter. |
| [kafka-bridge](decisions/clients/kafka-bridge.md) | How is Kafka fed in exactly once? | Commit a batch's name and offsets first; withdraw it before setting records aside. |

## Storage and metadata

| Entry | Question | Decided |
|---|---|---|
| [choice-of-log](decisions/storage/choice-of-log.md) † | BookKeeper or Kafka? | BookKeeper's bookies, with our own writer. † The files below its journal are [now ours too](decisions/storage/ledger-files.md). |
| [ledger-files](decisions/storage/ledger-files.md) † | Which store survives full, failing and rotting disks? | Two plain files for each ledger below BookKeeper's journal, and no compaction. † Events now [stay in the journal's files](decisions/storage/write-once.md). |
| [old-disk-storage](decisions/storage/old-disk-storage.md) | What if a storage node returns with an old disk? | Believe its "no" only for ledgers made since it started. |
| [four-copies](decisions/storage/four-copies.md) † | What if a machine goes back with its memory, or two disks at once? | Four copies with receipts at three, entries chained by their checksums, and reads with proof. † Four machines now keep four too. |
| [resumes-by-deployment](decisions/storage/resumes-by-deployment.md) | Which deployments outvote a machine that goes back? | Four machines keep four copies, and five in three zones need all three. |
| [spare-copy](decisions/storage/spare-copy.md) | When must two bad disks lose an entry? | Only if the other machines are away. A receipt now waits for a last member that keeps pace, or for a fifth machine. |
| [superseded-voters](decisions/voters/superseded-voters.md) | Who stops voters that return from the past? | Any node that knows their successors. |
| [memory-budgets](decisions/ingest/memory-budgets.md) | What bounds each queue and buffer? | Most have a budget. The sum fits a small node since [readers borrow from the groups](bugs/open/small-limits-exceed-heap.md). |
| [suspected-storage-losses](reviews/suspected-storage-losses.md) | Which suspected losses in storage were real? | Four. The counts of shared files held. |
| [former-members](decisions/storage/former-members.md) | What if the metadata loses a segment whose members are down? | No entry counts in it until the members before it know of it. |
| [old-disk-voters](decisions/voters/old-disk-voters.md) | What if a voter does? | An election needs one more promise while a voter is unproven. |
| [voter-disks](decisions/voters/voter-disks.md) | What does a voter do when a write fails? | It takes no more writes, starts again, and first puts its log on disk anew. |
| [changing-voters](decisions/voters/changing-voters.md) | How is a voter replaced? | Seats are fixed, and their holders change. |
| [five-voters](decisions/voters/five-voters.md) | How many voters, and how does a cluster get more? | Five on five machines. Seats are added while all are stopped, which overturns their fixed number. |
| [even-voters](decisions/voters/even-voters.md) | Can voters outvote a resumed machine without witnesses? | Four and six can. That overturns the odd numbers of five-voters. |
| [metadata-failover](decisions/voters/metadata-failover.md) | How soon is ZooKeeper back? | In about a second, after five waits were cut. |
| [external-stores](decisions/storage/external-stores.md) | Keep the external BookKeeper and ZooKeeper? | No. Both lose data when their metadata goes back. `magpie migrate` moves a stopped cluster off them. |

## Failures and placement

| Entry | Question | Decided |
|---|---|---|
| [takeover](decisions/failover/takeover.md) † | Who takes a log over, and when? | A standby, after 0.6 s of silence that a witness confirms. † It now [replays before it claims](decisions/failover/standbys.md), and the clock has [new rules](decisions/time/time.md). |
| [trials](decisions/failover/trials.md) | A hot standby, two live owners, or Raft? And how little CPU could the work take? | Save CPU first, and then make takeovers cheap. Raft costs more, and loses data to an old disk. |
| [one-detector](decisions/failover/one-detector.md) | How did the rules of failover become few? | An owner is judged against its standby, and the voters' leader owns no logs. |
| [standbys](decisions/failover/standbys.md) † | When does a standby replay? | At 0.3 s of silence, before it has the log. † [One detector](decisions/failover/one-detector.md) replaced the other rules. |
| [late-parts](decisions/results/late-parts.md) † | What if an owner is slow but alive? | The publisher asks its standby for the part. † A slow node [no longer takes its logs back](decisions/ingest/overload.md). |
| [client-failover](decisions/clients/client-failover.md) † | When does the client leave a node? | After 600 ms without a receipt, and only once another has greeted. † It now also [sends less under overload](decisions/ingest/overload.md), and [waits only 400 ms](decisions/failover/one-detector.md#the-client). |
| [slow-relays](decisions/results/slow-relays.md) | What if a node that relays parts is slow? | Soon after half of the parts have come, the root asks for the rest directly. |
| [weighted-placement](decisions/failover/weighted-placement.md) | How are uneven groups placed? | By weights that one node writes, seldom. |
| [slow-disks](decisions/storage/slow-disks.md) | What if two members of a segment are slow? | The writer compares each with the fastest, and rolls over to others. The log keeps its owner. |
| [placing-by-machine](decisions/failover/placing-by-machine.md) | What if machines run different numbers of nodes, or outnumber the groups? | Share by machine. `setup` chooses the groups, and `status` warns. |
| [copy-sets](decisions/storage/copy-sets.md) | Which machines hold a log's copies and stand by for it? | The two on each side of its owner, on a ring in which zones take turns. |
| [slow-machines](decisions/failover/slow-machines.md) † | Why did 40 machines carry so little? | The slowest set the limit, so busy machines get a handicap. † Handicaps are now [planned all at once](decisions/ingest/overload.md). |
| [overload](decisions/ingest/overload.md) † | Why did overload spread? | Long queues looked like failure, and empty nodes like fit ones. Now backlogs stay with the senders. † Overload [no longer moves logs](decisions/failover/one-detector.md). |
| [fair-shares](decisions/ingest/fair-shares.md) † | Who is refused under overload? | Whoever holds the most, by dynamic thresholds for tokens and sources. † Batches now [wait for credit](decisions/ingest/flow-control.md). |
| [first-takeover](decisions/failover/first-takeover.md) | Can a first takeover be as quick as a later one? | Not yet. Nodes rehearse a fence and a replay; the voters' leader is still a cold heir. |
| [takeover-and-the-compilers](measurements/takeover-and-the-compilers.md) | What is left of a takeover? | The timeout, the wait for senders, and a replay that lacks a processor. A low priority for the JIT gains too little. |
| [where-a-takeover-spends-its-time](decisions/failover/where-a-takeover-spends-its-time.md) | Why does one failure at peak cost seconds? | The replay and the backlog compete for full processors. The heap is now taken at the start, and the survivors share the logs. |
| [flow-control](decisions/ingest/flow-control.md) | Why did a backlog slow Magpie down? | Batches were refused and sent again. Now they wait in their sockets for credit, oldest window first. |
| [draining](decisions/storage/draining.md) | When may a node's disk be erased? | When no manifest lists it, and each heeds the numbered drain. |

## Cost and scale

| Entry | Question | Decided |
|---|---|---|
| [version-0-1](measurements/version-0-1.md) | What did version 0.1 cost? | 4.8 server cores for the reference load. Later runs are held against it. |
| [half-the-cpu](measurements/half-the-cpu.md) | Where did the bottleneck go while version 0.3 was made cheaper? | From the client port to storage's wake-ups, and then evenly everywhere. The CPU fell to 0.5 to 0.6, and cold starts on slow hosts still fail. |
| [sockets](decisions/ingest/sockets.md) | How do greedy callers and silent peers do no harm? | Charge bytes as they arrive; two links to each node. |
| [heap-shares](decisions/ingest/heap-shares.md) | How is the heap bounded, and how does a result of any size get published? | Shares of the heap, a charge for each batch, leases for replays, and chunks. |
| [cost](decisions/ingest/cost.md) † | How are bytes and wake-ups saved? | Zstandard, a 20 ms beat, and sockets in rounds. † Entries are now [by columns](decisions/ingest/columns.md), on [one slower beat](decisions/ingest/beat-and-warm-up.md). |
| [columns](decisions/ingest/columns.md) † | How is the work for each event cut? | An entry holds its events by field, and each merchant once. † Older data is now [refused](decisions/operations/upgrading.md), and the columns are [planes of bytes](decisions/ingest/one-pass.md). |
| [one-pass](decisions/ingest/one-pass.md) † | Can an event be checked, stored and counted in one pass? | Not quite. The owner decodes it once, into arrays that are both stored and summarised, for a third less CPU. † Entries now share [a dictionary](decisions/ingest/dictionary.md). |
| [dictionary](decisions/ingest/dictionary.md) | A list of frequent merchants, or a dictionary? And what should clients send? | A bounded dictionary for each run of entries. Clients send columns, whose numbers the log takes as they are. |
| [packed-summarising](decisions/ingest/packed-summarising.md) | Can a group take 50 ns an event, and what does a source cost? | No: 108 in place of 137. Events are summarised from their packed columns, and floods skip the dictionary. A session takes 470 bytes. |
| [beat-and-warm-up](decisions/ingest/beat-and-warm-up.md) † | And the work for each entry, and of cold code? | One beat for the cluster, and a rehearsal at the start. † [Large clusters](decisions/failover/wake-ups.md) beat more slowly, and [real events](decisions/ingest/overload.md) end the rehearsal. |
| [batch-interval](decisions/clients/batch-interval.md) | How often does a client send? | Every 500 ms, and at once for the last events of a window. |
| [ways-in-and-out](decisions/ingest/ways-in-and-out.md) | How fast are JSON, replays, `fold` and `status`? | Plain input is read from its bytes, and readers wake the port. A binary batch is mostly the kernel's work. |
| [shorter-port](decisions/ingest/shorter-port.md) | How near is the port to its floor? | A fifth cheaper, and the kernel is now over half of it. io_uring and longer rounds gain little or nothing. |
| [backlog-with-idle-cores](measurements/backlog-with-idle-cores.md) | Why did 15 M events a second build a backlog? | The shared disk, credit's limit and the cold start. |
| [cost-of-a-batch](decisions/ingest/cost-of-a-batch.md) | What does a batch cost on both sides of the socket? | Mostly the kernel and TLS. The client uses the JDK's selector, and the node wakes less often. |
| [reconnect-storm](decisions/ingest/reconnect-storm.md) | Why did a cluster with TLS stay saturated? | It shook hands with callers that had left. Now the newest goes first. |
| [cost-results](measurements/cost-results.md) | What did those two give? | A third less server CPU, and a third fewer bytes. |
| [the-close](decisions/results/the-close.md) | How is a window closed without a burst? | Pool what is exact, cut counters before copying them, and fold busy regions just before the end. |
| [tracing-the-close](measurements/tracing-the-close.md) | Where does a healthy result spend its 0.2 s? | Half before the last seal. The fold now runs while the seal is written, and many regions on several threads. |
| [gk-from-cells](decisions/summaries/gk-from-cells.md) | How are latencies summarised without sorting them? | One recorder for a group and region, whose steps come from fine cells. |
| [review-of-the-new-format](reviews/review-of-the-new-format.md) | What did a reviewer find in the columns and the dictionary? | A valid batch that was refused, and two smaller faults. |
| [speed-of-the-merged-code](measurements/speed-of-the-merged-code.md) | What do the cheaper parts add up to? | A failure at peak costs about a third of the time. No gain in CPU at the reference load, and [a backlog](measurements/backlog-with-idle-cores.md) at five times that. |
| [cost-of-the-fixes-0-5](measurements/cost-of-the-fixes-0-5.md) | What do the fixes of 0.5.0 cost in speed? | Results come about 0.02 s later, for a few percent more CPU. |
| [measured-again](measurements/measured-again.md) | Did the rules for overload cost anything? | No CPU, and up to 50 ms of freshness. No takeover at 86 to 89% busy. |
| [runs-on-many-machines](measurements/runs-on-many-machines.md) | What did 0.2 carry on up to 80 machines, and as 1,000 nodes? | 100 M events a second; a machine among 40 carried 62% of one among five. |
| [crowds](decisions/failover/crowds.md) | What may a node do among a thousand? | Use trees worked out from the view, and pause longer as the cluster grows. |
| [storage-protocol](decisions/storage/storage-protocol.md) | How does a bookie's answer prove which request it is for? | By frames of our own, in place of BookKeeper's client and server. |
| [write-once](decisions/storage/write-once.md) | Can the journal also be the store? | Yes, with pointers in the ledgers' files. It halves the disk's traffic, and takes a quarter of the CPU for writing. |
| [storage-cpu](decisions/storage/storage-cpu.md) | How far is storage from the hardware? | Sending a beat's entries together and a protocol of our own nearly halved it. It is still twice the roofline of a journal with ledgers. |
| [compilers](measurements/compilers.md) | Can options make the JIT cheaper, or a restart quicker? | None of nine did without a lasting cost. A restart of all is short of CPU throughout. |
| [crash-of-all](decisions/failover/crash-of-all.md) | Where does the time go after a crash of all nodes? | Journals are now replayed during the election. Most of the rest is cold code and the backlog. |
| [append-path](decisions/storage/append-path.md) † | What does an entry cost on its way to the disks? | Mostly wake-ups. The beat is now 50 ms everywhere, and the writers share their sockets' thread. That halved it; the aim was a third. † Two changes that it dropped [are now in](decisions/storage/storage-cpu.md). |
| [wake-ups](decisions/failover/wake-ups.md) | Why were a thousand nodes slow? | They woke too often. Beyond 128 members the beat is 50 ms. |
| [cold-starts](decisions/failover/cold-starts.md) | Why were cores full for 40 s after a start? | The optimising compiler. Less inlining, a warm-up that gives way to senders, and an archive of classes. |
| [resident-memory](decisions/operations/resident-memory.md) | Why did a node take 2.6 GiB, and what does an idle one do? | G1 grew the heap for its garbage. The limit stays at 2 GB, and the heap follows what is alive. |
| [peer](decisions/testing/peer.md) | What is a fair rival? | Flink on Kafka with three copies, tuned in its favour. |

## Running it

| Entry | Question | Decided |
|---|---|---|
| [forty machines](measurements/forty-machines.md) | What breaks first on the way to 150 M events a second? | They held 50 M. Half of each machine went to the network's tunnels. |
| [packets and bytes](measurements/packets-and-bytes.md) | What do those tunnels charge for? | Mostly for packets, and not for bytes as the entry above guessed. Clients now send 8 bytes an event, and credit no longer exceeds the inbox. |
| [backup](decisions/history/backup.md) † | Where do restored windows go? | Into a log of their own, for the time before the cluster's first window. † Runs now compare, and keep no high-water marks. |
| [backup-by-comparing](decisions/history/backup-by-comparing.md) | How does a backup know what to fetch and what to drop? | By the windows that its files cover, held against what the cluster has. |
| [complaints about other systems](reviews/complaints-about-other-systems.md) | What do their users report? | Nine kinds of fault, each with the tests that rule it out here. |
| [security](decisions/security/security.md) † | How are six ports secured? | One TLS hook for all of Netty's, and tokens in a file. † Sessions now have [limits for each source and each token](decisions/ingest/session-memory.md). |
| [lean-archive](decisions/operations/lean-archive.md) | What does the release archive need? | No RocksDB, but all that its pages link to. |
| [settings-from-the-environment](decisions/operations/settings-from-the-environment.md) | How does a container get its settings? | A variable for each key, typed by the reader's question. Unknown ones only warn. |
| [kubernetes](decisions/operations/kubernetes.md) | What does Kubernetes need, and why was a rolling restart slow? | Names that are cached for 1 s. The old node left too soon, and the new one took logs while it was cold. |
| [safe-to-stop](decisions/operations/safe-to-stop.md) | When may a rolling restart go on? | When a fresh status shows that every holder of data has caught up. |
| [deployment](decisions/operations/deployment.md) | How are many machines set up? | From one list, into a folder for each host. |
| [time](decisions/time/time.md) | What may move the cluster's time? | A slow slew, or a leap after five minutes of unanimous clocks. It never goes back. |
| [time-floor](decisions/time/time-floor.md) | What keeps a leap through crashes and bad disks? | A floor in the metadata, in place of the voters' files and the rules that read them. |
| [reserved-windows](decisions/results/reserved-windows.md) | What keeps a window from being published twice if the results log is lost? | The publisher reserves a minute of windows in the metadata. Results no longer go on for ever without voters. |
| [forgotten-bytes](decisions/storage/forgotten-bytes.md) | How does a resumed machine tell an old answer from a new one? | Each frame has a nonce, a chained checksum and an echo, so the connection ends. |
| [one-tick](decisions/failover/one-tick.md) | How can heartbeats cost less? | All periodic tasks of all nodes run at the same moments. An idle cluster is still far above 0.1 cores. |
| [quiet-voters](decisions/voters/quiet-voters.md) | What do the voters cost an idle cluster? | Seven changes save a quarter of its wake-ups. The aim of 0.1 cores is missed. |
| [time-to-join](measurements/time-to-join.md) | Where does a start after a crash of all spend its time? | In cold code and the JIT, and not in waits of the voters. |
| [vmclock](decisions/storage/vmclock.md) | Can a machine learn that it was resumed from a snapshot? | Where the hypervisor counts resumes. The node then halts. Not tried on a real hypervisor. |
| [retention](decisions/history/retention.md) | What does the retention count? | Time served since a window was sealed and published, as stamped in the log. |
| [upgrading](decisions/operations/upgrading.md) † | What can an upgrade promise? | One format number, checked in three places. † Data is [now kept](decisions/operations/keeping-data-across-upgrades.md), and the tripwires for 0.1 are gone. |
| [keeping-data-across-upgrades](decisions/operations/keeping-data-across-upgrades.md) | How does stored data survive an upgrade? | One stop from 0.3.0. After that, the charter names the format in force, and an operator raises it. |
| [monitoring](decisions/results/monitoring.md) | Which node shows the answer to Prometheus? | All do, and the scrape chooses. |
| [incident-first](decisions/results/incident-first.md) | How do the dashboard and `top` show an incident? | From the results alone, grouped by kind, and kept until it ends. It replaces the p99 badge. |
| [dashboard](decisions/results/dashboard.md) | What is the dashboard made of? | uPlot and plain modules; it marks whatever is partial or stale. |
| [requests-as-meant](decisions/results/requests-as-meant.md) | What keeps a request from meaning something else? | Only the parameters in `openapi.json`, times for windows, and no path in a URL. |
| [files-as-saved](decisions/operations/files-as-saved.md) | Which forms of CSV and TOML are read? | All that have one meaning. The others are refused with their cause. |

## Checks and code

| Entry | Question | Decided |
|---|---|---|
| [bugs](bugs/list-at-0.5.md) | What was broken in version 0.3, and what still is? | A file for each bug, with its cause, its fix, its cost and its test. |
| [suspicions](reviews/suspicions.md) | What might be broken too? | A list of what reviewers noted by reading, and nobody has shown. |
| [review-of-the-quorum-tests](reviews/review-of-the-quorum-tests.md) | Are the changed tests as strict as those of 0.3.0? | Six checks were mended, and so was a bug of the time. One workload was made easier, which has been undone. |
| [review-of-the-closing-rule-tests](reviews/review-of-the-closing-rule-tests.md) | Are the tests that changed with the closing rule as strict as before? | Most are, or a ruling covers them. Seven lost cases are back. The test of a longer grace is weaker, and hid that a deleted rule was needed. |
| [review-of-the-write-once-tests](reviews/review-of-the-write-once-tests.md) | Are the tests that changed with the write-once store as strict as before? | Three lost cases are back, of which one shows an old bug. Reading found two faults of restores. |
| [cost-of-the-fixes](measurements/cost-of-the-fixes.md) | What did those fixes cost together? | Nothing that shows on the servers, and about 9% of the senders' CPU. |
| [attacks-on-the-metadata](reviews/attacks-on-the-metadata.md) | Can data still be lost through the metadata? | An hour's attack found that it could, mostly with a copy of the cluster. |
| [bugs-found](bugs/before-0.3.md) | What was broken before that? | Each bug, with its cause, its fix and its test. |
| [checking-and-local-clusters](decisions/testing/checking-and-local-clusters.md) | How is a full window checked exactly? | Keep every latency in four bytes, and find ranks digit by digit. |
| [torture](decisions/testing/torture.md) | How is a run of billions of events recorded? | As sums of hashes for each session, group and window. |
| [common-faults](decisions/testing/common-faults.md) | How are faults that strike all nodes alike made and checked? | A preloaded library with an undo log, hostile senders in the record, and a second replay after each fault. |
| [simulated-storage](decisions/testing/simulated-storage.md) | How does the simulation reach our own storage protocol? | It runs the real code over simulated bookies, and judges by what their disks have synced. |
| [late-without-a-fault](measurements/late-without-a-fault.md) | Why were three runs of the last check late? | Full cores, slow fresh memory, and one bug that keeps results 3.5 s late. |
| [seeds-before-the-release](measurements/seeds-before-the-release.md) | What did 22,000 new seeds find in 0.3.0? | Five had late results: two from open bugs, and three because the check is stricter than the rules. |
| [chance-failures](decisions/testing/chance-failures.md) | Why did tests fail by chance? | Sleeps that stood for conditions, shared ports, and the collector. |
| [sorting-the-tests](decisions/testing/sorting-the-tests.md) | Which tests belong in the quick run, and how does the full one stay short? | All but those tagged slow, with two seeds each, and one real cluster. |
| [quick-tests](decisions/testing/quick-tests.md) | How does the quick run get back from 23 minutes of CPU time to 10? | One seed for each scenario, not the two of sorting-the-tests, and the dearest classes only in the full run. |
| [layout](decisions/code/layout.md) | How do the server's folders show an event's way? | Contracts apart from what fulfils them, one job to a folder, and a test for both. |
| [repeats](decisions/code/repeats.md) | Which repeated code was merged, and which was kept? | Merged within a module; kept where a checker must stand apart. |
| [shorter-documents](decisions/code/shorter-documents.md) | What belongs in the manual, and what in the journal? | The manual has today's behaviour and the main arguments. Rare rules and old runs are in the five entries below. |
| [storage-and-voter-rules](decisions/storage/storage-and-voter-rules.md) | Which finer rules keep storage and the voters safe? | All of them as of 0.4.0, with their reasons. |
| [trade-off-runs](measurements/trade-off-runs.md) | Which runs chose the spread, the groups, the trees, GK and the second round? | 160 runs before version 0.2. |
| [first-fault-runs](measurements/first-fault-runs.md) | Did the first version survive faults on real machines? | It lost nothing in 105 faults, but a third of the takeovers were late. |
| [what-the-seeds-reach](measurements/what-the-seeds-reach.md) | How often does the simulation reach its rare paths? | The rarest in 280 seeds of 100,000. |
| [changes-in-0-3](reviews/changes-in-0-3.md) | What changed in 0.3.0 and 0.2.0? | Every change, with its new fields and files. |
| [earlier-comparisons](measurements/earlier-comparisons.md) | How did the summaries compare before 0.4.0? | 68 ns an event, where DataSketches took 98 to 198. |
| [review-of-0-4](reviews/review-of-0-4.md) | Are the last changes of 0.4.0 safe, and its tests as strict? | Reading found no loss. Nine scenarios or checks demand less. |
| [review-of-replaced-tests-0-5](reviews/review-of-replaced-tests-0-5.md) | Are the tests that 0.5 replaced as strict as the old ones? | Most were. It names the others, and what was done about them. |
| [review-of-tests-and-proofs-0-5](reviews/review-of-tests-and-proofs-0-5.md) | Are the later replaced tests as strict, and do the voters' proofs hold? | Eight checks had been eased, and were tightened again. Several proofs leave a fix to try. |
| [review-of-later-tests-0-5](reviews/review-of-later-tests-0-5.md) | And those after that, with the proofs about resumes? | Two tests had been eased, and were restored. One proof holds only for four machines. |
| [review-of-the-last-tests-0-5](reviews/review-of-the-last-tests-0-5.md) | And the last ones? Has each open bug a failing test? | A few had been eased, and have their strict forms as expected failures. It lists the bugs that lack one. |
| [last-outside-checks-0-5](reviews/last-outside-checks-0-5.md) | What did the last outside checks of 0.5 show? | Their recorded runs, what held, what was seen and not traced, and what was not tried. |
| [review-of-the-rare-faults](reviews/review-of-the-rare-faults.md) | Has each loss under rare faults a fix or a proof, in each deployment? | Most have. Five gaps were found, and one of them is closed. |
