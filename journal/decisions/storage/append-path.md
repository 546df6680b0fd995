# The way from an append to its being durable

Status: partly overturned. Mostly wake-ups. The beat is now 50 ms everywhere, and the writers share their sockets' thread. That halved it; the aim was a third. Later: Two changes that it dropped [are now in](storage-cpu.md).

## The problem

At the reference load on five 4-core VMs, the threads of storage took 1.06 of version 0.2.0's 5.0 cores. Each of 16 groups appended 40 entries a second,
and each of the three copies crossed these threads: the group, the writers' loop, the client's sockets, the bookie's sockets, the journal, its syncing thread,
the bookie's sockets, the client's sockets, the client's callbacks, the writers' loop, and the group.

A profile showed no hot method. The largest item was the kernel putting threads to sleep and waking them, and the rest was spread over
BookKeeper, Netty and ext4. So we counted context switches. Storage caused 12,000 a second, which was over half of the cluster's.
Probes alone crossed seven threads, 250 times a second.

We aimed at a third of that CPU. **We reached a little over half.**

## What changed

- **The beat is 50 ms** in every cluster, where it was 25 in small ones. That halves the entries and the syncs, and larger entries pack better.
  A seal does not wait for the beat, and neither does the first batch of a quiet group.
- **One thread runs the writers, their sockets and the client's callbacks.** There were three. Only entries that were read are handed on, since their readers may do much with them.
- **A bookie that is syncing entries is probed every 400 ms**, not every 100. Once it has synced none for 100 ms it is probed at once, so a failure is noticed about as soon as before.
- All writers share one timer. The store writes its ledgers' files four times a second instead of ten, makes a checkpoint every three seconds instead of two, and walks its folder
  once a second. The journal's buffer holds a whole beat.

## What we measured

Five nodes and the load shared four cores of a busy 32-core machine, which cannot carry the reference load. We ran
`magpie bench --nodes 5 --rate 500k --sources 1000 --warmup 30s --duration 20s`, which gives as many entries but smaller ones. The figures are those of the storage
threads of all nodes, from `/proc`. Every answer was checked. These runs had a checkpoint every five seconds.

| | Runs | Cores | Context switches a second | Receipts, p50 and p99, ms |
|---|--:|--:|--:|--:|
| Before | 1 | 0.61 | 12,200 | 21, 79 |
| **After** | 5 | 0.31 to 0.38 | 4,300 to 4,500 | 30 to 35, 61 to 75 |
| After, and a beat's entries leave together, 8 ms into it | 1 | 0.29 | 3,700 | 41, 67 |
| After, and the journal waits 8 ms instead of 2 | 1 | 0.27 | 3,700 | 38, 66 |
| After, and the node's own copy skips the socket | 1 | 0.32 | 4,500 | 34, 61 |
| After, with all three, but a wait of 4 ms | 1 | 0.33 | 3,900 | 40, 69 |

Stored bytes fell from 26.3 an event to about 25. One more pair at 2 M events/s gave 0.75 and 0.54 cores, and 13,200 and 4,800 switches. But the machine
was overloaded then, and the load did not keep up in either run.

On five 4-core VMs at the reference load, storage took 0.82 of 2.41 cores before and 0.57 of 2.62 after, one run each. Version 0.2.0 took 3.14 and 4.26 cores
in all beside those runs, so the second set of machines was slower, and by that measure storage fell to 0.51 of what it was. Other changes lay between those runs too. Receipts there went from 26 and 55 ms (p50 and p99) to 45 and 75.
That is the price, with more acknowledgements that TCP sends by themselves, since some receipts now take over 40 ms.

## What we tried and did not keep

- **Sending a beat's entries together, and a longer wait in the journal.** Each saves a sixth of the switches and about 0.05 core, which is near the noise in cores.
  Each adds 4 to 7 ms to a receipt. The longer wait also delays every seal and result, and sending together would need a second kind of append that does not wait.
  The code is in "Try sending a beat's entries together, and a longer wait in the journal".
- **Appending to the node's own bookie directly.** I expected a tenth. The bookie's socket thread woke less and the journal's more, and the sum did not move.
  The code is in "Try appending to the node's own bookie without a socket".
- **Direct I/O for the journal.** In a loop of one write and one sync, 96 KB took 160 to 200 µs of CPU instead of 235 to 250, and 256 KB took 170 to 190 instead of 290 to 340.
  That would be about 0.03 core, for aligned buffers and a fallback in the code that must never lose a write. We did not build it.
- **A checkpoint every five seconds** made `FailedFlushTest` fail, because a broken index then goes unnoticed for that long. Three seconds costs under 0.01 core more, by estimate.

Some early runs seemed to show that neither the beat nor the wait mattered. The options had not reached the nodes. The counts of switches, which were all alike, gave that away.

## What is left

The rest is spread evenly: of the samples, 30% are the writers' thread, 26% the bookie's sockets, 19% the journal, 13% its syncs and 12% the ledgers' files and repair.
A sync costs four switches and some 200 µs at any size, and BookKeeper's journal wakes for every entry. Every byte is also written twice.
A third would take a beat of about 100 ms, which receipts cannot afford, or a journal of our own that is also the store.
