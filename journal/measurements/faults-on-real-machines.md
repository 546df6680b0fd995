# Version 0.4 on real machines

Status: a measurement. What faults cost on real machines.

## The questions

On one host, a killed node's sockets are reset at once, no packet is ever lost, and a thousand nodes do not fit. So these need machines. Each run must give only right answers, and no partial result.

1. **Five machines at the reference load.** Thirty power cuts, pauses and partitions, each just before a window's end, ten of them in a threefold surge. It passes if the worst result comes within 1.2 s, and under 0.1% of any window is redated.
2. **A thousand nodes on 70 machines,** of which a zone of a tenth is cut off. It passes if the worst result comes within 2 s.
3. **Forty machines and five,** each with a rate that rises until it fails by [the earlier rule](forty-machines.md#the-question). Then ten faults among the forty, which pass within 1.5 s.
4. **Beside Flink on Kafka,** on five machines, because 6,000 producers and the peer's servers need some 40 cores.

The first two run once early, to find what breaks while there is time to mend it.

## What we saw

Every run passed all seven checks of the torture's judge, and no result was partial. Time ran out, so the early runs were not repeated on the last commit.

### A thousand nodes (just after f0a8f65a): missed

[The data](../../docs/benchmarks/scaling/release-thousand.json). The zone that we cut off held the voters' leader. A few groups were taken over at once, and the rest only after 6.7 s, probably when their heirs had reached the new leader.
Their fences then took 0.6 to 3.2 s. The result came after 15.3 s, and 0.25% of one later window's events were redated. Version 0.2 took 5.7 s in a similar run.

- Before any load, the 370 shard nodes took 76 cores. We did not profile them.
- A few nodes had 500 to 900 connections to their peers. One small ingest node ran out of its 48 MB of direct memory and stopped. We blamed the roll call, wrongly: it does not use `ScatterGather`'s relays. The cause is not traced.

### Thirty faults among five (a317a254): 28 passed

Three clusters ran side by side and took ten faults each, one every 30 s: [one without surges](../../docs/benchmarks/scaling/release-faults-0.json), and [two](../../docs/benchmarks/scaling/release-faults-1.json) [with](../../docs/benchmarks/scaling/release-faults-2.json).
Only in the first did a power cut drop unsynced writes. Faults were ordered 0.5 s before a window's end, but a power cut took 0.6 to 2.4 s to finish, so some probably fell after the result.
The two misses were in a surge: 2.13 s at a cluster's first fault, and 1.30 s. Both were pauses. At most 0.07% of a window was redated.

### A rising rate (8216b33a): missed

[Five machines](../../docs/benchmarks/scaling/release-five.json) held 1.9 M/s each, and failed at 2.8. [Forty](../../docs/benchmarks/scaling/release-forty.json) did not hold even 0.94 M/s each, so their share is under a half. We therefore ran no faults among them.

- At the first step, two machines used 3.0 of the 3.3 cores that a VM can have, and most used about 2. One of the two lost three logs within 3 s of the load's start, and senders got 429 throughout.
- The load began at 37.5 M/s on cold nodes, where [the earlier run](forty-machines.md) began at 22. The first step's last result also ran into the second step.
- At the top it saved 85 M/s, against 127 M/s then, with as many cores in use. The VMs were others, but the code had changed too: packed names, a lower cap on credit, and announcements of waiting batches. **We cannot rule out that these made it slower.** Run both commits on the same machines to find out.
- In the overload, a third of all events were redated. None was lost.

### Beside Flink: no result

A slip in our edit of the harness stopped Kafka from starting, and there was no time for another run. It is mended, but was not run again.
The harness also cannot drive the clients of 0.1.0 and 0.3.0 any more, since today's load generator calls methods that their jars lack.
