# Performance

Status: a measurement. Version 0.2 on real machines, healthy and under faults.

Five 4-core VMs take the reference load: 3 million events a second from 6,000 connections. Every node has
every role and the default settings, but for a short retention. *Freshness* is the time from a window's
end until a reader has its complete result. Half a second of it is the grace for late events.
These runs were made with version 0.2, before the store was [replaced](../decisions/storage/ledger-files.md), and [benchmarks.md](version-0-3-on-real-machines.md) has those of version 0.3.

| Freshness | Goal | Seen | |
|---|---|---|---|
| Healthy, p99 of 300 windows | 1 s | 0.76 s; median 0.63 | met |
| The worst of 32 faults at the close | 3 s, none partial | 3.9 s and 3.1; the other 30 within 2.4; none partial | **missed** |
| A rolling restart | 1.5 s | 1.56 s; the other 39 windows within 1.49 | **missed** |
| A surge to three times the rate, 60% for a new merchant | 2 s | 0.79 s | met |
| One node's shards ten times slower | 2 s | 2.2 and 2.7 s; up to 5.3 s in an earlier run | **missed** |
| Receipts when healthy, p99 | 100 ms | 65 ms | met |
| Events outside their own window | 0.1% | 0.03 to 0.08% of a run, nearly all from cold starts and slowed nodes | met |
| Takeovers with all CPUs 80% busy | none | none in [three runs](#measured-again) of 70 s, 86 to 89% busy on average; a few if they stay full | met, on one machine |

Those runs are older than the release. [Its audit](../../audit/report.md), with TLS, still saw up to 3.5 s through one machine's fault, 1.6 and 1.9 s through a rolling
restart, and 1.5 and 1.6 s with a machine starved of CPU.

| Cost | Goal | Seen | |
|---|---|---|---|
| All CPU, over that of Flink on Kafka | 1/2 | 0.27 to 0.31 | met |
| … with a record a batch and a hand-written job | 1 | 0.32 to 0.36; about 1 if it has only six producers | met |
| Events a second for each server core | 1.5 M | 2.3 M, at 12 M/s | met |
| Server cores | 4 | 3.4 over 30 minutes; 4.0 to 4.8 in short runs on busier hosts | met, not always |
| Stored bytes an event and copy | 16 | 6.9 | met |
| A node's resident memory | 1.5 GB, flat | 1,018 MiB; it levels at 1,480 while serving replays; 1,577 under faults, and 1.9 GB with TLS too | met when healthy |

The VMs shared their hosts, and one could be five times slower than its neighbour at the same task. Their
network ran through tunnels that used their own cores. CPU is the processes' own unless it says otherwise.

## Beside the baseline and the peer

Three runs of each in turn, on the same VMs. [The comparison](flink-beside-0-2.md) has every run, the method, and where the peer is better.

| | Magpie, `fda9106` | v0.1.0, `09e28cc` | Flink on Kafka, DataSketches | … hand-written |
|---|--:|--:|--:|--:|
| All CPU, seconds a million events, at the median | 2.33 | 3.20 | 8.16 | 6.83 |
| Server cores | 4.3 | 6.8 | 10.3 | 8.9 |
| Receipts, p50 / p99, ms | 31 / 54 | 22 / 171 | 109 / 369 | 44 / 214 |
| Freshness, healthy, s | 0.80 | 1.08 | 1.27 | 0.62 |
| Stored bytes an event and copy | 6.9 | 28.8 | 26.1 | 21.0 |

The peer ran without fsync here, because with it and 6,000 producers Kafka did not keep up. Through a
power cut its results took 2.2 to 3.5 s, and through a pause or a partition 3.7 to 11.2 s.

![CPU and freshness beside the peer](flink-beside-0-2.svg)

## Healthy

One run of 51 minutes from a cold start (`8d0faa8`, seed 6201). All 9.1 billion events were replayed as it went, and
[all seven checks](../../docs/design/torture.md#what-is-checked) pass. While the code was still cold, 5.1 million events of two
windows were moved to the next; after that, only those of senders with wrong clocks were. No owner was given up. Three logs were handed over in the first
eight minutes, from machines that were slower than the rest.

![Freshness of 300 windows](version-0-2-on-real-machines/healthy.svg)

The nodes used 4.9 cores with the replay's reads, and the whole machines 10.1. Replays also let the heap grow to its limit:

![Resident memory](version-0-2-on-real-machines/memory.svg)

Without a replay going on, [a run of 30 minutes](cost-results.md) (`89dd45a`) took 3.4 cores and at most 1,018 MiB.
That page also has the run at 12 M/s (`aea9587`), and both commands.
About 2.7 of those cores pay for 60,000 batches a second, whatever is in them.

## When a machine fails

Faults came 20 to 30 s apart, and lasted 3.5 to 6 s. At spread 16 every node owns a share of the hot merchant.
Twenty-four ran at `fda9106` (seed 6203) and eight pauses at `930b70f` (seed 6204). Both runs pass all seven
checks, on 6.9 billion events. Three more partitions were slow to take hold and delayed nothing, and are left out.

![Freshness through 32 faults](version-0-2-on-real-machines/faults.svg)

| Seconds | Faults | Best | Median | Worst |
|---|--:|--:|--:|--:|
| Power cut | 8 | 1.1 | 1.6 | 2.4 |
| Pause | 13 | 1.3 | 2.0 | 3.9 |
| Cut off | 7 | 1.3 | 1.9 | 2.4 |
| Slow disk | 4 | 0.6 | 0.7 | 0.8 |
| Of these, the publisher's machine | 9 | 1.3 | 2.3 | 3.9 |
| … the voters' leader | 12 | 1.7 | 2.2 | 3.1 |

[Before this work](first-fault-runs.md) the median was 2.5 s and the worst 6.3 s. The two that miss:

- **3.9 s.** One standby had been started again after a power cut 25 s before. Its code was still cold, and it took
  2.3 s to replay a group. The other groups were in within 0.6 s of being asked for.
- **3.1 s.** The election among the voters took 1.1 s, and the new leader's machine then needed 1.3 s more to deliver its group.

Detection takes 0.65 s and an election about a second, so 1.5 s is out of reach while a takeover needs the voters.

### Standbys

A standby begins to replay when its owner has been silent for 0.3 s. In nine faults each, the median was 2.1 s.
It was 2.5 s if it waited for the log, and 2.2 s if it followed the log all the time, which cost a tenth more CPU.
[The journal](../decisions/failover/standbys.md) has the runs. The other choices are in [trade-offs.md](trade-off-runs.md).

## Restarts, surges and slow shards

Each node was stopped cleanly and started again, twice (`930b70f`, seed 6204). The slowest windows were the first that a restarted
node folded. An earlier run, 20 s apart, gave 2.9 s when a node took logs before it had warmed up; it now waits.

![Freshness through a rolling restart](version-0-2-on-real-machines/rolling.svg)

Four surges of 17 s gave 0.63 to 0.79 s (`fda9106`, seed 6202, all checks pass).

To slow shards down, one node was let run for 5 ms in every 50, for 32 s. The first window then took 2.7 and 2.2 s
(`930b70f`). Three earlier episodes, on busier hosts, had windows of 5.3, 2.6 and 2.3 s (`fda9106`). The seal waits behind the
node's backlog, and a standby [steps in](../decisions/results/late-parts.md) only once the part is overdue. Worse, the node looked fit when it had lost its logs,
and took some back. That moved 0.25 to 1 million events to the next window in each episode. It must now [show its speed](#short-of-processors) first.

## Short of processors

The VM figures on this page are older than [the rules for overload](../decisions/ingest/overload.md). Those were measured on one machine, with
five nodes pinned to one core each (`scripts/overload`): three runs of `644caa0` and of `78a2c3e` in turn, with every answer checked.

| | Before | After |
|---|---|---|
| A cold start at 2 M/s: slowest result, s | 13.0, 2.4, 1.5 | 2.5, 1.9, 2.3 |
| A crash of all at 1.2 M/s: partial results | 6, 4, 3 | 2, 2, 2 |
| … seconds until a complete one | over 60, 50, 39 | 29, 30, 28 |
| … takeovers | 36, 24, 18 | 1, 0, 0 |
| A node ten times slower: logs that it took back | 1, 3, 6 | 0, 0, 0 |

Results after a kill or a pause took 1.9 to 2.0 s at the median, before and after.

## Measured again

Did the rules for overload and the rearranged code cost anything? `644caa0` and `b99bb60` ran in turn, three times, on one machine with
32 virtual cores: five local nodes at the reference load, with new seeds. Every window was checked, and none was wrong.

| | `644caa0` | `b99bb60` |
|---|---|---|
| **Healthy,** 40 s: server cores | 4.13, 3.85, 4.26 | 3.98, 3.79, 4.86 |
| Client cores | 3.15, 2.74, 3.25 | 2.95, 2.70, 3.66 |
| Freshness, median, ms | 614, 611, 615 | 620, 618, 636 |
| … the worst of four windows | 624, 621, 621 | 641, 650, 674 |
| Receipts, p99, ms | 46, 41, 44 | 42, 41, 46 |
| Stored bytes an event and copy | 6.9, 6.9, 6.8 | 6.8, 6.8, 6.9 |
| The largest node's peak memory, MiB | 934, 800, 917 | 903, 967, 892 |
| **Then on few cores,** 70 s: busy on average | 90, 86, 85% | 88, 89, 86% |
| Takeovers | 1, 0, 1 | 0, 0, 0 |
| Planned moves | 0, 0, 0 | 0, 0, 0 |
| Slowest result, s | 8.9 (partial), 1.7, 1.6 | 2.0, 1.6, 1.7 |
| Receipts, p99, s | 7.8, 0.6, 1.0 | 0.9, 0.7, 0.4 |

The costs are the same within the spread of the runs; in the last one, the host was short of processors. Results are a little later: by 6 ms at
the median, and by about 30 ms in a run's worst window. The cause is not known.

The busy nodes shared three to seven cores, whose number was adjusted every 5 s. Ten or eleven of each run's 14 steps with `b99bb60` were 80% busy or more, and the
idlest was 65%. When a load kept the cores full, logs did change hands, because their owners could not keep up.
[The journal](measured-again.md) has that trial, the seeds, and the script for both halves. The first half is close to:

```sh
export MAGPIE_JAVA_OPTS=-Xmx16g MAGPIE_NODE_JAVA_OPTS=-XX:ActiveProcessorCount=4
./magpie bench --nodes 5 --retention 150s --warmup 30s --duration 40s
```

## Where it stops

- **Five 2-core VMs** did not take the load from a cold start: takeovers fed the overload. They were not tried again, but
  five local nodes with one core each, which failed in the same way, now take it.
- **After a power cut of all nodes under load,** three or four results are partial. In [the audit's](../../audit/report.md) four such cuts, with TLS
  (`b99bb60`, `6bcc534`), the slowest result took 15 to 24 s and the slowest receipt 34 to 56 s. Some 38 to 60 million events were redated, and none
  was dropped. Cold code, replays and the senders' backlog all come at once. At `930b70f` needless takeovers added to them: eight results
  were partial, and clients dropped 3.3 million events that had no receipt.
- Larger clusters are in [scaling.md](../../docs/benchmarks/scaling.md).

## To repeat

On one machine, `./magpie bench --nodes 5`, with `--mode pause` or `--mode kill`, and `scripts/peer` for the peer. On several:

```sh
bin/magpie node --config node.toml        # five machines, with retention = "150s"
./magpie torture record --url $NODE --seed $S --part 0/3 --duration 1h --until stop              # replays
./magpie torture record --url $NODE --seed $S --part $I/3 --duration 1h --until stop --no-replay # three send
./magpie torture check records/
scripts/plots                             # draws this page from docs/benchmarks/performance/*.csv
```

Add `--surge-every 70s` for the surges. A pause is `kill -STOP`, a restart `kill -TERM`, and a slow disk 20 operations a
second. A power cut needs a hypervisor that drops unsynced writes.
