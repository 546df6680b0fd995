# When does a window close?

Status: partly overturned. When its senders are done, but for 0.1% of its events; and late if Magpie held them up. Later: [One rule](closing-rule.md) replaced its holds. Later: The 0.1% [is gone](../../bugs/0.5/windows/large-sender-not-awaited.md).

A window closes when its senders are done with it, and late if Magpie held their events up.
[The architecture](../../../docs/design/architecture.md#when-a-window-closes) has the rules, and [the API](../../../docs/guide/sending.md#watermarks) what a sender sees.

## The problem

In 0.2 every window closed half a second after its end. That was too long for a healthy cluster, where the wait was four fifths of the
0.63 s until a result. It was too short after an outage: the new owner gave the half second again, and then sealed while the senders
still held their backlog. After a power cut of all machines, up to 60% of a "complete" window's events belonged to earlier ones, and results
were partial although every owner was back.

## Waiting for everyone, or for nearly everyone

One sender in 1,000 that stalls for 300 ms delays every result, if a window waits for all. The other way is to seal once the senders
that are still late owe under 0.1% of the group's events. A sender is taken to owe its usual rate for the time after its last watermark.
Both were built. The commit "Wait for every source before an early seal" has the first, and the next commit reverts it.

The first table is from `magpie bench --nodes 3 --clock-error 10ms`, with the nodes, the senders and the checker on three shared cores of a busy machine.
Each cell is one run of 7 to 10 windows, and gives the median and the worst freshness, and the worst window's redated share.

| Load | Wait for all | Seal at 50 ms if under 0.1% is owed |
|---|---|---|
| 2,000 senders, 200,000 events/s, 5 s windows, none stalls | 183 and 225 ms, 0 | 173 and 315 ms, 0.013% |
| The same, with `--stall-one-in 1000` | 438 and 462 ms, 0 | 332 and 368 ms, 0.018% |
| 6,000 senders, 300,000 events/s, 10 s windows, with stalls | 495 and 529 ms, 0.0001% | 416 and 796 ms, 0.051% |

In the second row one of the two stalling senders was large enough to be awaited. In the third, three cores took 300 ms just to get through
6,000 watermarks. On five 4-core VMs with TLS, at the reference load and with stalling senders, the second way gave 0.15 to 0.30 s and
0.01 to 0.07% redated, and 0.13 s when none stalled. Waiting for all was not run there.

The 0.07% was too near the limit, and the stalling senders explain only about a twentieth of it. A group that is a little behind reaches the threshold
while punctual senders are still in its queue, and so uses up the whole allowance. So the wait now grows with what is owed, from 50 ms to 200 ms at 0.1%.
The simulation shows the difference better than a noisy machine does. It ran one group with 375 senders, of which one stalls, for four windows:

| | Freshness | Redated |
|---|---|---|
| Wait for all | 353 to 359 ms | 0 |
| Seal at 50 ms | 54 to 78 ms | 0.003 to 0.085% |
| **Wait in proportion** | 65 to 69 ms | 0.003 to 0.004% |

With the other senders spread over a further 100 ms, the last two rows both gave about 160 ms and at most 0.015%. One pair of runs on the three shared cores
went the other way: the worst window had 0.043% with the proportional wait and 0.003% without, and the medians were 358 and 479 ms.
On slower VMs the proportional wait gave 0.31 s at the median of 68 windows, and at most 0.06% redated ([benchmarks](../../measurements/version-0-3-on-real-machines.md#failures)).

The price is that a stalled server's last few hundred milliseconds count in the next window. A session with a missing batch is always awaited,
since that batch may be of any size. A grace is still given in full to senders without watermarks.

## The group that knows no sender

Such a group is "done" at once, which is wrong after a start, and for a cluster whose senders send rarely and without watermarks. But if it always waited for
the grace, a fleet of under about 60 senders would seldom close early, because one of the 16 groups would have none of them. So the group looks at the latest result. If
that shows a source that was done in time, it seals at the window's end, and otherwise at the grace. This needs no message of its own.

Sessions stop being live only at seals that are on time. Otherwise the burst of seals after an outage would forget them all.

## The client's watermark

The clock alone is not good enough. An application may date events by the start of a request, or be held up for a moment, and 10 ms of
a window is already 0.1%. So the client measures at each cut by how much its last estimate was wrong, and holds the watermark back by that much, with a half-life of 2.5 s.
If a busy application has suddenly been silent for ten events' time, the watermark stays at its last event. Both are limited to 400 ms.

## Closing late

The hard part is to tell a backlog from a sender that is simply late. These were tried, in this order, and each failure was found by the simulation.

1. **Wait while any late event arrives, and for a pause after the last.** Senders with slow clocks then held every window for as long as the bound allowed.
   Now only a session that was punctual before the outage counts, and it must have shown that with events.
2. **One deadline for all overdue windows.** Retries that were always a second late kept the oldest window open for 13 s. Now a window waits only for its own events and older ones.
3. **The same long pause after each arrival.** The results then trailed by 5 s. Clients pause only until their first success, so the long pause (half the outage, 3 s at most)
   counts from when the group serves again. After that, 500 ms without an arrival ends the wait.
4. **A later outage replaced the bounds of an earlier one,** so a cold node's short pause could have ended a long catch-up. (This one was found by reading.) Now each outage adds four times its length.
5. **Only the owner's own refusals counted as backpressure.** A batch that another node kept refusing was redated. Now that node tells the owner, ten times a second at most.
6. **Only the group that moved waited.** A healthy group sealed at the grace without a batch that the dead node had been carrying to it. Now any takeover gives late watermarks the grace from that moment.
7. **One pause was allowed for clients' retries.** After a crash of all, a try went to a node that was still down, and the next came too late. Senders whose watermarks are behind now get two (4.5 s).

A new owner takes the outage's length from the time in the log's last entry. In a quiet group that is too long, so the full length is used only while a watermark shows that a sender is behind.

| Run | Partial | Worst window redated | Freshness |
|---|---|---|---|
| Five 4-core VMs, reference load, all lose power for 5 s | none | 0.07% | 25.5, 15.5, 5.5 and then 0.3 s |
| Three nodes on three cores, 300,000 events/s, all killed for 5 s | none | 0.009% | under 1 s again 27.5 s after the kill |
| Three nodes on three cores, 200,000 events/s, six pauses around the close | none | 0.023% | 1.44 s at worst, with the failure detector of 0.2 |

Each is one run, from before the proportional wait.

## What remains

- Four of 101,000 new seeds (`scripts/simulate 59059000 101000` at `c206d89`) miss the simulation's limit on lateness after the faults have ended: 59070584, 59094576, 59114473 and 59120669.
  No result is wrong. In the first, a window waits 4.2 s for a sender that is behind. The other three look like waits of the late close too, but have not been traced.
- Senders that have no history get no late close. A cluster that is overloaded from its very first window therefore still redates: 1.4% of one window on five cold 2-core VMs, and 23% on three.
- OpenTelemetry exports have no session. After an outage they get the pause for retries, but their arrivals do not extend it.
- A sender that was punctual and then pretends to catch up can hold a window for four times a real outage. Four such sources can also cause backpressure on purpose, and so delay each result by 3 s beyond the grace.
- At 12 million events a second in batches of 1 s, on five half-busy VMs, 0.14 to 0.56% of each window was redated, and none by 0.2. The whole fleet's last batches then
  come at once, and some miss the seal. The cause has not been traced.
- An outage between the senders and a healthy owner, such as a failed load balancer or a node that owns no log, is not seen, and extends nothing.
