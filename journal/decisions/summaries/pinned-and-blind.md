# Counting a coded batch: pinned lists and blind cells, but no gate

Status: in force. Listed merchants are counted in an array, and most latencies in fine cells. Every other name goes to its shard's table. [Later steps](event-cost.md) made it a little cheaper.

## The problem

A standby now counts every event too, so counting is paid twice. It took 43 to 48 ns an event in a profile of 0.5.0, and the aim was 10.
Form 6 names about seven events in eight by a rank in a list. An early prototype counted those in an array, put a gate before the tables, and took latencies in cells. It replayed in 21 to 32 ns with the decoding.

**The aim was missed by a factor of two or more.** Decoding and counting together are a little cheaper than a standby's work on 0.5.0, and no more. What the new format saves is the owner's dictionary and its second encoding.

## How it was measured

[Counting.java](counting/Counting.java) takes one window of three or four groups in turn on one thread, an entry every 50 ms, and reads 4 MB between entries. It has [a path for 0.5.0](counting/old/Path.java), run at `d1769a5a`,
and [one for form 6](counting/new/Path.java). Figures are CPU time, the median of seven rounds. Old and new ran side by side on an EPYC at 3.1 GHz with 30 to 60 runnable threads on its 32.
One build ranged from 26 to 35 ns between runs, so only large differences count.

[Floor.java](counting/Floor.java) times the bare loops there, with everything in the cache: 0.5 ns to raise a count, 0.4 to look for slow events, 1.0 to find a cell and about 1 to lower its room, and 5 for a line read in order from memory.
A name's column takes 8 ns. With an eighth of the names spelt, at perhaps 25 ns each, the floor is about 6 ns.

## What was built

- **Pinned lists** (`RowCounts`). A list is pinned when a batch first uses it, at any time in the window, and takes its keys out of the tables. Several lists may overlap. A table shows its pinned keys as further entries, so the cut, the fold and the second round did not change.
- **Blind cells** (`BlindCells`). A latency only lowers the room of its cell while the values above allow that much rank error. The prototype gave the other values a smaller ε. Here the cells use the slack between a recorder's chain and its seal, and retire with the chain, so there is one ε.

The proofs are with [the counters](../../../summary/proofs-counters.md#pinned-keys) and [the latencies](../../../summary/proofs-latency.md#the-rank-summary).

| ns an event, with decoding | 0.5.0's standby | Now: decoding + counting |
|---|--:|--:|
| Reference, 12 M/s | 32 | 5.5 + 22 |
| Reference, 3 M/s, as are the rest | 39 | 6.7 + 31 |
| Narrow latencies | 38 | 5.8 + 33 |
| 1,000 regions | 60 | 5.7 + 45 |
| A million equal merchants | 108 | 12.5 + 90 |
| A flood of 90% | 105 | 12.3 + 89 |
| Reference with no list | 39 | **9.8 + 49** |
| Reference with a wholly stale list | 39 | **9.4 + 53** |

The last two are worse. On 0.5.0 a standby got its names already numbered, for which the owner had paid.

Leaving out one piece after another, in alternating rounds of one process, gave this:

| ns an event | 3 M/s | 12 M/s |
|---|--:|--:|
| Spelt names | 11.5 | 10.4 |
| Listed names | 2.0 | 1.5 |
| The source's sums | 1.5 | 0.3 |
| The home region's recorder | 4.9 | 2.0 |
| Slow events' merchants | 0.9 | 0.6 |
| Events of other regions | 2.8 | 1.9 |
| Picking out the home region's and the slow | 2.1 | 1.6 |
| The rest | 1.8 | 1.6 |
| **Counting** | **27.5** | **19.9** |

A spelt name costs 70 ns even with warm tables: 8 for its column, 12 to queue it, 4 to hash it, 8 to ask the list, 14 to 20 to ask the table, 15 for its floor cell, and the rest to admit and evict.

## Each step

| Step | Counting at 3 M/s |
|---|---|
| The first version: every counter touched as its event came | 34 to 36 ns |
| Ranks and latencies wait in buffers, their counters are read in order first, and spelt names ask the list when their table's queue is drained | 26 to 29. The run that followed also touched the heap beforehand, which changed little |
| A cell from a float's bits, and no call in the loop over a batch | 27 to 29: nothing shown. It is kept for being shorter: 0.95 ns against 1.3 in the bare loop |

**My wrong guess was that the counters would stay in the cache,** as the prototype's larger entries had suggested. At 9,000 events an entry, each region's cells and the list's counts are cold each time.
My second was that branches and misses made the tables slow. It is the number of instructions.

## What failed

- **The gate** swallows a cell's first T unlisted events. [A version for timing only](counting/gate-timing.patch), with T = 24 and 128 KB, counted in 19.7 ns against 22.1 at 12 M/s, and that is without raising the bounds or asking the list.
  A merchant that first appears in mid-window would be up to 24 wide in each group, 384 in all. After a total shift 0.5.0 is 16 wide. A gate no higher than today's floor swallows only what the floor cells do already. So it is not shipped.
- **Taking a queue in steps without branches** ([the patch](counting/staged-table.patch)): 68 to 73 ns a name, against 68 to 73.
- **Reading a queue's next lines before writing them:** 23.5 ns an event against 23.2, at best of eleven rounds and 6 M/s.
- **A list of 32,767:** 22.4 ns against 22.1. It was learnt from 4 million events, so its second half is mostly noise.
- **Huge pages** (`-XX:+UseTransparentHugePages`) gave 22 and 25 ns against 26 and 26. That may be real, and is not set.

Not tried: a gate with a delay line, which would let a name through with all its events if it recurs among the next 32,000. Lower counts would stay exact, but the time of each drain would become part of the result.

## The seal

**It did not get shorter.** A group's seal takes 8.8 ms at best, against 7.1 to 7.5 on 0.5.0, and writing the part 1.5 to 3 more. It is 38% latencies, 21% choosing and sorting each shard's keys, 12% their merge, 11% suspects and 9% draining the queues, with no hot line.
The cells add a merge for each region, and the pinned keys a pass. On forty machines, half of the groups were sealed [220 ms after the window's end](../../measurements/where-the-time-goes.md), so this was left.

## How wide

The widest of the top 100, as a share of its true count, after the first round and then the second. Sixteen groups were folded on four nodes, and every line was checked against exact counts.

| Traffic | 0.5.0 | No list | With a list |
|---|---|---|---|
| All merchants change halfway, 3 M/s | 0.08% | | 0.04% |
| The same at Zipf 0.8, 1 M/s | 0.66% | | 0.66% |
| A stale list, 1 M/s | exact | | exact |
| 25,000 equal merchants, 1 M/s | 72%, then exact | the same | the same |
| A million equal merchants, 1 M/s | 630%, then 331% | the same | |
| A flood of 90%, 1 M/s | 0.15% | | exact |
| A flood of 95%, 1 M/s | 1.26% in both | **1.26% in both** | exact |
| A flood of 90%, 100,000 a second | 6.6%, then exact | the same | 4.5%, then exact |
| A flood of 95%, 100,000 a second | 22%, then exact | the same | the same |

Floods hurt in two ways. At a high rate, a table evicts a top merchant while it still has one event, and only a list prevents that. At a low rate the tables are exact, but the 100th merchant has two events in a group, and the cut for shipping cannot tell one event from none.
The second round mends that. It used to run only if a line was uncertain, and **now also runs if one is 1% wide.**

On one real node with two cores, a flood of 95% at 100,000 a second came from 300 sources from the start. Four of its six whole windows were exact, and **two were 2.8% wide**, which is one event.
With so few sources the largest groups' tables probably overflow. The window before them, which the load began in, had no second round and was 65% wide. A flood like this gets no new list, which must spare 3% of the events.

Percentile intervals keep their guarantees. Their mean width went from 0.505% to 0.512% in one of these windows, and from 0.470% to 0.464% in another. The root has up to 15% fewer tuples.

## Memory

A pinned list of 16,383 is charged about 2 MB in each open window, as it is pinned. Cells are charged beforehand, at 66 KB a region. Sixteen of those were too much for a group of one shard, as `AdmissionTest` showed, so a group gets two for each shard.
A window whose batches must be charged event by event stops letting names wait in queues, since a batch may spell one name many times.

## The tests, and their planted bugs

| Bug | Caught by |
|---|---|
| Kept values give cells four times the room | 59 cases of `BlindCellsTest` |
| A chain retires without its cells | one, which was written for it |
| A list pinned late forgets its table's floor | 10 cases of `PinnedPropertiesTest` |
| A second list's keys are not found in the first | 47 |
| A wide count does not ask for a second round | `SecondRoundTest` |
