# Readers get the time that saving leaves

Status: in force. No step of a replay, a query or a range begins during a close, or while the threads that save are slow to give a turn. Readers always keep a tenth of the time.

## The problem

[One replay made its node late.](../../bugs/0.7/history/replay-makes-node-late.md) We then looked at every reader:

| Reader | Ran on | Gave way to |
|---|---|---|
| A replay, and so an export | the threads that fold, and the port's workers for its text | only a result that was already beyond its grace |
| A query or a breakdown | threads of its own, one fewer than the cores | [a result that is due](queries.md) |
| A range, and so a backup | one thread | nothing |

None gave way to saving. The kernel shares a core evenly among the threads that want it, so a reader with three busy threads takes most of a small node.

## The options

| Option | Outcome |
|---|---|
| A low priority for readers' threads | Java needs a native call or a JVM option for that. It also does nothing under a quota, where a reader uses up the allowance and then all threads stop. Not built. |
| A budget from the processors' idle time | It counts other processes, so on a shared machine readers would crawl beside a node that has little to save. With the node's own CPU time alone, it misses a tunnel or a neighbour. Not built. |
| A fixed share | Too much for a full node, and a waste on an idle one. Not built. |
| Spreading a replay over the nodes | It changes what nodes send, and several readers would fill them all. Not built. |
| **Asking the threads that save for a turn** | Chosen. It measures the very wait that a batch has, whatever causes it, and works in the simulation. |

While anyone reads, `SavingFirst` keeps one empty task on its way through the port's and the groups' threads. A step may begin in the first 15 ms of that wait, and in the first 15 of each further 150.
So a reader that crowds saving lengthens those threads' rounds, and gets less by that. The port's threads sleep for up to 8 ms between rounds, which is why the limit is no lower.
Replays now run on the queries' threads, text included, and their own rule for late results is gone. Views are not readers in this sense: they must keep up, and so wait only for a result that is due.

## Figures

Three one-core nodes had only the first compiler, so that they were warm and dear at once, and [packets that cost time](../results/what-a-seal-waits-for.md#the-same-on-one-host). One reader replayed whole windows through one of them without a pause. Each cell is one run, with two windows for each reader, on a busy host.

| Results, s | No reader | CSV | Binary | Read in 20 s, MB |
|---|---|---|---|---|
| 6.3 M events a second, 0.6.0 | 0.77, 0.74, 0.42 | 2.19, 1.27 | 2.80, 0.89 | 958 and 748 |
| Now | 0.32, 0.74, 0.54 | 0.40, 0.40 | 0.41, 0.53 | 1,038 and 701 |
| 4.5 M, 0.6.0 | 0.52, 0.45, 0.23 | 0.45, 0.47 | 0.48, 0.34 | 1,363 and 926 |
| Now | 0.26, 0.36, 0.26 | 0.24, 0.32 | 0.40, 0.43 | 1,048 and 851 |

The host was slower during the first row: without a reader that node was 62% busy, and in the second row 48%. So not all of that difference is ours. "Now" also has [the shorter close](../results/what-a-seal-waits-for.md).

**We first failed to show the harm at all.** With both compilers, and nodes that were under half busy, a reader filled its node and only one of ten results took over 0.45 s. It takes a node that is over half busy, or cold.
At 7.5 M events a second both builds were seconds late without any reader, so that run says nothing.

## What it costs, and what is left

- A reader got between 8% more and 23% less. On a node with two cores a replay now has one thread, where it had up to four. On such a node without load, 20 million events still took 7.8 to 8.0 s as CSV and 3.4 to 4.1 s in binary, where 0.6.0 took 6.6 to 9.3 and 4.1 to 4.4, in three tries each.
- A node with a reader still shows as 100% busy.
- A range keeps its borrowed memory while it waits, as a query does, until the groups recall it. `MemoryScenariosTest.aLoanIsRecalled...` then failed in its set-up, which took all memory at a moment when a simulated reader had some. It now waits until none is lent.
- A step is not interrupted. The last fold of a long range can take a few hundred milliseconds, on one thread.
- Only the reader's own node is asked. A storage node that serves its reads does so as fast as they come, which took 4% of a core.
- Queries and ranges pass through the same gate, but only replays were measured with it.
