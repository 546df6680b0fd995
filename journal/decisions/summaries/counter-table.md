# The counter table

Status: in force. Space-Saving with 6,144 entries, and small floor cells that absorb floods.

**Decision.** Space-Saving with 6,144 entries, which evicts its lighter half at once, behind 24,576
one-byte floor cells. A shard ships 1,024 entries and a merge keeps 4,096. Floors are kept for each
column of shards. The proofs and the final figures are in
[summary/proofs-counters.md](../../../summary/proofs-counters.md).

The figures below are from throw-away variants of the code on a shared machine. Accuracy is from single
windows of 30 M events in 256 shards, with a new seed each: the widest interval of the top 100, as a
share of the 100th count. Times are the best of 25 runs of 1.9 M events over 16 interleaved tables, as a
server thread has them, and move by a nanosecond or two between runs.

## The problem

Early measurements had settled the family. Misra-Gries with 1,024 counters stated widths of 4,000 to
12,000 on a 100th count of 19,000. Intervals for each key, with floors that know the placement, came out
exact. Three things were open:

- staying within 1% when most events bring a new key;
- a cost of some 25 ns an event, so that both summaries stay under half of DataSketches';
- 512 tables in a heap of 512 MB, also when every key has 128 bytes.

## One floor is not enough for a flood

With 90% new keys, a shard's single floor rises by one for each tableful of events. The 100th merchant at
Zipf 0.8 comes about once in 2,300 events, so it is evicted again and again, and junk takes its place.

| Zipf 0.8, spread 16, 90% flood | 2,048 entries | 4,096 | 8,192 |
|---|---|---|---|
| One floor | junk in the top 100; 31 certain | over 100%; 68 certain | 2.1% |
| 4 cells an entry, every key admitted | 2.9% | 1.0% | 0.25% |
| 8 cells an entry, every key admitted | 2.5% | 0.9% | 0.24% |
| **4 cells an entry, which absorb rare keys** | 3.2% | 1.25% | 0.37% |

A cell costs one byte and an entry about 50, and four cells do more than a doubling of the table. Eight
add little. With a 60% flood, or none, 4,096 entries were exact in every variant, so the easy cases
would never have shown this.

I first admitted every key and used its cell only as its starting error, which is the tightest. It was
slow: each rare key is copied, linked, ranked and evicted. Letting the cell absorb events until it
reaches the floor took a flood from 88 to 43 ns an event, and Zipf 0.8 from 60 to 44, for the slight loss
above.

4,096 entries sit right at the 1% target, and 8,192 cost a third more memory than 6,144 for a margin
that nobody asked for. 6,144 gives 0.6%.

## Speed

| Variant, 4,096 entries, ns an event | Only hits | Reference load | 90% flood |
|---|---|---|---|
| First version | 13.5 | 30.8 | 88 |
| The same, index a quarter full instead of half | 14.3 | 32.3 | 83 |
| Cells absorb rare keys | 15.7 | 27.8 | 43 |
| And a straight path for 8 to 24 bytes | 11.8 | 25.7 | |
| **And the hash's addends as JIT constants** | 9.1 | 23.1 | 39 |
| The same with a wyhash-style multiply | 9.1 | 21.8 | |
| The same with groups of eight tag bytes, as in Swiss tables | 13.3 | 27.9 | 31 |

Wrong guesses:

- I expected cache footprint to decide. In the first version 1,024 and 8,192 entries cost nearly the same
  (29 and 31 ns), because the work for each absent key hid everything else. Size showed only once that
  was gone: 19 and 27 ns.
- I expected tag groups to win, since they find an absent key without a loop. They do on floods, but add
  a dependent load to every hit, and most events are hits.
- The wyhash-style multiply is 1 to 2 ns faster, but has no proof against chosen keys. I kept the
  universal hash.

The final table takes 26 ns on the reference load, and 2 more to summarise. In the same harness
DataSketches' `ItemsSketch` took 84 ns with a map of 2,048 and 103 with 8,192, including the `String` that
it needs for each event. Our Misra-Gries with 1,024 counters, on the same key store, took 20.

## Hostile keys against replay

A shard's summary must be a function of its log, and a fixed hash lets a sender build keys that collide.
So there are two hashes. The index has a secret one, and nothing that is output may depend on it: entries
are stored, evicted and tie-broken in order of arrival, and summaries are sorted by key. The cells have a
public one, and the proof does not rely on it. With all keys in one cell a flood costs 77 ns an event
instead of 39.

A set-associative table, which evicts within a bucket, would need no rebuilding. I did not build it: its
output depends on the hash, so that must be public, and then a sender can shrink it to one bucket.

## Long keys

Room for 6,144 keys of 128 bytes would make a table 1 MB, and 512 of them the whole heap. So the bytes
past a key's first 24 come from a budget that fits 48-byte names, and the cap is 496 KiB. The price: a
flood of 128-byte keys leaves room for 1,417 entries, and at 90% it gives 2.7% where short keys give 0.6%.

## How much a merge keeps

I began with 1,024 everywhere. It looked perfect, because the generator spread each merchant over all
sources. Then I tied each merchant to one row: the 15 rows that never saw it each add their floor, and
a group's 1,024 entries are only 64 for each column.

| A merge keeps | Zipf 1.1, one row each | Zipf 0.8, one row each | 25,000 equal merchants | All 17 merges, reference load |
|---|---|---|---|---|
| 1,024 | 5.4% | 25% | 89% | 61 ms |
| **4,096** | 1.2% | 8.5% | 56% | 69 ms |
| 16,384 (all that a group has) | 0.3% | 2.9% | 8% | 119 ms |

The 16 group merges run side by side on their owners. The extra time of keeping everything falls on the
last merge, which delays the result, and each group would send 300 KB instead of 75. Freshness comes
first, so 4,096. For such traffic a lower spread is the better cure.

## Smaller choices

- **The estimate is the lower count.** The midpoint has the smaller worst-case error, but it would show
  a key that was seen once with half the floor as its count, above real merchants.
- **A cut keeps exactly half, also among ties.** Dropping all that tie with the median is simpler, but in
  a flood that is the whole table, and the answer would have fewer than 100 lines.
- **The exact median, by galloping search.** A sampled one would make the bound a matter of chance, and
  quickselect has inputs that make it slow.
- **Summaries are sorted by key.** Merges need no hash, a key in two columns is noticed, and shared
  prefixes are written once: 18.7 KB a shard instead of 24.9.
