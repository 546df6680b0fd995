# Sharing a node fairly under overload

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

These are single runs on a shared machine, and the nodes were cold when the flood began. The longest wait of the last run was in its first second.
I also considered a limit that adapts to the shortest recent wait. It needs three more timings, and lets a flood fill the whole share whenever it starts anew. It was not built.

## What is left

- Without tokens, a flood of small batches under thousands of source names cannot be told from ordinary senders.
- A rate limit is counted by each node for itself.
- The healthy path takes no lock, but its cost was not measured apart.
