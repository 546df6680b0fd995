# Why three runs were late without a fault to explain it

Status: a measurement. Full cores, slow fresh memory, and one bug that keeps results 3.5 s late.

[The last check of 6 January](../../audit/checks/2027-01-06-last.md) left three failures untraced. In each, the machine gave less than the load needed. The first two also showed [a bug](../bugs/0.4/windows/short-pauses-keep-results-late.md), which is open.
All runs below were on one virtual machine, whose other cores were busy.

## A cluster's first half minute on four cores

Four nodes, two Java load generators and the checker shared four cores, with seed 9605. We ran it three times each at `5db7ae8c` and at `deac6ddc`, in turns, and sampled what each thread used.

| Commit | Quickest result in the calm spell | Slowest result | End of the last window that took over 2 s | Takeovers |
|---|---|---|---|--:|
| `deac6ddc` | 3.9, 2.8, 3.6 s | 5.6, 4.2, 5.7 s | 44, 24, 36 s | 0 |
| `5db7ae8c` | 3.9, 3.3, 3.8 s | 5.1, 6.6, 4.3 s | 66, 38, 32 s | 0 |

**These runs do not show that a later fix made it worse.** Both commits are late alike, and runs of one commit differ by more than the commits do. Three pairs cannot rule out a small difference.
Between the two, `takeover` and `placement` did not change, and `SealPolicy` only came to wait less.

The cores were full. In the first 30 s of load, they were idle for under 5% of the time in every run, and on average 29 to 45 threads were waiting for one. The nodes' compilers took 0.9 to 1.6 cores, the rest of the nodes 2.1 to 2.5, and the senders and the checker at most 0.4.
That is [the cost of a cold start](../decisions/failover/cold-starts.md), paid four times on one small machine. No rule can give those threads a processor, so it has no test. Give each node cores of its own.

But the results mostly took just over 3.5 s, which is the grace and the longest wait after short pauses. That part is [the bug](../bugs/0.4/windows/short-pauses-keep-results-late.md).

We did not see the result of 13 s or the 17 takeovers again, and that run's record was not kept. It ran beside a torture that filled 24 other cores. The next section shows how such results and takeovers came about in another run.

## 95 s of late results on crowded cores

This was the same load, with seed 9601, while other programs took a third of the four cores. So it had 2.7 cores, where four are too few at first. The times count from the first result's window.

| Time | Median receipt of an honest sender | Results | Why |
|---|---|---|---|
| 6 to 94 s | 3 to 20 s | 4 to 17 s | The nodes could not keep up, and windows waited for the senders' backlogs. |
| 98 to 122 s | 0.5 s, falling to 0.2 s | 4.8 s, falling to 3.6 s | It looks like [the bug](../bugs/0.4/windows/short-pauses-keep-results-late.md). That run did not log whom it waited for. |
| from 126 s | 0.1 to 0.2 s | 0.7 to 0.9 s | |

One node lost four logs at 36 s, because it had held a window for 7 to 9 s. That is [the rule for a result's deadline](../../docs/design/failover.md#the-deadline-of-a-result), which cannot tell a node that waits for a real backlog after its own stalls from one that is failing.
Each log moved once, which P61 allows.

## The torture that fell behind at 3 million events a second

With seed 9611, it saved little from the cut of one link until 40 s after that had healed. The cut was not the cause, as far as we can tell. **The process that holds all the senders stood still again and again.**

- It notes each second in the record. From 3 s after the cut until saving resumed, those notes came up to 2.9 s apart. In the next 50 s, all but one came within 10 ms of their time.
- Saving resumed just when the run's memory stopped growing, at 33 GB. The cluster then saved 4 to 7 million events a second through three more faults, with over 100 million waiting at first. So a backlog alone does not slow it.
- On this virtual machine, the first touch of memory took up to 11 s for each GB. A second touch took 0.06 s.

We ran the same seed at a sixth of the size: 500,000 events a second from 167 sources, on four cores, with a log of the senders' garbage collector.

| Commit | The senders' heap | Their pauses of 0.3 s or more | Slowest receipt | Redated | During the cut |
|---|---|---|--:|--:|---|
| `5db7ae8c` | grows as it likes | 15, up to 1.3 s | 60 s | 36% | behind, as it was before |
| `deac6ddc` | grows as it likes | 10, up to 3.0 s | 31 s | 26% | kept up |
| `5db7ae8c` | 3 GB, touched beforehand | none | 5.9 s | 3.7% | kept up; no receipt took over 0.5 s |

Those pauses were mostly time in the kernel, and the collector answered them by growing its heap, in the first run to 19 GB with under 3 GB in use. That brought more fresh memory to touch.
With `MAGPIE_JAVA_OPTS="-Xms3g -Xmx3g -XX:+AlwaysPreTouch"`, which the torture does not pass on to its nodes, the same nodes kept up.

So this is a limit of that machine and of the load generator, and it has no test. Each row is one run, and the run at full size was not repeated. The nodes and their disks in memory touch fresh memory too, and we did not measure their share.
