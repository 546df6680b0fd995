# Four and six voters

Status: in force. Four and six can. That overturns the odd numbers of five-voters.

## The problem

Two quorums of three or five voters may share only one. If that machine [is resumed from a snapshot](../../bugs/terms/reverted-machine-stays-proven.md), the second quorum forgets what the first committed.
Witnesses catch most such cases, and their false alarms make three voters wait. A reviewer noted that the proof of "no fix" assumes an odd number, and that four machines, or six, need not have one.

## The choice

| Voters | A write needs | Two quorums share | Outvote a bad disk without any proof | Failures borne |
|---|---|---|---|---|
| 3 | 2 | 1 | 3 | 1 |
| 4 | 3 | 2 | 3 | 1 |
| 5 | 3 | 1 | 4 | 2 |
| 6 | 4 | 2 | 4 | 2 |

With four or six, any quorum outvotes one machine that has gone back. So `setup` gives four machines four voters, and six or more six.
It keeps three or five where only those outlast every zone: four machines in three zones, and three zones of which one has a single machine. A local cluster has one disk, and keeps its odd number.

[The earlier comparison](five-voters.md) found four voters useless, because the guard asked for a quorum plus one. Its argument needs only a *cover* plus one, where a cover is as many as include one voter of every quorum.
For an odd number the two are equal. Four rules needed more than that substitution:

- Three of four can be a drill's disk and two real voters. So two that know nothing of the third's admission wait for the fourth.
- A seat that makes the number even does not raise the number of backers. So an added voter counts for nothing in the first election, or it would stand in for an earlier one.
- Earlier voters are superseded once half of the seats have passed on.
- `MagpieNoQuorum` took half for a quorum.

## Cost

One more machine syncs each write of the metadata, and the write waits for one more. That was not measured.
Any two failures of four machines now stop the metadata, where half of such pairs did. They stopped the logs already.
Voters cannot become fewer. So a cluster that began with four machines cannot shrink to three, nor one of six to five, and a lost voter needs a machine without a vote to take its seat.

An existing cluster keeps its voters until `add-voters`, which takes an even number only after the upgrade is finalized. The Helm chart still takes three or five.

## Checks

`models/voters.pml` holds for four and six voters with both of its assumptions about witnesses taken away, in 47,798 and 401,868 states. With five, either breaks it. `EvenVotersTest` has real voters.
With a quorum put back in place of the cover, its resumed machine fails for four and for six voters, and so does its lost voter: the voters that are left never serve. That shows the wait, and no loss. Its other four tests were not run that way.
The torture passed once on four real nodes with four voters, with the four faults `lost-and-*` and `old-disk-and-absentee`. With six, it passed a crash, a restart and an old disk beside a lost node. No machine was really resumed.

The simulation has odd numbers. For one trial we gave it four and six. Of 224 runs of the scenarios of time, the eight of two scenarios failed, which both take the fourth node for one without a vote.
Two hundred random seeds passed.
