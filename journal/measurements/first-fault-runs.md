# The first runs with faults on real machines

Status: a measurement. It lost nothing in 105 faults, but a third of the takeovers were late.

These runs were made before version 0.2, with three copies, three voters and an earlier failover. Their times say nothing of later versions.

Three runs at the reference load, 3 M events/s from 6,000 connections, went through 105 faults. **No
acknowledged event was lost or doubled, no bound was broken, no result changed or came out of order,
and publishing resumed by itself each time.** Freshness through a failure has [improved since](version-0-2-on-real-machines.md#when-a-machine-fails).

Five 4-core VMs held every role, three of them as voters, with a 1 GB heap and default settings but for
`retention = "150s"`. Three VMs sent the load and a fourth replayed every window. A power cut dropped
all writes that were not synced. The VMs differed in speed, their network ran through tunnels that took
almost a core on each, and their clocks agreed within about 0.2 s.

```sh
./magpie torture record --url $NODE --rate 3M --sources 6000 --seed $S --part $I/3 --no-replay --until stop
./magpie torture record --url $NODE --rate 3M --sources 6000 --seed $S --part 0/3 --until stop
./magpie torture check records/ --faults faults.txt
```

| | Run 1 | Run 2 | Run 3, `partial_after = "never"` |
|---|---|---|---|
| Commit, seed | `276616d`, 380417 | `6b25610`, 771903 | `6b25610`, 240677 |
| Faults | 76 | 27 | 2 |
| Acknowledged events checked | 3,310,583,068 | 2,942,106,919 | 395,889,958 |
| Windows, and partial ones | 112, 0 | 100, 6 | 16, 0 |
| Redated | 0.02% | 2.1% | 7.7% |
| Dropped by clients | 0 | 0 | 0 |
| [The seven checks](../../docs/design/torture.md#what-is-checked) | pass | pass | pass |

**Run 1** hit one machine at a time with power cuts, pauses, partitions (one-way too), slow disks, lossy
links and clock jumps of three hours. Thirty came at a window's close, and then 46 at random, about
ten seconds apart.

![Run 1](first-fault-runs/run-1.png)

**Run 2** cut the power of all machines twice, once with an old disk put back on a voter. It destroyed and
replaced two machines, one a voter. Twice it cut off two machines together for 22 s, which made shards
unreachable: three results were partial, each 8.0 s after its window's end or just before, and true of the
shards that they included. Fifteen single faults at a close followed.

![Run 2](first-fault-runs/run-2.png)

**Run 3** cut off the same two pairs. No result was partial; they came up to 31 s late.

## Freshness

The aim is a complete result within 3 s when one machine fails at a window's close. None was partial,
but a third were later than that.

| Faults at the close | Within 3 s | Median | Worst |
|---|---|---|---|
| Run 1, 30 faults | 19 | 2.6 s | 6.3 s |
| Run 2, 15 faults, no slow disks | 11 | 2.4 s | 5.9 s |

- A slow disk cost nothing: 0.6 to 0.7 s, as when healthy.
- The four worst of run 1 were [a bug](../bugs/before-0.3.md#a-takeover-waited-four-seconds-after-an-earlier-power-cut),
  mended before run 2.
- Most of the rest is the [replay of the open window](../decisions/failover/takeover.md#how-long-a-takeover-takes) on a
  busy machine.
- The worst of run 2 is not explained. The machine that was cut off was the publisher and the metadata
  leader. Its logs were taken within 1.5 s, yet the result came only after the partition had healed.
- After a power cut of all machines, some groups had not delivered by the deadline. The other three
  partial results of run 2 come from that.
