# Copies and standbys on four fixed partners

Status: in force. The two on each side of its owner, on a ring in which zones take turns. Later: an owner with more than four logs has [more standbys](../failover/one-log-for-each-heir.md), and each holds a copy.

## The problem

A segment lay on its writer's node, its first standby, and two more that were drawn anew each time. Standbys came from the next 16 nodes of a ring.
[On 40 machines](../failover/slow-machines.md#measured-again) a node then sent half as many packets again as among five, since its entries of one beat went to many nodes.
[Four copies](four-copies.md) made the other price worse: any two of a segment's four members stop its log, and nearly any two machines shared one.

## The options

| Option | Links of a machine | Machines that share a log with it | |
|---|--:|--:|---|
| Cells of five | 4 | 4 | Not built. Five machines do not divide among two, three or four zones: in a cell of 2, 2 and 1, the lone machine holds every log, twice the share of the others. Machines that are left over need rules too. |
| The next four on a ring | 8 | 8 | Not built. With three zones, one of the four is in the owner's zone. |
| **Two on each side** | 4 | 8 | Chosen. The relation is mutual, and all machines are alike. |
| Always the same three | 3 to 6 | 6 | Not built. None is left to take a failed member's place, and only three would share a dead machine's work. |

These figures are worked out. The ring has every member, up or not, so a failure changes only its neighbours' sets, which reach one machine further.
A machine that joins moves no data: closed segments stay, and open ones change at their next roll-over.

## The counts

From the real `Placement` and `Health.choose`, with four logs for each machine, as `CopySetsTest` sets them up. A link is an owner with one of its members or standbys, in either direction.
A pair *meets* if both hold an open segment of one log. Each cell has the figure before, and after.

| Machines | Links, mean | … over ten segments of each log | Pairs that meet | … in three zones | … in two zones |
|--:|--:|--:|--:|--:|--:|
| 5 | 4, 4 | 4, 4 | 100%, 100% | 80%, 80% | 100%, 100% |
| 20 | 16.1, 4 | 19, 4 | 94%, 41% | 55%, 27% | 92%, 46% |
| 40 | 21.8, 4 | 38.8, 4 | 73%, 20% | 41%, 14% | 66%, 24% |
| 1,000 | 27.7, 4 | 158, 4 | 4.7%, 0.8% | 2.2%, 0.55% | 4.4%, 0.9% |

Shares are more even too. Among 40 the fullest machine held 23 open segments where the mean is 16, and now 20. Among 1,000 in two zones it held 62, and now 21.

The price is that a pair which does meet stops more logs: about eight, if they are next to each other. The expected number of stopped logs is the same, but any one of them holds up the result.

## What the counts showed besides

- **With zones, a dead machine's four logs had only 2.5 to 3 different heirs.** The list of standbys was rotated by one for each log, so the node behind one of the owner's own zone was first twice. Now the chosen one goes to the end, and they have 4.
- **With two zones, two of the four neighbours are in the owner's zone,** which would leave two heirs. So standbys also come from the nearest four in other zones. That makes six links with two zones, and changes nothing with more.
- Each node dealt out its own logs, so the logs of a machine with five nodes could all have the same heir. They are now dealt out by machine.

## What was left as it was

Repair still spreads a lost machine's closed segments over all others. That shares the work, and a closed segment holds up no log.
A few writers among many storage machines take larger sets, so that every disk is used. With fewer groups than machines some machines may hold nothing, and `status` [warns of that layout](../failover/placing-by-machine.md).

## What it saves

Nodes with one core each on a 32-core AMD EPYC, each with 300,000 events a second from 600 sources; 25 s of warm-up, 20 s measured, every answer checked, one run each.
"After" also probes storage nodes outside the set once a second in all, where it was 40 times. That was not measured apart.

| | CPU-s for a million events | Storage and log threads, ms a second and node | Their wake-ups a second | The optimising compiler, ms |
|---|--:|--:|--:|--:|
| 20 nodes, before | 1.256 | 116 | 1,027 | 70 |
| 20 nodes, after | 1.109 | 68 | 762 | 72 |
| Four clusters of five at once, on the same cores | 1.094 | 64 | 712 | 72 |
| One cluster of five, on an otherwise idle host | 0.933 | 53 | 672 | 57 |

**Our wrong guess was that the 18% between five and twenty nodes is the cluster's.** Four clusters of five that never talk to each other cost 17% more than one, and even the compiler, which does the same work, costs a quarter more.
That is the full host: its caches, and cores that share their units. Beside that control, twenty nodes cost 15% more before, and 1.4% now. Against the lone five the ratio is 1.19.

A second series, on later code, met a starved host. The lone five took 0.753 and the four fives 0.93 to 0.99, but the run of twenty does not count: its generator fell 14 s behind.
Its nodes then handled 1,634 requests a second from each other, against 189 in the first series. We suspect the roll call, by which each owner asks all nodes when senders are late.
On that host, twenty nodes gave results 1.57 and 2.02 s after two failures at the close, with none partial and at most 0.03% redated.

Thirty-four real nodes on five cores, overloaded and with one pause, passed every check of the record, though three of nine results were partial. The three that we looked at had connections to 4, 5 and 6 storage nodes.

## Three scenarios that held by chance

- The scenario of a new owner that its standbys never heard passed without its rule: among nine nodes, every line of standbys now has one of the owner's witnesses. It runs with 14 nodes as well.
- "A standby that cannot fence leaves the log to the next" failed with 2 of 16 seeds. That standby loses its own logs at the same moment, which changes the line, and a third node rightly took over in time.
  The exact heir is now asserted where the line stands still, and the old case asserts one timely takeover by any able node.
- "Only the first standby replays" failed with 3 of 16, since it also counted what simulated readers asked of that node. It now counts only the dead node's groups, and no reader asks for a replay.
  It also caught a second standby that replays with only 2 of 16 seeds, because that lacked the manifests. It is now given them.
