# The server's cost for each event

Status: partly overturned. Not quite. The owner decodes it once, into arrays that are both stored and summarised, for a third less CPU. Later: Entries now share [a dictionary](dictionary.md).

## The problem

A profile of version 0.2.0 put 256 ns on each event, most of it in three passes. The first checked the batch, the second encoded
it again [by columns](columns.md) and compressed those, and the third decoded the columns to summarise them. A prototype with one
pass took 65 to 77 ns. It had no GK summary, no bound on memory and no long names, and its log entries depended on earlier ones.
The aim was 70 ns in a real node, with no more stored bytes.

**That aim is missed.** In a real node the path now takes about 130 ns, where 0.2.0 takes 190 to 225 on the same cores.
There are still two passes over a batch's bytes, and several short loops over arrays.

## What an event goes through now

1. **The check** (`Batch`) reads a name once, as three words, both to see that it is well-formed and for the digest.
2. **The owner decodes the batch into arrays** (`Events`), which its thread uses again for each entry. `NameIndex` numbers the merchants.
3. **The arrays are stored as planes of bytes.** A merchant's number, the time step, the region and the latency's high bits nearly
   always fit two bytes together, which Zstandard packs quickly. A plane that a sample shows to be random is not given to it at all.
   A name is stored without the prefix that it shares with the name before.
4. **The same arrays are summarised at once** (`Tally`), while the log writes the entry. Nothing is decoded again, and no backlog of entries
   waits. That is safe because a summary leaves the owner only after its window's seal is durable.
5. **Counts wait in a queue for each table**, as packed words. **Latencies are sorted by recorder**, so each recorder is fetched once for an entry.

A replay unpacks the planes into the same arrays, and goes on at step 4. A reader that wants only the sessions unpacks the heads and nothing
else. One bit of each event's control byte is always zero, so it costs nothing once packed. It is kept for a flag such as "failed".

`NameIndex` looks in one slot only. If another name has taken that slot, the name is listed a second time, which changes no count
and added about 2% to the names' bytes. So there is no probing that a sender could make slow, and the hash needs no secret. The worst that
chosen names can do is what new names do anyway. The counter tables still use a secret hash.

## Figures

All are from one shared 32-core virtual machine (AMD EPYC, Java 17), whose speed varied by up to a half with its other work.

**Real nodes.** Three nodes and the load shared four cores. This is half of a cluster that takes 6 M events/s in batches of 1,000:

```sh
./magpie bench --nodes 3 --rate 3M --sources 300 --shards 128 --spread 8 --groups 8 --warmup 50s --duration 30s --batch-interval 100ms
```

The versions ran in turn, twice each, with async-profiler attached for 20 s, and every answer was right. The first run of 0.2.0 was
still catching up, which may overstate it by 8%. The newer nodes also append every 50 ms and not every 25, which helps.

| ns an event | 0.2.0 | Now |
|---|--:|--:|
| Check (0.2.0 has no digest) | 14, 13 | 19, 19 |
| Numbering the merchants | 45, 32 | 15, 17 |
| The rest of encoding | 44, 37 | 26, 27 |
| Zstandard | 37, 37 | 19, 19 |
| Routing events to their shards | 35, 27 | 11, 11 |
| Counter tables | 28, 25 | 19, 19 |
| Latency recorders | 22, 19 | 20, 21 |
| **The whole path** | **225, 191** | **130, 133** |
| Everything that the nodes did | 644, 564 | 411, 437 |

An earlier, smaller pair of runs, side by side with one group on a node, gave 191 and 134.

**One thread,** with several groups taking turns and the second level of the cache emptied between entries. These times are scaled by a fixed piece
of hashing that ran beside them, so compare them only with each other; the clock's own times were 1.4 to 1.9 times as large. They are the better
of two rounds, and repeat to about 10%. Unless a row says otherwise, it is the reference load with a batch every 500 ms and an entry every 50 ms.

| Traffic | Path: 0.2.0 | now | Replay: 0.2.0 | now | Heads alone: 0.2.0 | now | Bytes: 0.2.0 | now |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Reference | 96 | 58 | 38 | 25 | 8.4 | 0.8 | 5.99 | 5.71 |
| Twice the rate, a batch a second | 96 | 53 | 33 | 20 | 5.9 | 0.3 | 5.64 | 5.33 |
| Batches every 100 ms, entries every 25 | 114 | 72 | 42 | 30 | 10.1 | 2.1 | 6.63 | 6.41 |
| A million equal merchants | 167 | 93 | 88 | 57 | 15.6 | 1.0 | 11.04 | 10.66 |
| 80% new keys | 148 | 85 | 76 | 46 | 17.0 | 0.8 | 10.07 | 9.73 |
| 1,000 regions | 126 | 86 | 53 | 40 | 9.2 | 1.6 | 6.20 | 5.86 |
| 1,000 regions, a random one for each event | 213 | 177 | 87 | 67 | 10.8 | 2.5 | 7.51 | 7.25 |
| Spread 1, with the split | 191 | 129 | 32 | 28 | 9.9 | 4.8 | 6.63 | 6.50 |
| Events at random times | 110 | 62 | | | | | 6.27 | 5.87 |
| Nine events in a batch | 229 | 199 | | | | | 12.38 | 12.48 |

The gain is smallest where a batch or a piece has few events for each region that it lists, since the cost of its head then rules.
With nine events in a batch the stored bytes are 1% above 0.2.0's, which stored no digest. These batches had no stamp, watermark or token.

## How the bottleneck moved, and what failed

**Planes alone** took the path from about 165 ns to 107 by the clock. The counter tables and the recorders' cache misses were then the largest part.

**Counting each entry at once, with no queue, was much worse.** The guess was that 128 lookups could overlap their misses. Summarising took
67 ns and not 39 on the reference load, and 136 and not 106 on flat traffic. A test in C showed why: on this machine a random line of memory costs
13 ns even when the misses overlap, and a line read in order costs 2.3. So the queue stayed, and a table is read in order before 2,000 counts
go into it. The queue now holds packed words, and an eviction no longer branches on each entry. With the sort by recorder, summarising came to 33 and 69 ns.

**Numbering the merchants in one loop** looked as good as four loops in the one-thread test, but in real nodes it took 23 ns against 15 (one run each).
The one loop writes to places that depend on the comparison before, and the likely cause is that later reads wait for those writes. That was not
confirmed, since the machine has no hardware counters.

**Decoding in blocks**, with one tight loop in place of the cursor, gave nothing that one thread could measure. In real nodes the path took
116 ns against 123, in one run each. That is too little for a second decoder of hostile bytes. The code is in the commit "Try decoding a batch's events in blocks".
Forcing the JIT to inline the cursor, a smaller hash table in Zstandard, and JVM flags for spilling and unrolling gave nothing either.

**A hash with no final mixing** listed names like `m-00000123` twice as often as needed. `ColumnsTest` found that, and now tries five forms of name.

**At spread 1** each piece was built and then checked again. `BatchSplitter` writes the pieces directly, which took the check and the split from about 70 to 45 scaled ns.

## What was not built

These are estimates from the profile, not measurements.

- **A dictionary of names for each window**, as in the prototype, saves the most, and about a byte an event. But an entry could then not be read by itself,
  which replays, trimming and the search for a window all rely on, and the dictionary would need a bound of its own.
- **Checking a batch on the owner's thread, in the encoding pass,** would save about a fifth. But a `Batch` would no longer be known to be valid, and a refusal or a retry
  would have to be rolled back out of a half-built entry.
- **A wire format with fixed-width columns** would save about an eighth, at the price of two formats for ever.
- **Packing hexadecimal names by hand** would save about 6 ns, but only on names like our generator's.

The profile is now flat: no method has over a seventh of the path. Two thirds of a node's time at large batches lie outside it, in sockets, storage and wake-ups.
