# The baseline: v0.1.0

Status: a measurement. Version 0.1 took 4.8 server cores for the reference load. Later runs are held against it.

Commit `09e28cc4b2e415c308b4c617d035a6288ef5f3d6`, tagged `v0.1.0`. Later versions are measured
against it. Nothing in it was tuned for speed.

## The run

Five 4-core VMs with every role (three voters), OpenJDK 17, `-Xms1g -Xmx1g -XX:+UseG1GC
-XX:MaxGCPauseMillis=50`, and default settings but for `retention = "60s"`. Three more 4-core VMs
sent the reference load for 350 s, from a cold start, and an 8-core VM checked each window against
an exact replay as it was published. One run.

```sh
./magpie node --config node.toml                                                  # on each node
./magpie load --url $NODES --rate 3M --sources 6000 --seed 52817 --part $I/3 --duration 350s
./magpie verify --url $NODES --follow
```

| | |
|---|---|
| Events sent, saved and found in the replay | 1,050,000,007 of each |
| Windows | 37, all complete, none with a false claim |
| Freshness of the 34 windows at full load | least 599 ms, median 649, worst 917; 500 of that is the grace |
| The window in which the load began | 1,320 ms |
| Receipts, for each load machine | p50 12 ms; p99 68, 72 and 76; worst 1.0 s |
| Redated | 3,890 events, all in the last window of the load |
| Bounds | top 100 exact and certain; percentiles within 0.78% |
| CPU of the five node processes | 4.8 cores, or 1.6 s a million events, with the replay's reads |
| CPU of the five machines | 2.0 to 2.6 cores each |
| Peak resident memory of a node | 1.2 to 1.6 GB |

The machines' network ran through tunnels in user space, which took 0.7 to 0.9 of a core on each.
That is the gap between the two CPU rows. Their processors also differ in speed.

## What did not work first

**Five 2-core VMs, from a cold start.** With the tunnels, the machines were saturated while the
JIT was still compiling. Pings shared threads with 1,200 client connections, so owners looked dead;
each takeover added a replay and a wave of reconnecting clients, and the storm fed itself. Every
window was partial. [takeover.md](../decisions/failover/takeover.md) has the cure. After it there were no takeovers, but a
cold cluster still could not catch up with 3 M events/s within 90 s. Once warm, the same machines
carried the load for the three windows that were tried: 3.9 cores of process CPU, complete results
after 1.5 to 2.7 s, and four of five machines at least 84% busy. That leaves no room for a failure,
so the baseline uses four cores.

**One 8-core VM for all the load.** Receipts took 3 s at p99 and 2% of events were redated. The
first guess was the servers. They were a third idle; the sender's kernel had retransmitted 1.5 million
segments, because one tunnel could not carry 6,000 connections' packets. Three senders mended it.
The same happens when a sender also fetches the replay, hence `torture record --no-replay`.
