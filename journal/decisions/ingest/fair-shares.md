# Sharing a node fairly under overload

Status: partly overturned. Whoever holds the most, by dynamic thresholds for tokens and sources. Later: Batches now [wait for credit](flow-control.md).

## The problem

One sender could hold up all others. Three nodes on three cores were sent batches of 50,000 redated events over 300 connections, from 300 source names. Twelve ordinary
senders, with 50 events every 100 ms each, then waited up to 3.7 s, and got 200 refusals for their 263 receipts. Every queue was bounded, but each took whoever came first.

## How to divide a queue

| Option | Why not, or why |
|---|---|
| A rate limit for each token, and nothing else | An operator must know the capacity, and it does nothing without tokens. It is there as an option. |
| A queue for each sender, served in turn | A batch passes five queues on four threads, and all would have to be rewritten. It costs on the healthy path. Not built. |
| An equal part for each active sender | It wastes the parts of light senders, and must define "active". Not built. |
| **Dynamic thresholds**, as in a switch's shared buffer (Choudhury and Hahne, 1998) | Chosen. A sender may hold a multiple of what is still free. It needs one number for each sender that holds something, and no timer. |

Its price is that a token that is alone can use only three quarters of a queue, and a single source half of that.

## How long the queues are

I expected fair shares to be the whole answer. They moved the refusals to the flood, and hardly shortened the wait. A node took in 80 MB of batches, which was over a second of work,
and an ordinary batch that was let in waited behind all of it. That limit is needed only while a group changes hands, and batches that wait for such a group
cost no processor time. So they are now counted apart, and the others get 6 MB for each core (`InFlight`).

| Three nodes and the senders on three cores, 25 s | Ordinary wait: median, p99, longest, ms | Their 429s | Flood batches saved |
|---|--:|--:|--:|
| Before | 908, 3,261, 3,732 | 200 | 4,833 |
| Fair shares alone, two runs | 632, 2,115, 2,842 and 720, 2,620, 3,038 | 4 and 2 | 3,369 and 3,621 |
| With a fixed limit of 12 MB, which would refuse ordinary senders in a takeover | 123, 447, 912 | 0 | 4,219 |
| **With 6 MB a core, and stalled groups apart** | 112, 334, 1,334 | 0 | 4,698 |
| The same, after other work had made events cheaper, two runs | 67, 267, 431 and 70, 271, 654 | 0 and 0 | 6,799 and 6,684 |

These are single runs on a shared machine, and the nodes were cold when the flood began. In the last two rows the longest wait was in the first second.
I also considered a limit that adapts to the shortest recent wait. It needs three more timings, and lets a flood fill the whole share whenever it starts anew. It was not built.

## A group's memory

While one token kept a group's memory full, another got only 1,650 events into a window. A sender was judged by what its batches were *charged*, which is the worst that they could add.
An ordinary event really adds about a fiftieth of that, so an ordinary token looked as heavy as the flood after a few batches.

| How to tell who fills the group | Why not, or why |
|---|---|
| By the number of events | A flood needs only 30,000 events where ordinary senders have millions. |
| Divide what measuring finds in proportion to the charges | It blames the sender with the most events for the flood's growth. |
| Measure after each token's batches | It cuts the log's entries by token, and cannot tell sources apart. |
| **Look a sample of events up in the tables** | Chosen. One event in 16 is looked up, in a random few of the small batches and in every large one. The bound still rests on the charges alone. |

Thresholds alone were not enough, because memory comes back only at a seal, and the flood takes it first. So each token is kept what it needed before.
`AdmissionTest` has a group of 19 MB, a flood that always comes first, and a token that offers 200,000 events a window, which needs about half of the group.

| The other token | Its events saved in four windows |
|---|---|
| Before, beginning with the flood | 3,050, 1,500, 1,500, 1,500 |
| Before, there a window earlier | 200,000, 2,450, 1,500, 1,500 |
| After, beginning with the flood | 18,650, 190,000, 165,950, 190,000 |
| After, there a window earlier | 200,000, 187,000, 190,000, 197,300 |

What is missing from a full window was refused around a seal, and a real sender would have sent it again. I got three things wrong at first. The estimates leave out a window's fixed costs, so the flood seemed never to have
had its part. A flood that had been alone was kept the whole group. And keeping twice the last window's use refused two ordinary tokens at 78% of the allowance.

**The charges.** A counter table was charged its full size from 2,700 keys on, with room for long names that ordinary traffic never uses. It is now charged what it holds, and saves up for each leap only as late as it can. Latency recorders do the same.

| Charged at most, with a third more than a group's share of the reference load | Before | After |
|---|--:|--:|
| 16 regions | 39 MB | 30 MB |
| 1,024 regions | 59 MB | 53 MB |
| A small node's group of eight shards | 22 MB | 17 MB |

With many regions, half of the charge is ten bytes for each buffered latency, of which about six are used. It stays, because the sealed part can take seven bytes for such a value, and I have no proof of less.
Five nodes now admit that load with heaps of 640 MB, or 1,024 MB with 1,024 regions. With 960 MB they did not.

## What is left

- A token that stops sending is kept its part for one more window. If the group is over half full, the token that replaces it may get 429 meanwhile.
- Without tokens, a flood of small batches under thousands of source names cannot be told from ordinary senders.
- A rate limit is counted by each node for itself.
- The healthy path takes no lock, but its cost was not measured apart.
