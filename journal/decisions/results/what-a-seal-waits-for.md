# What a seal waits for

Status: in force. It waits for the packets of the window's last batches. A crowded node now sends no notices and no receipts until it has made its parts, and folds them while their seals are written.

## The problem

On forty machines at 150 M events a second, the best window took 0.76 s, where [the limit](../../measurements/where-the-time-goes.md#the-limit) is 0.08. Half of the machines had closed after 0.2 s, and their seals were durable 0.2 s later, although a seal is one append.
We suspected the checkpoint, the pace of appends, a sibling group's fold and the clients' timers.

That run's own table spoke against all of them. The seals came at about 0.39 s whenever the close came. Where a slow sender had put the close off to 0.32, 0.36 or 0.45 s, the seal took only 57, 67 and 19 ms. So something else was busy until then.

## The same on one host

Loopback hides what packets cost. So each of four one-core nodes ran in a network namespace of its own, behind [a relay](what-a-seal-waits-for/relay.c) on its core that copies each packet between two tun devices, and spends 8 µs and 1 ns a byte more on it.
Together they had one machine's load: 3.75 M events a second from 2,500 sources, 10 million merchants, eight groups and an interval of 2 s. The code of 0.6.0 then gave the forty machines' picture: closed at 145 to 257 ms, sealed at 242 to 399, and shown at 412 to 595.

A node's core was full from the window's end until 300 ms, and 79% busy until 400. These are its milliseconds until 300, in the mean of three windows in its second minute:

| The relay | The groups | The compilers | The port and the peers | Storage | Folds | The rest |
|--:|--:|--:|--:|--:|--:|--:|
| 80 | 64 | 50 | 27 | 31 | 22 | 19 |

**The seal waits in line, behind the burst.** Making it took 1 and 13 ms in the two groups that we traced, checkpoint included. But every append of the close took 55 to 150 ms, where others took 20. Three things in that line were avoidable:

1. **Packets.** A node moved 7.6 for each source until 400 ms. A last batch needs two, itself and its acknowledgement. Its receipt takes two more, and so does the notice that it is held, which went to up to two thirds of the senders in a good window and to all in a slow one. So a slow machine made itself slower.
2. **Batches that span the end.** Each last batch has a few events of the next window. Both windows then took the general path, event by event, and each hashed all its names. That was 18 of the groups' 71 ms in a profile.
3. **Work in a row.** A node folded and encoded its groups' parts only after its last seal was durable.

## What changed

**A crowded node announces a silence of 300 ms, and keeps receipts back within it.** Crowded means that it [asks for longer intervals](../ingest/asking-in-time.md). A receipt goes once the node has made its parts, or in place of the notice that would be due.
The variants took turns window by window, in two runs of three minutes with different seeds on a busy host. Cells are the median and the range, in ms. The first run released receipts at the seals, and they then competed with the folds.

| | Windows | Notices | The last seal | Shown |
|---|--:|--:|--:|--:|
| As before | 9 | 31 to 1,794 | 317 (207 to 385) | 409 (266 to 528) |
| A silence of 300 ms | 8 | 0 | 294 (198 to 361) | 392 (255 to 469) |
| And receipts wait | 7 | 0 to 6 | 231 (162 to 331) | 370 (243 to 456) |

On one core the folds then come last, so the result gains less than the seal, and its gain is within the noise. A machine with four cores folds beside its burst.

The first version kept back every receipt of a close. A sender that may have only so much unanswered would then have held its own window up, for as long as the silence. We saw that by reading, and the table is of that version. Now only the receipt of a batch whose watermark has passed the end waits, and only while nothing else of its connection is unanswered.

The cost is that a client with a spare link asks for its group's owner after 400 ms of silence, and not after 250. Without one it asks after 400 as before, since it no longer adds the announced silence to its own allowance for a crowded node. Clients of 0.6.0, Python and Node wait 150 ms longer than before.

**A batch that spans the end takes the quick path,** unless some of it is redated. The test that compares a part byte by byte with one that is made event by event passes unchanged.

**A node folds drafts.** A group shows its part to its own node while the seal is written. The node folds and encodes those, and sends the bytes only if each group then gives the very same object, which it does only after a durable seal.
That takes 4 ms of CPU for two groups off the critical path, and presumably ten or more for seven. One-core nodes cannot show the gain, and it was not measured alone.

## On forty machines

One run of each build on the same machines, at 150 M events a second. This build has all of this release's changes, so the gain is not ours alone. In the nine windows that no fault or step delayed, half of the machines had closed after 170 to 232 ms, and **their seals followed after 43 to 66 ms.** With 0.6.0 they followed after 89 to 129 ms, in seven windows whose senders were on time. The results took 0.42 to 0.89 s, and 0.48 at the median.

The largest step was then from the last part to the root: 41 to 121 ms in eight of those windows, where one hop takes 8 to 13 ms on quiet machines. It took 75 to 121 when the slowest machine was also a relay. The root's fold and ranking took up to 33 ms on one thread, with two cores idle. Two changes followed, which that run did not have:

- **Large parts fold on several threads,** the counts on one and the regions in slices. Sixteen parts took 16 ms of CPU in a small benchmark, in seven pieces of at most 4 ms. We first split off only the counts, which proved to be a fifth.
- **The publisher no longer keeps its receipts back until the result.** Its silence ran out just as the parts came in. That is read from its threads' samples, and the gain was not measured.

A second cluster had those two changes, and far busier hosts. The root's fold and ranking took 23 ms at the median of its 18 windows, against 42 with 0.6.0. **No result came within 0.5 s there:** the best took 0.77 s and the worst 18.9, where 0.6.0 took 1.1 to 12.2. In the bad windows the last machines closed seconds after the median one, which nothing here addresses.

## What lost

**Cutting batches sooner, so that the last ones are small.** They hold a third of a second's events, which looked like the first thing to fix. [A model](what-a-seal-waits-for/Fleet.java) ran [variants](what-a-seal-waits-for/earlier-cuts.patch) of the real `Rhythm` against one machine, with costs that were fitted to the forty: 140 µs a batch, 215 ns an event, and 2.5 cores.

| | Batches in a window | The last ones hold, ms | Done after, ms | 1.3 times as slow | 1.6 times |
|---|--:|--:|--:|--:|--:|
| As it is | 7.5 | 319 | 253 | 342 | 466 |
| An early cut for 600 events or more | 7.6 | 255 | 238 | 356 | 496 |
| For 300 or more | 8.0 | 162 | 267 | 414 | 568 |
| Small sources too make the last regular cut | 8.0 | 255 | 239 | 338 | 508 |
| Large ones make the last two | 7.8 | 319 | 253 | 327 | 415 |
| That, and an earlier cut for 600 | 7.9 | 285 | 242 | 312 | 424 |

A slow machine is already full in the last half second, so work that moves there gains it nothing, and each further batch costs it. The best variants gain a tenth for 1% more CPU, and lose on a machine that is twice as slow. None was run on real nodes, and the client's rhythm stays.

These were not built:

| Idea | Why not |
|---|---|
| A longer silence, so that a slow machine too sends no receipt before its seals | Silence is how a client learns of a dead owner. At 600 ms it would set a floor of about a second for every result with a fault. |
| A last batch without events of the next window | An application that records a little out of order would then often need two. |
| A flush 50 ms before the end | The flush at the end takes the first 25 ms, in which no last batch has come yet. |
| Sending drafts to the root, and confirming them later | It would hide one or two hops more, 15 to 30 ms by estimate. But the root would hold parts that may be void. |
| Folding at the root while it waits for the last part | About 15 ms by estimate, for one more level of cuts in every count's bounds. |

## What stands in the way

1. **The burst itself.** A machine must read 2,500 batches and move a third of a second's events seven times. By the model's costs that takes a usual machine a quarter of a second. The limit assumes a third of those costs.
2. **The result waits for the slowest machine,** which was 1.6 times as slow as the median at a fixed piece of work, and as late: 618 ms against 385.
3. **Silence is the clients' only sign of a fault.** If a standing question on the spare link told them of a new owner, receipts could wait for the result on every machine.
4. **The last second is still the fullest.** A node's standbys follow their logs then, which took 50 ms of each core in it.
5. **Credit caps a group on a crowded node.** A one-core node gives a group 4 MB, or 170,000 events, and a batch holds it for a flush of 100 ms and a sync. With two groups a node and 1.25 M events a second for each, results came 2 to 6 s late while the nodes were 62 to 82% busy, in 0.6.0 too. We infer the cause from those figures, and did not trace it. On the forty machines a group has half that rate, and 10 MB.
6. **From the last part to the result** there are two appends in a row, the summary's and the result's, which took about 30 ms on the forty. Before them lies a relay's hop, on a machine that is sending its receipts. Relays are chosen by name, and not by speed.
