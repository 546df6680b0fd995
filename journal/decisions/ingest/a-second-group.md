# A second group for a client's new batches

Status: built as a prototype, and not adopted. Beside slow machines it gave earlier results than moving logs, in one scenario with one run each. But it changes what a source is to the summaries, serves only one kind of sender, and cannot replace takeovers.

## The problem

Every result waits for the slowest owner. On forty machines one or two were seconds behind, while a mean one had two cores idle.
Magpie [moves logs](../failover/late-owners.md) away from such a node. A move is coarse, and it costs most just when it is needed: the heir must load the open window, and all of the group's clients connect again.

The rival leaves the logs where they are. A client sends its *new* batches to a second group while its first is behind. [The key](key-and-groups.md) had ruled out any routing that changes, because a retry could then reach another shard and count twice.

## The prototype

[The patch](a-second-group.patch) applies to 729b38f1. It has the Java client and the server, and no tests.

**The session's name picks the row.** Each source gets a second row from other bits of its hash. A session that begins with `stamped:raw:second:` lives there, and any other in the first.
So routing still needs no state, and a move is a new session:

1. The node's greeting names the owner of the client's other row.
2. The client decides to try it, by one of the rules below.
3. A new session sends that owner a batch without events, with the old session's watermark. It goes on only if the receipt comes within 200 ms, and bears a time in that watermark's window. That proves that the window was open, and that the group will wait for this client.
4. The new session takes the events since the last cut. The old one finishes its own batches, and leaves with the greatest watermark.

The client then stays until that row is behind in turn. There were three rules for step 2:

| Rule | A client tries its other row | Outcome |
|---|---|---|
| Eager | when a batch has waited for 250 to 750 ms, drawn anew for each. After a try in vain it pauses for 1 to 16 s | storms where all nodes are behind |
| By receipts | the same, but six prompt receipts in a row earn it only two tries | acts too late |
| Told | also when its node asks it to. A node whose processors were over 80% busy for a second, outside a close, asks 25 to 75% of its clients. One that is over 70% busy turns newcomers away in its greeting | the best, and the one in the patch |

The numbers are first guesses, and none was tuned.

## What it does to the rest

This is from reading the code, unless a check is named.

| Part | What happens | In the prototype |
|---|---|---|
| Retries | A session never changes its row, so one group sees all tries of a batch. A batch that was sent cannot move, and the result waits for the backlog that the slow node already has. | done |
| Sessions | Each try makes one, which its group remembers for 15 minutes and more. Two standing sessions would avoid that. But the idle one would owe a watermark in every window, which adds a batch for each client to every close, or must promise it early and then cannot be used. | one for each try |
| Closing | Each group waits only for the sessions that it knows. Without step 3 the second could close before a newcomer's events, and the window would be short and unmarked. The slow group still needs each leaver's last batch. | done |
| Waiting after trouble | Only a *punctual* session prolongs a wait, and a new one is not punctual until it has kept up through a close. So a fault just after a move can redate more. | missing |
| `cut_short` | An unaffirmed session weighs as much as its recent events. A new one has next to none, so a window that loses it can pass as whole. Its first batch would have to state the client's usual events, as `backlog` does. `sources.behind` may count a source twice. | missing |
| Lists of names | A list is its group's. A client that moves spells all names until it has earned the other list, at two bytes for each that it sends. A batch then takes about 8 bytes an event and not 5, and costs the owner more. | it keeps both lists |
| A merchant's bounds | Nothing changes. The column does not depend on the row, and every merchant is in all rows already. Latencies do not change either. | checked |
| A source's bounds | **Every source becomes *split*** ([the proof](../../../summary/proofs-suspects.md#sources)). No group can know that the other row has nothing of it: the news of a move would come by way of the node that is behind, or from another process with the same name. A part then ships up to 1,024 sources of each kind, where it shipped the best few dozen. Beyond that their counts are intervals, and are cut by count and not by rate, so a small source that is very slow can be dropped. Two parts that called one source whole would fail the merge. | all are split |
| `sources.reporting` | For the same reason, each part lists its sources' 128-bit hashes, where it gave a number. With 100,000 sources about 2 MB pass through the tree at each close. | done, and checked |
| Queries | One for a source scans two groups, and needs both. The table of top sources stays right if it goes on using the first row as its column. | checked |
| Replays and the archive | A shard no longer follows from the source and the merchant. An archive's rows name no session, so `GroupRows` would refuse them as another group's. | CSV and binary replays only |
| Spools | A `.sent` file names its session, and so its row. But a `Spooler` serves one session and one connection, and its gaps and its buffer would have to span two. | a client with a spool stays |
| Old nodes | One would put a second session into the first row, and a retry could count twice. So it needs a new format, and must wait for `upgrade --finalize`. | no gate |
| Other senders | Old clients, HTTP senders and the Kafka bridge keep working, and stay. A node cannot move their batches for them, since another node may get the retry. Spans are recognised by fingerprints within one group, so exporters can never move. Python and Node would each need the same logic. | they stay |
| Faults | The window needs the failed owner's part, so takeovers remain. So does moving the results' log off a slow node, and shedding for the senders that stay. | unchanged |

So it would come on top of moving logs, and would replace nothing.

## Measured

Eight one-core nodes ran on one shared host, and the load on seven more cores. One node leads the voters and owns nothing.

    scripts/tail --nodes 8 --groups 48 --rate 9M --warm-up 30 --step 5 --seconds 90 --share 0.4 --seed 7103 \
        --fault hog:2@33+17 --fault hog:5@57+13 --fault hog:6,7@74+16

The rate doubles at 5 s. A hog leaves its node 40% of the core, and the node had used about that much or more. The table has the seconds from each window's end to its result.

| The window ends at | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | Logs moved | Most redated |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Slow nodes, and for how many seconds | | | | one, 7 | one, 17 | one, 3 | one, 13 | two, 6 | two, 16 | | |
| Moving logs, at 729b38f1 | 3.27 | 0.68 | 0.89 | 4.73 | 0.77 | 2.40 | 3.70 | 7.78 | 2.78 | 42 | 1.0% |
| Moving logs by their backlog, just before a84ea03c | 3.08 | 1.11 | 0.92 | 1.77 | 0.99 | 3.33 | 2.19 | 4.99 | 1.34 | 56 | 0.02% |
| A second group by receipts, without shedding | 3.00 | 1.73 | 1.23 | 0.87 | 0.57 | 1.74 | 0.53 | 4.66 | 0.66 | 0 | 3.1% |
| **A second group when told, without shedding** | 1.87 | 0.82 | 0.65 | **0.83** | **0.73** | **2.05** | **0.59** | **0.95** | **0.74** | 0 | 2.3% |
| That, and the shedding of a84ea03c | 2.75 | 3.60 | 0.73 | 0.73 | 0.94 | 3.77 | 0.65 | 1.20 | 0.86 | 26 | 3.4% |

**Read it with care.**

- Each line is one run, in other minutes of a host that others used. Before any hog, at 30 s, the owners were 38 to 45% busy in the fourth line, and 39 to 60% in the first.
- All events were saved, but these answers were not checked.
- The first three windows say little. The second half of the load starts cold and fell 1 to 3.6 s behind, and all redating was in those windows.
- In the three lines with shedding, the node that turned slow at 57 s was taken for failed, and lost all its logs 1.5 s before the window's end. The two lines without shedding had the same failure detector, and it did not fire. That may be luck, and would account for part of their lead at 60 and 70 s.
- With seven owners, one node's load is a large addition for the others. Forty machines were not tried.

| | Tries | Moves of clients |
|---|--:|--:|
| By receipts | 9,363 | 8,068 |
| When told | 19,751 | 5,569 |
| When told, with shedding | 39,629 | 9,476 |

These include the warm-up, for 6,000 clients. Each try is a connection, here without TLS.

**Why it won.** The load left a slow node in small pieces, and went to all others. They rose from about 41% to 45% busy. When logs moved, heirs had 11 groups at 67 to 80%, and were the next tail: at 70 s the last parts of the first line came from two of them, after 3.2 and 3.6 s.

**Its worst windows.**

- At 60 s, the node had been slow for three seconds. It noticed after two, and its last group closed 1.5 s after the end.
- By receipts at 80 s, two slow nodes closed after 2.6 and 2.8 s. One of them was the publisher, and took 1.5 s more from the last part to the result. No client can relieve that.
- With shedding at 60 s, logs were taken over 1.5 s before the end, and heirs closed up to 3.3 s late. That was worse than staying on the slow node.

### The answers

| Run | Checked |
|---|---|
| By receipts, with the shedding of 729b38f1: 5 M/s from 4,000 sources under `bench`, three hogs that leave 25%, and a loss of power | All 12 windows were right, after 6,952 moves of clients. No measured window had a redated event. |
| The patch, with `-Dmagpie.lanes.blind=true`, which leaves only the receipts as a signal: four nodes, 200 sources, and six pauses of 0.9 s | `bench`, `verify` and `verify --rollup` passed. 154 sources had events in two groups. 30 of 30 queries for such sources matched the replay, the top 100 sources were within their bounds, and `sources.reporting` was 200. |

No run checked answers while nodes told clients to go, and none had a suspect to check.

## What failed

**The eager rule fed an overload.** Eight cold nodes got 8 M/s under `bench`, and later hogs and a loss of power. Every client found its node behind, and so was the other. In 160 s they made 127,587 tries for 2,075 moves, about 800 connections a second.
Results took 1.9 to 8.5 s throughout, up to 91% of a window was redated, and the run ended without a verdict. The checker had too few cores as well, and there was no run without the patch, so the tries' share of that is not known.
A client cannot tell a slow node from a slow cluster, or from its own slowness.

**Wrong guess: late receipts are the earliest signal.** A node that turns slow first asks for longer intervals, and then keeps its receipts prompt for 3 to 6 s, with no room left for a close. It knew after two seconds that its processors were 85 to 100% busy.
And a close delays receipts on healthy nodes: by receipts, 885 clients moved in the second after one, with no hog running.

**A very slow node loses its logs first.** With hogs that leave 25%, the failure detector took all logs of each within 0.5 to 6 s, while its clients were still leaving. The results were 0.65, 1.88, 0.61, 2.03, 0.95, 1.91, 2.17 and 1.22 s, and 52 logs moved. There was no run without the patch.

**The two designs disturb each other.** Placement counts logs, and takes them for equally heavy. Once clients move, they are not. A takeover also makes clients flee from heirs that are only catching up.

## The choice

Moving logs stays. The second group was quicker here, but as a product it would give up exact counts for every source, open a way to a short window without a mark, and need a new format, three clients with their spools, and the archive.
It also leaves the target's hardest case alone, which is a machine that fails.

## What still stands in the way

For moving logs, it is the cost and the size of a move: 2.2 to 5.0 s in the windows at 60 to 80 s, against 0.6 to 2.1 s when none moved. If heirs cannot be made cheaper, this is the design to take up.

Before that, repeat the comparison in turn on a quiet host, and on forty machines. Then find a way to keep sources whole, which this study did not. Also not measured:

- what split sources add to a close, and what the missing lists cost;
- how load returns. A node whose hog had left was 29 and 31% busy in the next window of two runs, beside 34 to 46% for the others, and filled up only when the next hog sent clients its way. `-Dmagpie.lanes.stay` sends clients home after a while, and was never run.
