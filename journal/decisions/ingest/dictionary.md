# A dictionary for each run of entries, and columns from the clients

Status: overturned. A bounded dictionary for each run of entries, and columns from the clients. Later: Clients encode against [their group's list](form-6.md), and the log holds those bytes.

This follows [one-pass.md](one-pass.md).

## The problem

A profile of 0.3.0 put about half of the servers' CPU at the reference load on the work for each event, and nearly all of it at high rates.
Each event was decoded twice, encoded again and compressed, and each entry routed and counted its own merchants.
A prototype in which clients sent columns, with numbers from a list of frequent merchants, took a quarter of that time.

**That is not reached.** The path takes 0.76 of 0.3.0's time on skewed traffic, now with suspects and failures, and a replay 0.66.
Flat traffic gains nothing, and stores a quarter more.

## The design

1. A batch's latencies, regions, time steps and flags are columns of equal bit width (`EventNumbers`). The Java client sends them so, with each of the batch's merchants once.
   For rows, the pass that checks them also packs them. The log takes those bytes as they are.
2. The owner looks each listed name up once in the `Dictionary`, in one slot, so no names can make that slow. The entry holds the new names, and a number for each event.
3. `MerchantCounts` counts by number. Only when the run ends is a name routed to its shard, and given to that shard's table with its count.
   A table takes a count as that many events in a row, so its proof is unchanged.
4. The owner alone decides where a run ends, and the entries say so. So a replay fills the tables in the same order, whatever its memory.

A run ends at 56,000 names, at fewer on a small heap, after every entry once a group's memory is half full, and when two thirds of a large entry are new names.
It also ends when the log reaches a new window or gets a new owner. So a reader that begins at a window's first entry needs no earlier one, and trimming did not change.

A query can read an entry's regions, latencies and flags without any other entry, and without the columns that it does not need.
For the merchants' names it needs the name columns of the run's earlier entries.

## Figures

[`EventPath.java`](dictionary/EventPath.java) takes one window of four groups through one thread, with an entry every 50 ms. Times are CPU ns an event, the best of 4 to 20 rounds.
The machine was a shared virtual AMD EPYC with Java 17, and all its cores were busy. The same code gave 77 to 91, so differences under 15% mean little.

### The list against the dictionary

[The list](dictionary/frequent-list.patch) has a group's most frequent merchants of an earlier window, and is logged at each window's start. Any other name is spelt out in each batch, and goes to the tables after each entry.
Learning the list was not charged. Both have columns from the clients, and the latency recorder of 0.3.0.

| Owner / replay, ns; stored bytes | 0.3.0 | Dictionary | List of 4,000 | List of 30,000 |
|---|---|---|---|---|
| Reference load | 104 / 46; 5.7 | 91 / 38; 6.8 | 101 / 36; 6.7 | 117 / 46; 6.5 |
| The same at 15 M/s | 102 / 45; 5.0 | 78 / 33; 6.6 | 87 / 43; 6.6 | 76 / 36; 6.3 |
| A million equal merchants | 154 / 93; 10.6 | 153 / 81; 13.5 | 159 / 96; 13.5 | 174 / 88; 13.7 |
| 80% new keys | 154 / 86; 9.7 | 145 / 78; 12.4 | 141 / 73; 12.1 | 133 / 65; 12.4 |
| 1,000 regions | 137 / 59; 5.9 | 127 / 44; 7.1 | 130 / 43; 7.0 | 104 / 35; 6.8 |

The times are a draw. The bounds decided it. This is the sum, over the four groups, of the widths of the top 100 and the bound on unlisted merchants:

| | 0.3.0 | Dictionary | List of 4,000 | List of 30,000 |
|---|--:|--:|--:|--:|
| Reference load | 81 | 81 | 564 | 482 |
| The same at 15 M/s | 401 | 401 | 2,605 | 2,208 |
| A million equal merchants | 1,249 | 1,235 | 1,312 | 1,596 |
| 80% new keys | 25 | 25 | 2,125 | 2,125 |

The list's merchants reach the tables last, when those have long been evicting, and each inherits the floor as its error. A table that knew such a count to be exact could mend that, with a new proof.
The list also has to be learnt and handed to a new owner. The dictionary needs neither.

### What each step gained, on the reference load

| Step | Check | Encode | Record | Seal | All | Replay |
|---|--:|--:|--:|--:|--:|--:|
| 0.3.0 | 20 | 46 | 31 | 4 | 101 | 45 |
| The dictionary and packed numbers, as first written; with suspects and failures | 31 | 71 | 45 | 3 | 150 | 44 |
| A loop that only fetches slots and cells; names read as masked words | 28 | 39 | 46 | 3 | 116 | 48 |
| No Zstandard for small columns, or for names of digits | 26 | 31 | 43 | 3 | 103 | |
| Columns from the client; latencies by stretches of one region | 20 | 22 | 37 | 2 | 81 | |
| GK from cells | 21 | 22 | 32 | 3 | 77 | 30 |
| All of it, but the client sends rows, as that of 0.3.0 does | 27 | 32 | 35 | 3 | 96 | 29 |

A batch shrinks from 27.4 to 16.2 bytes an event, and to 13.7 at 15 M/s.

`Digits` helps only where names are decimal or lower-case hexadecimal after a common prefix, as the generator's are. Other names still go to Zstandard, which took about 11 ns in all before that step.

### What it costs the client

| ns an event, 600 clients taking turns, batches of 2,500; two runs | `record` | Encoding, on the client's own thread |
|---|--:|--:|
| 0.3.0 | 56, 77 | 5, 7 |
| Now | 65, 64 | 50, 50 |

So the senders pay about 44 ns to save the nodes 16 and the network 11 bytes. Summed over all machines that is a loss. Columns stay because the cost is spread over thousands of senders,
at 22 µs a second for one of the reference load, while the nodes' spare CPU decides how soon a failure is over. Cheaper hashing and comparing did not lower the 50 ns, which is probably cold memory and copies.
Building columns in `record` would spare the copies, but touch five arrays in the application's thread. That was not tried.

The load generator pays all of that in one process. Its checker now takes a batch whole, with one lookup for each listed name. It took 133 ns an event after that and 177 before, but in unlike runs, so the gain is not established.

## Wrong guesses

**The dictionary by itself gains next to nothing here.** With a run for each entry the path took 107 ns against 103, and stored 7.6 bytes against 6.8.
It halves the names that are stored and counted, but its 2.5 MB have left the cache by the next entry, and fetching them takes 6 to 10 ns and the counts 4 to 6. Runs of 12,000 or 28,000 names were no better.
A dictionary for the whole window was not built, since it would miss more, and has no bound on flat traffic.

**A loop without branches does not overlap its misses if it is long.** The first lookup had about a hundred instructions for each name, so the processor saw only a few names at once.

**Counts that wait made small groups refuse.** They are charged as new merchants, and a measurement may not hand them over, since a replay would not do so at the same place.
Four cases of `AdmissionTest` failed. So the owner shortens the runs when memory is scarce, and the entry says that it is its run's last.

Ending a useless run early gave 146 ns against 142 on flat traffic, with 0.3.0 at 147 beside it: no gain in time. It stays because such a group then keeps no counts waiting.

## Where the time is now, and the floor

| Part of the 77 ns | ns | Why it stays |
|---|--:|---|
| The digest | 9 | Eight multiplications of 128 bits for each event. 0.3.0 saved these digests, and rows and columns must agree |
| The rest of the check | 11 | Every value is unpacked, for its range and for the digest |
| Looking names up | 12 | Half is waiting for memory |
| Writing numbers, names and heads | 10 | |
| Counting by number, routing and tables | 11 | |
| Unpacking again, latencies and suspects | 15 | |
| Sources, for each batch; the seal | 9 | |

The profile is flat, with no method above 9%. The prototype's 40 ns need the list *in the clients*, and a digest of the bytes as sent. That was not built:
a batch would no longer be readable by itself at a forwarding node or a new owner, and a retry in another form would not be recognised.
A cheaper digest for new sessions would save about 6 ns (an estimate), at the price of two digests for ever.

On three real nodes at a third of the reference load, with batches and entries of its size, this path was 14% of the samples. Sockets, storage, wake-ups and the JIT were the rest.

## The whole server: no gain shown

Five nodes of two cores each took the reference load, after 30 s of warm-up, for 20 s. In one run each, 0.3.0 used 1.21 CPU seconds for a million events with three copies, and `f585d26d` 1.25 with four.
The host was starved: the virtual processors waited 166 and 628 s in those runs, and 0.3.0 takes about 0.7 on a quiet one. At 15 M/s neither version finished within the 115 s that were allowed,
nor did the new one at 30 M/s. So these runs show neither a gain nor a loss, and need repeating on a quiet host.
