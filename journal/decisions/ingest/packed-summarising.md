# Summarising straight from the packed columns

Status: partly overturned. No: 108 in place of 137. Events are summarised from their packed columns, and floods skip the dictionary. A session takes 470 bytes. Later: The log holds [what the client sent](log-what-came.md).

This follows [dictionary.md](dictionary.md).

## The problem

The groups' threads took 137 ns an event at the reference load, and the whole server's goal leaves them about 50.
**That is missed.** They now take 108 ns on a quiet host, in one run of five nodes, and 129 on a starved one. Flat traffic stores 11.8 bytes an event in place of 13.5, where the goal is 10.

We profiled one real node with two cores, four groups and a quarter of the reference load. It took 149 ns an event, and 98 at 3.3 times that rate.
The same code took 60 ns in [a loop](dictionary/EventPath.java). The difference is memory that has left the cache in the 50 ms since the group's last entry, and work for each batch and entry.
The machine was shared and busy, and one build gave 57 to 76 ns in that loop within ten minutes. So each step is given by its own methods' samples in the node.

## The steps

| Step | Before, ns an event | After |
|---|--:|--:|
| One pass picks the latencies of a batch's usual region that are not slow. Nothing is unpacked into arrays, and flags are read from their sparse list | 17 | 7 |
| Merchants are counted from their column, without a list of first events, after the counts have been read in order | 7 | 3 |
| Slow and failed merchants wait for the entry's end, and their places in the table are fetched together | 3 | 2 |
| A source's name is hashed with SHA-256 once a window, and not for each batch | 3 | 0 |
| An entry's columns are copied into it once | 4.5 | 3.3 |
| A tick goes through the cluster's view only if that has changed | 2 | 0 |
| The dictionary's slots are read in order first, and known names are found without a branch | 19 | 16 |
| All of the node's group threads | 149 | 130 |

The machine may have been slower for the last profile: the control and storage threads, which had not changed, took a seventh more. The port's took the same.

In the loop, side by side, without the check of a batch:

| Owner / replay, ns; stored bytes | Before | With those steps |
|---|---|---|
| Reference load | 57 to 76 / 33 to 46; 6.76 | 39 to 62 / 22 to 35; 6.76 |
| 1,000 regions | 93 / 39; 7.12 | 74 / 29; 7.12 |
| A million equal merchants | 145 / 87; 13.49 | 116 / 82; 13.49 |
| 80% new keys | 130 / 80; 12.38 | 107 / 63; 12.38 |

The bounds' widths were the same, or 0.2% less.

## Floods and flat traffic

If seven eighths of a large entry's listed names are new, the next 15 entries list theirs without a lookup. A sender can gain nothing by that: a name that is listed again costs what a new one does.
And where most names are new, their numbers only count up, so `MerchantColumn` leaves them out.

| Owner / replay, ns; stored bytes | With lookups and all numbers | A bit for each event | The length of each series |
|---|---|---|---|
| A million equal merchants | 125 / 91; 13.49 | 96 / 75; 11.92 | **83 / 66; 11.79** |
| 80% new keys | 101 / 64; 12.38 | 90 / 68; 11.19 | **86 / 65; 11.27** |

[The bits](dictionary/bit-for-each-event.txt) had to be expanded one by one. Ten bytes are out of reach in this form: the generator's names have 8 random bytes, and a latency, region and time take 3.4.
It would need a dictionary of all million names in each group, which is 32 MB and a miss for each event.

## What did not work

- **Fusing the loops gained next to nothing at first:** 149 to 139 ns in the node. Counting straight from the column took 8.8 ns where it had taken 7. Increments of one array seem to wait for each other's misses. Reading the array in order first mended that.
- **Fetching only the keys' own places in a shard's table,** in place of reading all of it, made flat traffic slower: 87 to 105 ns of recording against 73. It stays only for short queues, as those of suspects are.
- Keeping a source's outcomes in place, without new objects, gained under 1 ns.

## What is left

Of the node's 121 ns in the last profile, names take 39: 21 to number them, 4 to store the new ones and 14 to route and count those. Latencies take 18, sessions and admission 12, answers 8, and the rest is spread thin.
Only clients that send numbers for known names would remove the first third, and [that has its price](dictionary.md#where-the-time-is-now-and-the-floor).

## What a source costs

100,000 sessions in 16 groups took turns on one thread, with a batch every 500 ms each. A session took 470 bytes of heap, was charged 676, and had 70 bytes in a checkpoint before compression.
A batch took 0.75 µs in `Sessions`, a seal 0.5 µs for each session, and each look at the watermarks 0.15. That is under 2 µs a second, beside about 120 for the source's 1,500 events. So we changed nothing there.
