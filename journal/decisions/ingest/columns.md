# Entries by columns

Status: partly overturned. An entry holds its events by field, and each merchant once. Later: Older data is now [refused](../operations/upgrading.md), and the columns are [planes of bytes](one-pass.md).

This follows [cost.md](cost.md). [cost-results.md](../../measurements/cost-results.md) has the figures that came of it.

## The problem

A profile with kernel and native frames (async-profiler; five nodes at the reference load on one busy
32-core machine, 30 s after the start) put 6.0 server cores here:

| | Cores |
|---|--:|
| Client sockets, half in the kernel; sending receipts alone took 0.58 | 1.91 |
| The log: client, bookie, journal and fsync | 1.38 |
| Summarising, mostly cache misses | 0.87 |
| The JIT | 0.61 |
| Packing entries | 0.52 |
| All else | 0.68 |

Packing and summarising are the part that grows with the rate, and they are all of a replay. Both
did the same work over and over: Zstandard found the hot merchant's name again for every event, and
so did the routing hash and the counter table. Only a third of an entry's names are distinct.

## The design

An entry lists each merchant once, and its events by field (`Columns`). Like values then lie together
and pack well. A name is routed once and counted once, with its number of events, which a test shows
to be the same as counting them one by one. A replay summarises straight from the columns.

Nanoseconds an event on one thread, with entries of about 4,800 events; two runs each on a busy machine:

| | Check | Into columns | Pack | Unpack | Summarise | Bytes |
|---|--:|--:|--:|--:|--:|--:|
| Before | 26, 27 | | 112, 116 | 50, 51 | 195, 200 | 10.3 |
| After all of this page, huge pages too | 18, 21 | 62, 63 | 46, 48 | 23, 23 | 63, 65 | 6.9 |
| Before, names of 114 bytes | 56, 65 | | 235, 274 | 145, 197 | 275, 329 | 18.9 |
| After | 32, 38 | 107, 133 | 91, 120 | 38, 44 | 113, 139 | 13.9 |

So an owner's work fell by 43%, and a replay's by two thirds. Making the columns and packing them
costs what packing alone did; I had hoped for less.

The price: older versions cannot read these entries, so they must not share a cluster with this one.
Their entries are still read. And a reader's replay gets batches that are made again, with the same
events but not always the same bytes.

## Where the bottleneck went next

Columns alone took summarising only to 115 ns. The rest was waiting for memory: a group's tables take
5 MB, and were out of the cache by its next entry. Each row is one comparison, so read across, not down.

| Tried | Summarising, ns | |
|---|--:|---|
| Huge pages | 142 to 162 → 112 to 125 | kept |
| Touching each key's lines in a loop before counting | no change, here or on the VMs | dropped |
| Entries in runs of 8, or of 20 | 139 to 155 → 105 to 110, or 97 | kept, at 40,000 events |
| A queue of counts for each shard | 81 to 126 → 68 to 92, on five VMs | kept |
| … and reading the whole table in order before it | → 57 to 81 | kept |
| The queue without the runs | 76 to 98 | dropped |

I was sure of the second. It only moved half of the time into the new loop.

Zstandard at level 1 spent 62 ns an event, much of it looking for short repeats. With matches of seven
bytes and a table of 256 places it spent 41, for the same size; we use 512. Level -1 spent 37, but
stored half as much again: without entropy coding, a hexadecimal digit takes a byte.

## A trap

A reader's replay was bounded by the size of what it unpacks. Columns can be 30 times smaller than
their batches, so that bound no longer held. `Replays` now bounds the batches too.

## The bytes of forms 4 and 5

Form 4 has the regions and the number of events as rows do, and then:

| Field | Type | Meaning |
|---|---|---|
| first time, least step | two `int` | An event's time is that of the one before, or the first time, plus the least step and its own step. |
| widths | three `uint` | Of the next three columns: at most 40, 16 and 56. |
| flagged | `uint` | How many events have flags. |
| latencies, region indexes, steps | three columns | Each has a number for each event. |
| flags | a column of 24 bits | 256 × index + flags, for each flagged event in order. |
| merchants | `list of text` | In order of first mention. A name may be listed twice, but every entry must be used. |
| merchant indexes | a column | As wide as the last index needs. |
| padding | zeros | 8 bytes, or as many more as make the payload 5 bytes for each event. |

Form 5 is form 4 with these fields in place of the list of merchants. A name is the prefix and its rest, and has under 128 bytes.

| Field | Type | Meaning |
|---|---|---|
| merchants | `uint` | How many are listed. |
| prefix | a `uint` length, and bytes | At most 16. It may end within a character. |
| least length, width | two `uint` | The width is at most 8. |
| lengths | a column | Each rest's length, less the least. |
| digits | `uint` | 0 if the rests follow as they are, one after another. Otherwise it is the length in bytes of the next two fields, which replace them. |
| blocks | `list of` 8 bytes | Each stands for 16 bytes of the joined rests, the last of which is padded. Its bytes' low halves give the first eight, and their high halves the others, as `0` to `9` and `a` to `f`. |
| exceptions | any number of (`uint`, 8 bytes) | These bytes replace those that begin at 8 times the number. |
