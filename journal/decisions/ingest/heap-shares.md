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
