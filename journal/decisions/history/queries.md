# Queries over the saved events

Status: in force. Scan the entries where a copy lies, for as long as somebody polls, and pause while a result is due. No index. Later: [scans also give way to saving](readers-give-way.md).

## The problem

A result names suspects, but cannot say who is slow within one region, or how one merchant fares in each. Only a replay could, and that sends every event to the caller:
900 million for five minutes of the reference load. The aims were 0.3 s for a window, 1 s for five minutes of failed or slow requests on five 4-core machines,
half of ClickHouse's CPU for those, and at most 0.1 s of delay to any result under ten queries.

All figures are from three cores of a machine whose load average was 30 to 100. [The benchmark page](../../../docs/benchmarks/queries.md) has the last ones.

## The design

The node that is asked has each group's owner find the entries of the range, and name the nodes that hold most of them. One of those scans them, and sends a summary.
A scan covers whole windows or fails whole, and each group moves through its windows in order. So a retry cannot count anything twice, and whatever is left out is a run of windows and shards.

| Question | Options | Chosen |
|---|---|---|
| How does a scan stop? | A cancel message and a deadline; or a lease | A lease. The asker repeats its request every 250 ms, and a scan that nobody has asked for in 750 ms stops. The same mechanism finds a paused scanner, survives a dead asker, and lets equal queries share a scan. The CPU was idle 0.5 s after `curl` was stopped. |
| Fairness and memory | Priorities; or short scans | A scan ends at a window's end after 256 MB, or when memory is tight. The rest queues again. |
| Lost entries | Work out their windows from their neighbours; or bisect | Bisect. It needs no knowledge of the log, and also serves a scan that runs out of memory. |
| `cut_short` | From the summaries; or the results | The results. Summaries may be absent, and results are tiny beside the events. |
| Scope | `read` or `replay` | `replay`. With a source, a merchant and a latency one can single out a request, which `read` promises not to show. The dashboard therefore says what it needs, and works on without it. |
| Sources' errors | One table; or one for each row | One for each row, as columns of the summary, so that 16 groups' floors do not add up. |

On reading it again I found a hole in the search. It takes a lost entry for the next intact one. So a range could end just before a lost entry that held its events,
and the answer would have been short in silence. The scan now also reads the entry at which the search ended. The test loses each entry of a window in turn.

## Speed

The roofline: 7 bytes an event from the page cache and a checksum are about 1.5 ns. Unpacking the dictionary is about 2 ns more. I guessed 10 ns in all, and the first run had 10.5 for failures.

These are the scan alone, in ns for each of 16 million events, two runs each. Each row adds to the one above, but for the table of 8,192.

| Change | No filter | Slow in a region | Kept |
|---|--:|--:|---|
| First version | 28.6, 28.8 | 5.1, 5.6 | |
| Judge all latencies of a word at once, by their carries | 29.8, 32.1 (not affected) | 4.4, 5.0 | yes |
| Give the latency recorder runs of one region | 32.9, 33.2 | 4.3, 5.5 | no. The profile blamed 11% on that call, wrongly |
| A table of 8,192 merchants in place of 16,384 | 26.5, 29.1 | 4.8, 5.1 | no: the floor rose by 13% |
| Queue the merchants' counts, as the shards do | 23.0, 25.5 | 4.2, 4.4 | yes, although I expected its sweep of so large a table to cost more than it gains |

Asking only a source's own groups took that query from 9.9 to 2.3 ns with four groups.

**Half of ClickHouse's CPU is missed:** it takes 1.6 times ours for failures and 1.8 to 1.9 times for slow requests. Asked for one list of slow sources, it needs only half of ours or less, since it then reads no merchants.
Of our 11 ns, 4.7 are reading through the storage protocol, about 1 copying an entry's items, and 2 unpacking names of which a hundredth are needed.

A prototype with a *tail*, a second record of each entry's failed and slow events, took 2 to 3 ns. It was not built. It costs every event 15 ns and 6% more bytes when it is written, and it gains only if storage can read a part of an entry.
It is the next step if first queries matter: now that the logs are written past the page cache, a first query reads all its range from the disk (3.0 s against 1.6 s).

## Two wrong guesses

**That leaving one core free protects results.** With three nodes on three cores, ten queries delayed the result: it came after 286 to 1,343 ms, against 150 to 361 ms without them. Java cannot lower a thread's priority on Linux without a native call or a JVM option.
So the work for queries now waits from 100 ms before a window's end until its result, for at most 2 s or half a window. The same test then gave 116 to 181 ms without queries, and 112 to 210 ms with them. It costs queries about 3% of the time.

**That fixed shares of memory would do.** With 30 MB for each scan, the default heap ran one scan at a time, and five minutes took 1.2 to 1.7 s with 1.7 cores busy. Scans now reserve 8 MB each and share the rest: 0.94 s.
The 4% for queries come out of what was the heap's slack.

## How it was checked

`QueryScenariosTest` compares every combination of filters with the simulation's record, with redated events, failing nodes, lost entries and expiry. `QueryIT` and `UpgradeIT` compare with receipts, the second on logs of 0.3.0.
Once, 1,072 claims of five queries over 30 million events were compared with ClickHouse's exact answers, and all held. The random simulation asks no queries.
