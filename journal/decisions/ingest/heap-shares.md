# Bounding the heap, and results of any size

Status: in force. Shares of the heap, a charge for each batch, leases for replays, and chunks.

The charges have since become lower, and the allowance is shared differently: see [fair shares](fair-shares.md#a-groups-memory).

## The problem

Valid events could exhaust the heap of every node, and did so again at each replay, since they had been acknowledged. One latency of 2^32 µs
made a recorder allocate 4 KB, and 256 shards with 1,024 regions and two open windows have half a million recorders. A result over 4 MiB
could not be appended, and so stopped all later ones. In both cases, something that senders can grow had never been compared with what holds it.

## What was wasteful

Refusing was the last resort. These changes leave every answer and every byte of a summary as it was.

- The high bits of latencies now grow with the buffer, and a recorder creates its two summaries only at its first flush.
- A seal made all shards' summaries before it folded them, at 34 bytes for each value that is kept exactly. For one group of the reference load
  over 1,024 regions that works out at 64 MB. A fold now takes one region through the whole tree, and lets its recorders go.
  That seal became quicker too: 129 ms at best, against 158.
- Beyond 1.5 MB, a part holds its regions as bytes, which are five to ten times smaller. The reference load's 16 regions stay as objects.
- A replay unpacks one entry at a time, where it used to unpack 6 MB ahead.

## How to charge for events

| Option | Why not, or why |
|---|---|
| Watch the JVM's free memory | It says nothing about another node, and it changes with the collector. |
| Count what is allocated, event by event | It costs on the hottest path, and comes too late: the event is acknowledged by then. |
| A formula from the numbers of events and regions alone | It must assume the worst order of latencies, at 2.8 bytes an event for ever, and the worst names. By calculation it would refuse rates that clusters have been measured to carry. |
| **The worst case for each batch, lowered by measuring when it matters** | Chosen. |

Arrays grow in leaps, and a sender can bring thousands of them to the brink at once. So what is measured is not their size but a reservation
that pays for each leap in advance, and that no event can raise by more than a constant. It depends on the events alone, which is why a replay
never needs more than the admission was charged. A batch that still does not fit is looked at event by event, or a small node could never take a large batch.

`WindowChargeTest` compares the charge with the objects on the heap. These are for one window of one group:

| Traffic | Held | Charged |
|---|--:|--:|
| Latencies of 2^32 µs over 1,024 regions | 4.4 MB | 8.3 MB |
| The longest names, all new, over 4,096 regions | 17.3 MB | 28.7 MB |
| New names of 25 bytes | 7.1 MB | 11.2 MB |

That test found two constants too small at the first try: a listed merchant, and an empty batch.

Charging takes 3.7 ns an event with 16 regions, and 16 ns with 1,024, where a batch lists more of them. Parsing, encoding, packing and summarising took
about 220 ns together, on a very busy machine on which runs of the old and the new code differed by less than their noise.

## How much a group may take

A node must be able to add its neighbour's groups to its own, so among three nodes a group gets an eleventh of the groups' share.
Deriving that from the smallest heap in the cluster would let one small node throttle all others, so each owner goes by its own heap,
and a replay that does not fit waits. It holds nothing while it waits, so replays cannot block each other, and it goes ahead of admissions,
so that seals make room for it. It gives up that priority after three windows, or one impossible log would stop a node's other groups.

`AdmissionTest` gives one group a third more than its share of the reference load, with a seal that takes a second:

| Heap | Nodes | Groups | Regions | Charged at most | Allowance |
|---|--:|--:|--:|--:|--:|
| 2 GB | 3 | 16 | 16 | 40 MB | 77 MB |
| 2 GB | 3 | 16 | 1,024 | 60 MB | 77 MB |
| 2 GB | 3 | 64 | 16 | 13 MB | 20 MB |
| 1 GB | 5 | 16 | 16 | 40 MB | 60 MB |
| small, shards only | 32 | 32 | 16 | 23 MB | 33 MB |

With 1 GB, three nodes would have 38 MB for a group, which is too little. That is why the launcher's heap may now grow to 2 GB.
Three real nodes with it took windows of 30 million events over 1,024 regions, complete and with none redated. Those windows were 50 s long,
since the five cores that were free could not have carried the full rate.

## Results and parts

Bounding a result at admission needs the groups to agree on a window's regions, and an equal part of 4 MiB for each group would not hold 1,024
regions once there are many groups. Letting one result take several entries of the results log would break the rule that window i is entry i.
So a large result goes into another log first, as summaries already do. Its size is still limited, because every node must hold it: a group takes
4,096 regions in a window, and only 6 MB worth of regions can be retired while one is open.

A part's size can be proved only loosely, since a chain of merges is not proved to stay small. A limit at admission would have refused the reference load
for layouts with few groups. So the publisher says how large a reply may be, and fetches larger ones one at a time, in slices.

## The root of a fold

At first only each reply was limited. The publisher could still hold 40 MB or more for each of eight windows, and one window's root was bounded only by the sum of its parts.
`FoldLimits` now divides the publisher's share. A window that waits simply leaves a part with its owner, who can make it again from the log. That is no answer for the
window that is next, which must be published whatever its size. We weighed three ways, and measured none of them against the others:

| Option | Why not, or why |
|---|---|
| Refuse events until the root is sure to fit | The groups would have to agree on a sum, or each take a sixteenth of the share, which the reference load exceeds by the only bound that is proved. |
| Fold a range of regions at a time | Every range must come from the same shards. An owner that dies between two ranges would undo the work, so a failure would cost a second fold. |
| **Let the largest regions give up their GK summaries** | Chosen. No event is lost and every interval stays true and within 0.78%. Stored summaries already do this. It begins at 21 MB for one node's part at the default heap, where the reference load over 1,024 regions has 5 MB for all. |

The histograms themselves are not shrunk. A region has at most 4,352 cells of a few bytes each, however many events it has.

## What is not bounded as well

- Without tokens, a sender that uses many source names can fill a group's allowance for all others.
- A small node has room for two groups of eight shards at the reference load. With 16 shards to a group it would answer 429 around each seal, by calculation.

## The shares

These are the shares of 0.6 (`HeapShares`, `Loans`). 0.7 adds 1% for [relayed batches](../../bugs/0.7/ingest/relay-has-no-share.md).

| What | Share of the heap | Beyond it |
|---|---|---|
| The groups that the node runs or replays: windows, sealed parts and sessions | 40%, or 60% on a node that has only the `shard` role | see below |
| Batches that the node has taken from clients and not yet answered | 4%, or 24% without the `shard` role, and one request more | they [wait for credit](../../../docs/design/overload.md#flow-control) |
| Batches that wait for a group's log, and their copies in entries | 3%; for one group 16 MB | 429 |
| The parts that the publisher is gathering | 5%: two fifths for the windows that wait, two fifths (at least 40 MB, or an eighth of a smaller heap) for the next one, and a fifth (at least 16 MB, or a 32nd) for one large part | a part stays with its owner until its window is next; such parts are then fetched one at a time, and merged as they come |
| Results at hand | 1%, and the newest in any case | read from the log |
| Stored summaries in the cache | 2% | read again |
| Stored summaries that are being folded | two folds at once, or one under 160 MB, of 5% or 64 MB each | a larger node is asked, or else 503; a range with too many regions gets 400 |
| Bodies that are being inflated and parsed | 6%, which is two of the largest bodies or more | they wait, and then get 429 |
| Requests that are arriving, unread answers, and input that connections hold | 2% each, or 1% with only the `shard` role | [429, or the connection is closed](../../../docs/reference/api.md#limits) |
| Large answers that are being read. Only their slices count as unread, and those are copied out of the heap | the 2% of the unread answers, and the largest in any case | 429 |
| Open connections, and closed ones whose request has not ended | 7%, or less under 400 MB. 1% with only the `shard` role | closed at once |
| Scans for queries, and their parts | 4% but at least 16 MB, and above 2 GB what the folds of summaries leave of 10%. Parts that wait for a thread get a quarter more | scans end early, and parts are merged early or scanned again; then 429 |
| Replays for readers | 4%, at 8 MB each, but at least three | 429 |

Replays, scans and the folds of summaries and of the history borrow their memory. They get only what is left by the other shares, by what the groups hold just now, and by 7% (at least 14 MB) for BookKeeper, ZooKeeper, the garbage collector and the work in hand.

Direct memory is shared like this:

| What | Share of it | Beyond it |
|---|---|---|
| Messages that wait to be sent to other nodes, those that it relays included | a quarter. One connection gets half of what the others leave, and 32 MB at most | the request fails, and is tried again. One that ends while it waits is dropped |
| Messages that are arriving from other nodes | a quarter | that connection is closed, and so is one whose message has been arriving for over 2 s |
| Entries that wait for one storage node | an eighth, and 32 MB at most | that node misses them, and is caught up or replaced |
| Entries that have been read, and wait for a thread | an eighth | they are read again |
| Input from a sender that hangs up while it is held | 256 KB | dropped |

A group's allowance is shared like this:

| Within the allowance | Bound | Beyond it |
|---|---|---|
| Open windows, be they current, overdue or ahead, and those being sealed | whatever the rest leaves | 429 |
| Overdue windows still open after an outage | 36, none older than `max_wait`, and fewer if memory refuses a batch | older ones are sealed, and late events redated |
| Regions in one window | 4,096 | 429 |
| Sealed, unpublished parts | a quarter, and 32 parts; the oldest in any case | made again from the log when asked for |
| Counter tables after the seal | the last window's, until it is published | no second round |
| Sessions of a group, the [OpenTelemetry spans](../../../docs/guide/opentelemetry.md#how-many-spans) that it remembers, and their checkpoint | 1% of the heap in [the default layout](../../../docs/reference/alerts.md#magpiesessionsfilling). Either kind may take 70% of that, and both 80%; a [token](../../../docs/guide/security.md#limits-for-each-token) or a source gets less | 429 for new sessions or spans |
| The progress of live sessions | 8% of that share, which is about 13,000 sessions in a group | the group waits for the grace |
| The roster for `cut_short` | as much again, which is about 3,000 sessions or exporters without watermarks in a group | further ones are judged together, and are not named |
| The digests and datings of a group's recent batches | the rest of that share | sessions remember fewer numbers |

The client port has these further bounds:

| What | Limit | Beyond it |
|---|---|---|
| The events of one trace export, at 48 bytes each and their names | as much | 413 |
| Requests over 16 KiB that arrive without credit, all together: trace exports, bodies whose first kilobyte lacks `source`, and those that come slowly | 2% of the heap | 429 for the caller that holds the most |
| Answers that wait for their readers, all together | as much again | the reader is cut off |
| Answers over 256 KiB that are being read. One that many read counts once, and the largest does not count | as much again | readers are broken off, oldest first, if their token has more of them, or has as many and they have taken over a second; else 429 |
| What connections keep between two reads: small requests that have arrived in part, and pipelined input | as much again | of the token that keeps the most, the connections that have kept the most for the longest are closed |
| Large or gzipped bodies that wait to be parsed | an eighth of the connections, for 5 s | 429 |
| Of those, senders that have hung up on a node that is not secured | half | 429 for further sends over HTTP |
| Connections with one [scope](../../../docs/guide/security.md#tokens) | three quarters of those | 429 |
| Requests that one connection has sent ahead | 8 in a turn. Those that average over 512 bytes are taken once they are read | it waits for its next turn, so that other callers need not |

Each listener has these:

| | Client port | Peer, storage and metadata ports | Quorum and election ports |
|---|---|---|---|
| TLS | 1.3 or 1.2 | 1.3 | 1.3 |
| Time to prove oneself | 10 s | 10 s | 10 s |
| Room for those who have not | a quarter of the connections | 1,024 in all | 128 in all |
| Connections | [by memory and descriptors](../../../docs/reference/api.md#limits) | 8,192 each | only nodes get further |
| Size | [16 MiB, also when inflated](../../../docs/reference/api.md#limits) | a frame: 33, 5 and 1 MiB | ZooKeeper's, 1 MiB |
| Idle time | 5 minutes; 1 for a stalled request or reader | 2 minutes, 10 minutes, a session's 6 s | 5 s for a follower; votes may rest |
