# A close without a burst

Status: in force. Pool what is exact, cut counters before copying them, and fold busy regions just before the end.

## The problem

All 16 groups fold at the same moment, and the result waits for the last. In version 0.2.0 on five 4-core VMs, the threads that seal, fold and publish
took 530 to 910 ms of CPU for each window, depending on the hosts. With 1,000 regions, the code just before this work gave results after up to 3.4 s, at a third of the reference load.
The goal was half of that CPU, and the aim a quarter, with the same shards, summaries, trees and bounds.

We measured in two ways. `scripts/close-cpu` reads the threads' CPU time from running nodes of any version. For quick steps, a small program recorded
30 million events, and then took them from the shards to the result's JSON and stored summary, as five nodes would, 16 times or more on one thread.
Its figures are medians of the later half, in CPU milliseconds, on a shared machine whose speed varied by a third. So only runs side by side are compared closely.

Nine tenths of the time was in the groups: 248 ms of 277. In a profile of five local nodes with 1,000 senders, checkpoints took under 1 ms a window, and making the next window's recorders about 1 ms. Their arrays then grow
for another 30 ms, but spread over the window, so we left them alone.

## The steps

| Step | Reference load | 1,000 regions |
|---|--:|--:|
| Version 0.2.0 | 277 to 374 | 1,854 to 1,934 |
| Buffers pooled, and counters cut before they are copied | 153 | 833 |
| Quicker sorts and packing, and less packing | 127 to 135 | 704 |
| The early fold | 51 to 60 | 485 to 543 |

**Pool what is exact.** When a window ends, a third of its latencies still wait in 4,096 buffers, or nearly all of them with 1,000 regions. Each buffer was sorted,
made into a GK summary and a histogram, and only then merged. But raw values and histograms add up without loss, so a tree does nothing for them. Now only the shards' GK summaries go
through the chain. A region's buffers are sorted as one batch that joins the chain's root. The groups' summaries also have 40% fewer tuples, because their leaves have spent less slack.

**Cut before copying.** A group's 16 shards share no merchant. Each listed and sorted 1,024 names, of which the group's cut dropped three quarters. That cut is now made on the counts alone.
The threshold is found by counting into bins, in two passes where there were a dozen.

**Pack less.** To [bound the heap](../ingest/heap-shares.md), a summary among many regions was packed three times and unpacked up to six times between its group and the result. A group's part now stays as objects in the
room that its recorders leave, and the root in the room for one large part. The stored summary drops its ranks before they are packed, and not after.

**Fold early.** What remained was sorting nine million values and running 256 chains, which no quicker loop removes. But it can be done before the end. At an entry whose time is
2% to 8% of a window before it, by the group's number, each region with 8,192 values or more is folded and its recorders are emptied. The seal adds the last half second or so.
This work is moved, not saved: it takes a group's thread 3 to 20 ms once warm, and up to 110 ms in a node's first windows, and a receipt can wait that long. It adds one merge for each
busy region, and spares the recorders their last flushes. The commit "Pack and unpack a window's latencies less often, and quicker" is the design without it.

## The result

Side by side, with a seed that the work had not used:

| Traffic | 0.2.0 | Now | Share | Mean width of a percentile, before and after | Stored summary, KB |
|---|--:|--:|--:|---|---|
| Reference | 277 | 60 | 0.22 | 0.552%, 0.558% | 262, 242 |
| 1,000 regions | 1,854 | 543 | 0.29 | 0.269%, 0.263% | 576, 576 |
| Flat, a million merchants, with a second round | 471 | 123 | 0.26 | 0.552%, 0.549% | 258, 237 |
| Flat, 25,000 merchants, with a second round | 367 | 95 | 0.26 | 0.553%, 0.552% | 264, 241 |
| Half of all events with new keys | 349 | 78 | 0.22 | 0.566%, 0.557% | 262, 239 |
| Spread 1 | 301 | 54 | 0.18 | 0.551%, 0.547% | 227, 220 |
| Spread 256 | 226 | 71 | 0.31 | 0.559%, 0.557% | 254, 238 |
| Narrow latencies | 240 | 60 | 0.25 | 0.003%, 0.003% | 113, 111 |

The widest count interval, `unlisted_upper` and the number of certain merchants were the same in every row. The early fold is not in these figures. Run once, on cold code, it took 112 to 182 ms for
all groups, and 243 ms with 1,000 regions, so the sum is below 0.2.0's in every row. Another run of the flat million, not side by side, gave 167 against 397.

On five 4-core VMs at the reference load, in one run of each version on the same machines, `scripts/close-cpu` gave 147 ms a window against 528, which is 0.28. That meets the goal and
just misses the aim. Receipts took 65 ms at p99. With 1,000 regions the worst result came 0.55 s after its window, which also owes much to windows closing on watermarks.

## Wrong guesses, and what was left

- We expected the first two steps to be enough. On the VMs the first gave 0.53 of 0.2.0's CPU, hardly better than the 0.45 of the quick measure and short of the goal. Code that runs once
  in ten seconds is compiled late: after a minute, a fifth of these threads' time was still in the interpreter or the first compiler's code. The early fold was built only after that run.
- A merge sort of our own over the keys was no quicker than the library's. The time goes into reaching the keys and guessing the comparisons wrong. Sorting five bytes of each key as a number helped a little.
- Offsets of 16 bits made the radix sort slower than those of 32: 48 against 27 ms, though not side by side.
- One buffer for a region in a whole group would leave little to sort, but the shards would then have no latency summaries, and the group no tree. Smaller buffers would cost on every event. Neither was built.
- The result still waits for its summary to be stored, 10 to 25 ms on a busy machine. If it went first, a crash between the two would leave a gap in every range over that window.
- A group could fold while its seal is being written. That would save a few milliseconds, and put a part within reach before it is durable, so it was not built.
- With 1,000 regions, the nodes' and the root's folds are now most of the close, and each runs on one thread. Regions are independent, so that is the next thing to divide.
