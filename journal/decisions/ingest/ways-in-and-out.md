# Every way in and out, against its floor

Status: in force. Plain input is read from its bytes, and readers wake the port. A binary batch is mostly the kernel's work.

## The problem

In 0.3.0 a batch cost a node 29 µs before any of its events. JSON took 316,000 events a second for each core, or 30,000 in small requests. A replay of one window of 10 s took 52 s,
`fold` read 610,000 events a second, and `status` took a second. The goals were a cheaper batch, three times the speed for all the others, and a replay faster than real time.

## How it was measured

One node with five groups, told that it has two processors, shared three cores with its senders. The machine was busy with other work, and its speed varied by up to 40% between runs.
Each figure is one run, unless a range is given. CPU is that of the named threads, from the kernel's accounts. Shares are from a profiler that also sees the kernel.
"Before" is the code of that hour, not 0.3.0.

| Way | Before | After | Goal |
|---|--:|--:|---|
| A binary batch, the port's threads | 38.5 µs | about 1 µs less, by its share of the profile | missed |
| JSON, 1,000 events a request: parsing, for each event | 617 ns | 214 ns | |
| … the whole node | 1,346 ns | 1,106 ns | missed |
| JSON, 10 events a request: the port's threads | 49 µs | 40 µs | |
| … the whole node | 98 µs | 91 µs | missed |
| `replay` of 10 M events | 17.4 and 18.0 s | 4.3 s; 7.5 s under a profiler, with entries that share a dictionary | |
| … CPU of the command and the node | 14.0 and 15.2 s | 7.4 s; 11.7 s | missed |
| A result, asked for in a loop | 8.1 ms | 0.3 to 0.5 ms | met |
| `fold` of 10 M events | 16.6 to 19.4 s, once 28.6 | 4.8 s twice | |
| … CPU, with the JIT | 19.7 to 22.9 s | 7.9 and 8.0 s | nearly |
| `status` | 1.16 to 1.33 s | 0.51 to 0.54 s | |
| … CPU | 2.2 to 2.5 s | 0.71 to 0.76 s | met |

## A binary batch

2,000 senders, 4,200 batches and a million events a second. The sockets between nodes and the log's writer are in these figures too.

| Part | Share before | After |
|---|--:|--:|
| The kernel: the receipt's `send`, with its delivery over loopback | 25% | 28% |
| The kernel: `recv`, polling and sleeping | 13% | 14% |
| Checking the events, which has since taken over work from the group | 13% | 19% |
| Asking for credit, the ticker, and giving credit back | 6.3% | 4.9% |
| The ticker's ticks | 1.2% | not read |
| From the session to the inbox | 2.2% | 2.9% |
| The frame's array and its one copy | 0.8% | 0.8% |

The floor is the kernel's part, one read and one write, which is 14 of the 38 µs here. I expected the copy, the allocation and the hand-offs to matter, and they do not:
there already is one copy, one read, one write, and no wake-up for a single batch. So a pool of frames was not built. It could save the copy's 0.3 µs and a part of the collector's 3.5 µs, and every holder of a batch would have to release it.

Two changes were kept. A request that nobody is ahead of gets credit without passing through two sorted sets, and the ticker has a queue in place of a hash set.
Together they take the fourth row from 25% of the `send` to 17%. They were not measured apart, and the gain is too small to see in a node's CPU on this machine.
The rest is spread over Netty's pipeline and buffers, with no item above 2%, [as before](cost-of-a-batch.md). Only fewer batches would remove much.

## JSON

Nearly all of the parser's time went into making strings of keys and names. `PlainBatchJson` reads valid, plain input from its bytes, and gives everything else to the general parser, which alone words refusals.
A test damages a body in 60,000 ways and compares the two. Jackson's parser of bytes was not tried: it lets overlong UTF-8 through.

An event is 90 bytes, so reading by words should take about 30 ns (estimate). It takes about 100, and the rest of the 214 is encoding, the batch's check, and waking the thread.

A body that has credit now goes through the pipeline in the pieces in which it was read, not in slices of 4 KB. I expected that to halve the port's 211 ns an event. **It gained nothing that could be seen** (226 ns).
At 300 requests a second the code for each request is cold, and that is what the port's time is.

The whole node's figure is ruled by its fixed cost at these rates, which the test's sender could not exceed. Forwarding to another node was not measured.

## Readers, and the replay

The port sleeps between rounds of 8 ms, and each piece of an answer waited for the next. Any answer but a receipt now wakes it, and keeps it awake for one round.
A reader's first request can still wait for a round on a busy port. A reader that asks without a pause keeps the port out of its rounds, which costs the wake-ups that they save.

The node decodes the next batches while it sends the last, and the command writes its rows with the node's own writer, from bytes. That writer took the command's CPU from 8.2 and 11.1 s to 4.9 s.
The other two changes were only measured together. At 2.3 M events a second the replay beat this test's real time, but not the reference load's 3 M.
One group is read at a time, since the output is ordered by group. Reading several at once would need their rows to be buffered, or that order to be given up.

## `fold`

| Step | Time, s | CPU, s |
|---|--:|--:|
| Before | 16.6 | 19.7 |
| Plain rows from bytes, names decoded once, sources counted in place, and the sorter in pages | 8.0, 8.5 | 11.6, 12.2 |
| Counts queued for each table, and one latency recorder for each group and region | 4.8 | 7.9 |

The first step also brought in the new latency recorder. By the profiles, reading went from about 610 to 150 ns an event, decoding names from between 130 and 280 to 45, and the sorter from 150 to 60.
The JIT takes about 2.8 s of the CPU in every row, so a longer file gains more. From its first row that is not plain, a file is read by the general parser, at the old speed of reading.

## `status`

| Step | Time, s | CPU, s |
|---|--:|--:|
| Before | 1.16 to 1.33 | 2.2 to 2.5 |
| Only the named command's options are read. Every command and node gains this | 0.68 to 0.90 | 1.3 to 1.5 |
| Only the quick compiler, and no huge pages | 0.67 to 0.79 | 0.9 to 1.1 |
| An archive of classes, made in the background after the first use | 0.51 to 0.54 | 0.71 to 0.76 |

The launcher itself takes 0.07 s, a bare JVM 0.1 s, and the request 0.025 s. The rest is the first use of picocli and Jackson.
