# Version 0.3 on real machines

Status: a measurement. Version 0.3 on real machines.

This page compares commit `b7671bf` with version 0.2.0 (`d9f0381`) and with Flink on Kafka, and then says what failures cost.
The reference load is 3 million events a second from 6,000 connections. *Freshness* is the time from a window's end until a reader has its complete result.
An event is *redated* if it came too late for its own window and was counted in a later one.

In 77 runs, 894 results were held against an exact count of the events that were sent, and none of their 371,136 claims was wrong. **Several goals for cost and speed were missed.**
[The journal](half-the-cpu.md) explains the misses, and [performance.md](version-0-2-on-real-machines.md) has the older figures of version 0.2.

## Cost

Each row has three runs. Each run had its own five 4-core VMs and its own seed, and the versions took turns on those machines. A core is the CPU time of the servers' processes, added up.

| | 0.2.0 | Now | Ratio | Goal | |
|---|---|---|---|---|---|
| Server cores, each version with its own client and defaults | 5.24, 5.19, 4.46 | 3.18, 2.62, 2.63 | 0.61, 0.50, 0.59 | 0.5 | **missed** |
| The same, with a batch every 100 ms on both sides | the same runs | 4.04, 3.88, 3.61 | 0.77, 0.75, 0.81 | 0.8 | met in two runs |
| Million events a second for each core, at 6 M/s and a batch a second | 1.32, 1.34, 1.38 | 1.83, 1.90, 2.00 | 1.39, 1.42, 1.45 | 2 | **missed** |
| Cores of the client's threads | 1.75, 1.92, 1.69 | 0.41, 0.51, 0.47 | 0.23, 0.26, 0.28 | 1/3 | met |
| CPU from the seal to the result, ms a window | 859, 848, 783 | 271, 229, 231 | 0.32, 0.27, 0.30 | 1/2 | met, but [see below](#what-became-worse) |
| All cores, senders included, beside Flink on Kafka | Flink: 5.60, 5.87, 5.54 | 4.92, 4.74, 4.67 | 0.88, 0.81, 0.84 | 1 | met |
| A node's resident memory with TLS, through two kills and a pause, MiB | 1,576, 1,377, 1,577 | 772, 1,042, 807 | | 1.2 GB | met; **1,619 after a power cut of all** |
| Worst freshness with 1,000 regions, s | 2.39, 2.80, 2.31 | 0.62, 0.72, 0.74 | | 1.5 | met; 1.15 while warming up |
| Five 2-core VMs from a cold start with TLS: worst freshness after 30 s, four runs | 2.8, 6.0, 4.2, 5.4 | 12.9, 8.3, 16.6, 7.4 | | 1.5 | **missed** |

Flink ran as the cheapest variant [that we know](flink-beside-0-2.md): a hand-written job, six shared producers, no fsync, and Magpie's batch interval of 500 ms. Its producers lingered for 60 ms.

| On the same machines | Magpie | Flink on Kafka |
|---|---|---|
| Server cores | 2.6 to 3.2 | 4.0 to 4.2 |
| CPU-seconds a million events, senders included | 1.6 | 1.9 |
| Freshness, median, s | 0.2 to 0.3 | 0.6 |
| The same if a machine fails at the close; Flink's is from [earlier runs](flink-beside-0-2.md) | mostly 1, and up to 3.2 | 2.2 to 9.5 |
| Receipts, p99, ms | 85 to 115 | 78 to 106 |
| Stored bytes an event and copy | 6 | 14 |

The last fixes of 0.3.0 came after these runs, and [cost the servers about 13% more CPU](cost-of-the-fixes.md#version-030). The runs had three copies of each log.

In the cold starts **neither version caught up within a minute**, so batches still lacked receipts when the runs ended, and some results had not come. Version 0.3 published no partial result, but it redated up to 49% of a window,
and in every run it took logs from nodes that were alive. Three such machines failed likewise. On faster hosts, two earlier commits did meet this goal; [the journal](half-the-cpu.md#cold-starts) has those runs.

| Other figures | 0.2.0 | Now |
|---|---|---|
| Cores of the whole server machines, with the kernel's threads and the VMs' network tunnels | 9.95, 9.97, 9.15 | 6.43, 5.52, 5.25 |
| Cores of the senders' processes, which also make up the events | 3.15, 3.61, 3.08 | 1.74, 2.12, 2.04 |
| Receipts, p50, ms | 43, 38, 32 | 60, 55, 50 |
| Receipts, p99, ms; the goal is 100 | 80, 109, 54 | **115, 102**, 85 |
| Freshness, median, s | 0.89, 0.90, 0.76 | 0.30, 0.31, 0.21 |
| Stored bytes an event and copy | 6.9, 6.6, 6.8 | 5.8, 5.8, 5.7 |
| The widest bound of a count, and of a percentile | 0%, 0.77% | 0%, 0.77% |
| Flat traffic: server cores | 5.62, 6.06, 5.85 | 3.03, 3.37, 3.22 |
| … the widest bound of a count, over the true count | 4.9, 5.9, 5.2 | 3.9, 3.7, 3.6 |
| 30% of events have a new merchant: server cores | 4.81, 4.96, 4.78 | 2.52, 2.67, 2.65 |
| Spread 1: server cores. Version 0.2.0 was overloaded, and fell behind for good in the third run | 9.27, 9.62, 8.50 | 5.55, 5.83, 5.63 |
| 12 M/s and a batch a second: server cores. Version 0.2.0 did not keep up | 9.62, 10.30, 10.43 | 5.52, 5.66, 5.22 |
| The client of 0.2.0 against the new server: server cores. Every answer was right, after about 0.7 s | | 3.49, 3.80, 3.63 |

### What became worse

- **Receipts take about 18 ms longer at the median**, because a group now appends every 50 ms. With a batch every 100 ms their p99 was 116, 127 and 86 ms. At 6 M/s it was 184 to 216 ms, against 159 to 173.
- **Healthy windows now have some redated events**, where version 0.2.0 had none: under 0.01% on average at the reference load, and up to 0.05% of a window at 6 M/s. At 12 M/s it was 0.1 to 0.5%, and up to 4.8% during a warm-up.
- **The close is still a burst.** The table's row counts the threads that seal and fold. Some of their work has moved to just before the window's end, and all senders now send their last batch just after it.
  All threads together use 2.1, 1.2 and 1.8 s more CPU in a window's first three seconds than at their usual rate. In version 0.2.0 it was 1.7, 1.1 and 1.2 s.

## Failures

These runs had TLS and the reference load. The three sending machines' clocks were set 5 ms apart, and six senders were stopped for 300 ms across each window's end.
Each row is one run. For the healthy rows the sending machines had two cores, and otherwise four. No result was partial, and every event got its receipt.

| Freshness, s | Seen | Goal | |
|---|---|---|---|
| Healthy, 68 windows: median and worst | 0.31 and 0.52; the six windows before them, after a late start, took up to 4.6 and had up to 54% redated | 0.5 and 0.7 | met |
| The median of 10 windows when no sender stalls | 0.33 | 0.3 | **missed** |
| Eight power cuts at the close | **2.2, 1.7**, 0.9, **3.2**, 1.0, 1.0, 1.3, 0.9 | 1.5 | **missed** |
| Nine pauses at the close | 1.0, 1.1, 1.0, 0.2, 1.1, 0.3, 1.1, 0.2, 1.2 | 1.5 | met |
| Two power cuts and two pauses, each in a surge to three times the rate | **15.2, 12.1; 16.0, 11.4** | 1.5 | **missed** |
| Eight power cuts on 8-core VMs | **1.4, 1.1**, 0.8, **1.8**, 0.8, 0.7, 0.2, 0.7 | 1 | **missed** |
| Nine pauses on 8-core VMs | 0.8, 0.8, 0.9, 0.3, 0.2, 0.9, 0.7, 0.2, 0.8 | 1 | met |
| A rolling restart | 0.50 | 1.5 | met |
| One node runs for a fifth of the time, three tries | **1.8**, 1.1, **5.0** | 1.5 | **missed** |
| Two disks at 20 operations a second, one of them a voter's | 0.37, 0.27, 0.33 | 5 | met |
| The same, on two of the three voters | **7.1, 7.3** | 5 | **missed** |
| All machines 83% busy, and then one paused | **3.6**, 2.5, 2.2 | 3 | **missed** |
| All lose power for 5 s: seconds until results come within 1 s again | **80, 80** | 45 | **missed** |

- The faults that cost under 0.4 s say little. They probably hit the voters' leader, which holds no logs, or came just after the result.
- The nodes were hit in turn, not by their role. The nine kills and pauses in the runs for memory are not in the table. They took 1.4 to 2.1 s, and 2.4 to 5.0 s with version 0.2.0.
- **Partitions were not measured at the close.** Seventeen were made, but they took hold only after the window's result was out. The windows around them took at most 0.6 s.
  At the commit `047ec78`, one that cut off the voters' leader while it still held a log took 2.0 s.
- **Logs were taken from live nodes**, which should never happen: two in the power cut that took 3.2 s, one in a surge, 16 after the two power cuts of all, and some in cold starts. Nearly all of those nodes had been silent for just over 400 ms on a busy machine.
- The goal for redating is 0.1% of a window, and 1% after a power cut of all. Single faults stayed under 0.03%. It was missed in the surges (5%), with the slow node (3%), with two slow voters (13%) and after the power cuts of all (5%).
- Two earlier commits had single faults too. At `091afd7`, before windows closed on watermarks, twelve took up to 1.6 s. At `047ec78`, with sending machines that were short of CPU, eight took up to 2.9 s.
- A node's resident memory stayed within 1,131 MiB in all these runs, except for the power cuts of all.

## How far to trust this

- **The VMs shared their hosts, and the hosts were slow during these runs.** Making up the same events took 1.3 to 1.6 cores, and 0.8 on the best hosts of the day. Ratios on the same machines say more than cores do,
  and whatever is short of CPU depends much on the host. On the faster hosts, an earlier commit recovered from a power cut of all in 30 s, and gave healthy results in 0.13 s without TLS.
- **The first run on each set of machines began about 25 s late**, so its nodes started into the load and had less time to warm up. That works against version 0.3 in the first and third runs of the first row, and against 0.2.0 in the second.
  It also touches the first and third cold starts, the runs for memory, and the first minute of most runs with failures.
- Runs for cost warm up for 40 to 60 s and measure 20 or 30 s. The JIT compilers then still took about a tenth of the CPU in both versions.
- The network ran through tunnels on the VMs' own cores. Counting whole machines, the senders' too, Magpie took 1.06 to 1.19 times the CPU of Flink on Kafka, since it has 6,000 connections against six producers.
- The check makes the events again from the seed. Where some were redated, it calls a bound wrong only if it is wrong whichever events those were. [The audit](../../audit/report.md) compares event by event.

## To repeat it

You need five servers, three machines that send and one that reads, with clocks that agree. Build a checkout of 0.2.0 in `$OLD`, run `scripts/peer build` here, and copy both to the same paths on every machine.
[The harness's page](../../peer/README.md#on-several-machines) says how each machine follows a plan, and what the variants mean.

```sh
plan="scripts/peer plan --servers $SERVERS --loaders $LOADERS --magpie new=$PWD --magpie old=$OLD --secrets $PWD/target/secrets --delay 120"

$plan --warmup 60 --duration 30 new old new,load:batch-ms=100 new,client=old \
  batches-shared-nofsync,load:batch-ms=500,producer:linger.ms=60 \
  {new,old},{rate=6e6,rate=12e6},load:batch-ms=1000 \
  {new,old},{traffic:regions=1000,traffic:new-key-share=0.3,cluster:spread=1} \
  {new,old},traffic:zipf=0,traffic:hot-share=0 \
  {new,old},tls=yes,faults=kill@0+pause@1+kill@3 > plan.json

# On 2-core servers:
$plan {new,old},tls=yes,warmup=0,duration=60,traffic:ramp-ms=0 > plan.json

# The plan gives the time of each power cut, which you must inflict yourself.
$plan --rounds 1 --warmup 50 --faults power,pause,restart,slow new,tls=yes,stalling=6{,\,traffic:surge=3,\,busy=85} > plan.json

scripts/peer details peer/results/0.3-cost.jsonl    # every run behind this page
scripts/peer tables peer/results/0.3-faults.jsonl
```
