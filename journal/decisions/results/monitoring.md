# Showing an answer to Prometheus

Status: in force. All do, and the scrape chooses.

## The problem

Prometheus expects each target to speak of itself. Magpie's answer belongs to the cluster, changes every ten seconds,
and has labels that strangers choose.

## Who shows the answer

| Option | Against it |
|---|---|
| The publisher alone | The series move to another instance at each takeover, just when they are wanted. |
| Every node | 567 of a page's 702 series were the answer. On 1,000 nodes that is over half a million copies. |
| **Every node, and the scrape chooses** | Two jobs to configure. |

So `/metrics` has everything, and the shipped configuration takes the answer from three nodes. A plain `max by (merchant)`
could pair one window's lower bound with another's upper, so queries pick the instance with the newest window. Explicit timestamps would have
dated each sample rightly, but Prometheus then does not mark a series stale, and a merchant would linger five minutes after leaving the list.

Gauges miss a window between two scrapes, which may be the one that is partial. So a scrape reads the results since the last one, and counts them.
Counting as they arrive would have put parsing on the way from a seal to a result.

## What it costs

The official client library brings 460 KB. Only the histogram of receipts is kept in it; all else is read when a scrape comes. Its figures for
threads are left out, since they stop the JVM to look for deadlocks. On a busy 32-core machine, in single runs:

- Timing and counting a batch took 210 ns on one thread, futures included. At 60,000 batches a second that is 0.013 cores.
- A scrape took 5 ms at the median and gave 52 KB. The first took 105 ms.

## One survey for all dashboards

`/v1/status` asks every node. A cache would have been simplest, but a command that changes something and then asks could see the time before.
Sharing only among callers that overlap does nothing for callers that are spread out. So a survey begins at most every 200 ms, and serves those who asked before it began.
With 300 callers asking once a second, 1,485 calls cost another node 27 requests more than when idle. They took 118 ms at the median; a lone caller does not wait.

## The API's description

It is written by hand, since the routes are plain code and a generator would need annotations on all of them. Two tests keep it true. One compares its
operations and scopes with the router's. The other calls each operation on a real cluster, and validates the answers with unknown fields forbidden.
