# Any node stops voters that were superseded

Status: partly overturned. Any node that knows their successors. Later: [A first voter waits for a storage node](first-voter-waits.md).

## The problem

[A restored first voter](../../bugs/0.6/voters/first-voter-serves-past.md) and [restored founders](../../bugs/terms/restored-founders-revive-past.md) are one fault: earlier voters are a quorum by themselves, and give receipts that the real cluster never gets.
Only today's voters could stop them, and founders only before they had served. A tester saw a first voter serve for 50 s beside two running nodes that knew better.

## The design

Every node keeps the latest committed seats in the file `latest-voters`, with a voter's history from that time. They *supersede* earlier seats if those were a single one, or if at least half of them have passed on.

- Once a second, each node compares seats with the first voter and the former voters: those that it lists, has used in this run, or finds among the members.
- Each voter asks all members at its start, and then one a second.
- A superseded voter notes that on disk, stops, and says why. Voters that all start give no receipt in their first 2.5 s, so that others can tell them first.
- A node that has joined the past tells [those members that know it](../../bugs/0.5/voters/repeated-drill-stops-cluster.md), and exits. Receipts need no voters, so stopping the voters alone would not do.

## The options

These were weighed by reasoning. Only the chosen ones were built.

| Question | Turned down | Why |
|---|---|---|
| Which voters stop? | Any that lack a handover | Voters lag behind every handover for a moment, and one disk from a drill would stop the real cluster. If most seats have stayed, going back takes most of today's voters, which is a restore of the cluster. |
| What does a told voter do? | It takes the seats, and gives up its own | One node's word would unseat a quorum for good. Waiting keeps all files, and deleting one undoes it. |
| Is it remembered? | Only while the teller runs | Receipts would go on whenever that node is down. |
| Who exits? | Every node with superseded seats | One that was only cut off during two handovers would too. So the history comes along, and a node stays if it is an earlier state of that. |
| Who is told? | Every address that ever had a seat, kept on disk | A drill has those files, and its handovers would stop the real cluster. |
| Who is believed? | Any member that a voter asks | A drill from before a change asks the real members. So the member must know the asker at its address, or the asker must not have branched yet. |

## Cost

After any change of the voters, each node sends one small request a second to the first voter and to each former one. Every voter sends one a second in any cluster. That was not measured.

A deliberate restore from before most voters were replaced must include every node, or delete `latest-voters` on the others. A single disk from a drill in which most voters were replaced now stops the real cluster until an operator does the same. Its voters see just what restored founders see.

## What remains

In every deployment, the past is served until a node that knows the successors is reached. That takes a running node which the old voters have as a member, or which lists them, has used them, or has them as members.
Without one, they have the files of a cluster after a power cut and hear the same, and that cluster must resume by itself. Receipts from before they are reached are lost to the real cluster.

| Earlier voters | How many must start without knowing of the change | Of those, how many may only have been down |
|---|---|---|
| One | 1 | 0 |
| Three | 3 | 1 |
| Four | 3 | 1 |
| Five, also in three zones | 4 | 2 |
| Six, also in three zones | 4 | 2 |

We first claimed that all of them must be restored, and a reviewer refuted that. A handover reaches a quorum, and the rest may miss it. So two machines must have lost it, of which one may be empty, and the other is restored.
That is one bad machine more than Magpie promises to bear. They see what they would after a power cut at the time of the backup, in which one disk was lost and the other voters stayed away, and there they must go on.
Only the first row needs just one bad machine. Its snapshot is from a time when it had no other voter to ask, so no later rule can reach it.
