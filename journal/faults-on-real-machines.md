# Version 0.4 on real machines

## The questions

On one host, a killed node's sockets are reset at once, no packet is ever lost, and a thousand nodes do not fit. So these need machines. Each run must give only right answers, and no partial result.

1. **Five machines at the reference load.** Thirty power cuts, pauses and partitions, each just before a window's end, ten of them in a threefold surge. It passes if the worst result comes within 1.2 s, and under 0.1% of any window is redated.
2. **A thousand nodes on 70 machines,** of which a zone of a tenth is cut off. It passes if the worst result comes within 2 s.
3. **Forty machines and five,** each with a rate that rises until it fails by [the earlier rule](forty-machines.md#the-question). Then ten faults among the forty, which pass within 1.5 s.
4. **Beside Flink on Kafka,** on five machines, because 6,000 producers and the peer's servers need some 40 cores.

The first two run once early, to find what breaks while there is time to mend it.
