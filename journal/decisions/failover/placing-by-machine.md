# Sharing by machine, and not outgrowing the groups

Status: in force. Share by machine. `setup` chooses the groups, and `status` warns.

## The problem

A tester added one machine with 14 small nodes to five full machines. It got 13 of the 16 groups, and two full machines got none, because `Balance` evened out nodes and looked at machines only to break ties.
To use the idle nodes the tester then set `groups = 32`. That passed `setup` and `install.sh`, and the nodes exited at their start.

## Sharing

| Option | Outcome |
|---|---|
| Even out machines, and then each machine's nodes | Right for that case. But a machine with one small node would get a full machine's share, and such a node has memory for two or three groups. |
| Each node announces its cores and heap | Not built. Nodes of one machine share their cores, and [handicaps](slow-machines.md) already follow the real speed. |
| **By machine, and a small node takes a third log only if no other has room** | Chosen. A member now says whether it is `small`. |

Handicaps were by node as well, and evened out nodes. Added up, they would have made a machine with three nodes look three times as loaded. They are now planned by machine, and stored under its first node.

The simulation's clusters of five or six nodes have four machines, so its rule for an even spread had to follow: it now asks that of machines, and of the nodes within each.

## The number of groups

Groups cannot be split. To double them under load would make the layout depend on the window, in routing, results, replays and rollups. That was not built.
`setup` takes `max_machines` instead, and gives three groups to each, with 16 shards in every group so that the bounds stay as tight.
Without the key it goes by the listed hosts and says what that is enough for. A default of twice the list was considered, but would have changed the usual cluster of five.

`setup` reads what it told the nodes last time from their files, and compares with the code by which a node refuses to join. It cannot know whether that cluster has ever run, so its refusal says what to delete if it has not.

`status` warns from fewer than two groups a machine, and not only when machines outnumber groups: with 16 groups, the busiest of 9 to 15 machines has two, so the tenth adds nothing to the limit.
The warning has a field of its own, since scripts wait until `waiting_for` is empty.

## What room for 64 owners costs

The aim was under a tenth more CPU on five machines. **It is missed.** Two clusters of five ran side by side at the reference load, with two cores a node, once before and once after storage began to write each entry once.
Threads are in ms of CPU a second and node, with 16 groups and then 64.

| | CPU-s for a million events | Groups | Storage and log | Folds | Collector | Results after, s |
|---|--:|--:|--:|--:|--:|--:|
| Before | 0.699, 0.823 (+18%) | 86, 101 | 77, 108 | 4, 11 | under 2, 6 | 0.29, 0.41 |
| After | 0.534, 0.636 (+19%) | 73, 91 | 58, 81 | 4, 9 | under 2, 6 | 0.24, 0.31 |

Every answer held. Each group still has 16 shards, so the proven bounds are the same; the intervals' widths were not compared.

Each group appends twenty entries a second however little it has, so a node writes four times as many, at about 200 µs each with all copies. We had hoped that the new storage would remove most of that, and it did not.
A profile of one node with 3 and with 13 groups found no single cause. The largest were the collector copying more tables, names that are new to four times as many dictionaries, and the samples of `WindowShares`.

A beat of 100 ms on nodes with many groups should halve the entries' part, but would add 50 ms to receipts. It was not tried. So `setup` gives no room unless it is asked for, and doubling the groups under load remains worth building.
