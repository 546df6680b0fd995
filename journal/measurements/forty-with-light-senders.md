# Where the time goes on forty machines, when the senders have room

Status: an early measurement of 0.6.0, from an outside study before the work on speed for 0.7.

**The tail is the servers' own.** Half of them have their parts after 0.4 s. The result waits seconds for one or two that are over their capacity, while a mean server has two of its four cores idle.

## The question and the run

In the release's run the senders took 125 cores, and starved senders held up nine windows. So it could not say how much of the tail was the servers'.

This is one run of 2f110f7e, with seed 7001: 40 servers of four cores, 256 groups, 100,000 sources and 10 million merchants. The 43 senders had eight cores each and ran `magpie load`, which keeps no record ([the patch](forty-with-light-senders/light-senders.patch)). A mean one had five cores idle.
One of 46 servers and three of 46 senders were unfit, and left out. The rate was 75 M/s for 30 s, and then 150 M/s. [phases.txt](forty-with-light-senders/phases.txt) has every window.

**Answers were not replayed.** All 30.4 billion events got receipts, and every result was complete. Results were read up to the last window but one, and those had all but 0.045% of that total. Ten of the 86 processes had run into the last window.

## The table

Times are seconds after the window's end, for half of the machines, 90% and the last. **The limit is 0.08 s,** as [the earlier table](where-the-time-goes.md) counts it: one last batch from each source, five round trips, two syncs and two levels of merging.

| At 150 M/s | Just after the rate doubled | A good window | A host takes 1.3 cores | A server pauses | A server loses power | A server runs 35% of the time |
|---|---|---|---|---|---|---|
| The window ends at | 40 s | 160 s | 190 s | 130 s | 150 s | 180 s |
| Closed | 0.85, 2.75, 13.1 | 0.20, 0.28, 0.50 | 0.21, 0.34, 3.48 | 0.22, 0.32, 1.12 | 0.22, 0.39, 4.30 | 0.45, 1.45, 3.78 |
| Sealed | 0.97, 3.28, 13.3 | 0.39, 0.48, 0.62 | 0.41, 0.54, 3.57 | 0.38, 0.55, 1.14 | 0.38, 1.97, 4.66 | 0.47, 1.47, 3.79 |
| Summarised | 0.97, 3.29, 13.3 | 0.39, 0.48, 0.62 | 0.41, 0.55, 3.57 | 0.38, 0.55, 1.14 | 0.39, 1.98, 4.68 | 0.48, 1.47, 3.80 |
| Gathered; merged | 13.3; 13.4 | 0.69; 0.75 | 3.61; 3.65 | 1.15; 1.19 | 4.72; 4.78 | 3.90; 3.98 |
| **Shown** | **13.4** | **0.76** | **3.66** | **1.22** | **4.79** | **4.00** |
| The long tail, from 90% to the last part | 10.0 | 0.14 | 3.0 | 0.6 | 2.7 | 2.3 |
| Why the last was last | slower and full; it kept its 7 groups | a slower machine | slower; it shed after the result | the fault, and an heir with 9 groups | more work: an heir with 10 groups | the fault; it shed 10 s after it began |

The eighteen results at 150 M/s, in order: 13.4, 11.5, 9.7, 8.6, 7.4, 4.9; then 1.19, 1.23, 0.92, 1.22 (a pause), 0.78, 4.79 (power), 0.76, 4.16, 4.00 (slow), 3.66, 1.86 (a pause) and 0.77 s. At 75 M/s they were 1.6, 5.3 and 9.0 s.
For a median sender, a receipt took 84 ms typically, and 1.4 s for the slowest 1%. In all 0.15% of the events were redated, nearly all in the first 90 s.

| A mean server's four cores, from 100 to 210 s | Computing | System calls | Sending: tunnels and kernel | On disk | Taken by the host | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Until 90% have their parts | 0.77 to 0.90 | 0.29 to 0.33 | 1.01 to 1.13 | 0.03 to 0.04 | 0.28 to 0.32 | 1.3 to 1.6 |
| Over whole windows | 0.50 to 0.52 | 0.21 to 0.23 | 0.92 to 0.94 | 0.04 to 0.05 | 0.22 to 0.27 | 2.0 to 2.1 |

So a server works with 1.65 cores, where the limit is 0.57. A VM can use about 3.3, and the last machines mostly had under one idle. Idle machines wait for the last ones' parts.

## What the logs show

1. **A machine can be seconds behind and not know it.** One was the last in three windows in a row, by 9 to 13 s, and kept all seven logs for 40 s. Presumably its probes stayed quick, since flow control keeps a backlog in the sockets and at the senders.
2. **Most shedding comes after the harm.** In the windows at 150, 170 and 190 s, the last machine gave logs away in the very second in which the late result came out. Its signal was its late parts.
3. **Heirs get too much.** A paused machine's seven logs went to three partners. Two of those then had nine. One inherited a tenth in the next fault, and was its tail.
4. **Logs churn.** 30 of the 40 nodes shed, 55 times, and 208 logs moved in 220 s, with four faults.
5. **A fault is noticed late.** Claims came after 0.5 to 1.2 s of silence, where five quiet nodes take 0.3.
6. **Even a good window is nine times the limit.** Half of the machines need 0.2 s to close, and 0.2 s more for the seal, which is one append.
