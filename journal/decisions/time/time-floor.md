# The time has a floor in the metadata

Status: in force. A floor in the metadata, in place of the voters' files and the rules that read them.

## The problem

A leap of the cluster's time was agreed through files that nothing guards. The leaping voter had most voters write the new time to their file `time`, and a voter that started later had to work out from those files whether a leap had happened.
It could not always tell. A leap that had failed, a clock source that had run fast and the disk of a restore drill all leave one file that is ahead. Each case had got a rule, and [three cases still lost the leap](../../bugs/0.4/time/last-witness-drops-leap.md).
One of the rules had also [let a drill's disk move the time](../../bugs/0.4/time/drill-disk-moves-time.md), and two more ways to that were suspected.

All of this stood beside ZooKeeper, which is guarded against old and foreign disks and can hold one number.

## The options

| Option | What we found |
|---|---|
| More rules for the files | Tried before. A voter can crash after the last write of any such protocol. |
| Ask storage how far the groups have sealed | A node opens its logs only once it knows the time, and one node with a fast clock source seals early too. Not built. |
| A floor in the metadata that the publisher raises, beside the old rules | A prototype passed the three open tests with 127 more lines. But the publisher may be the one node with a fast clock source, and it would then move the time of all. |
| **A floor that the voters raise, in place of the old rules** | Chosen. |
| One keeper of the time, in place of the polls | It would delete more, but it changes how every node gets its time. Not built. |

## The design

1. One document holds a time, and the start of the timeline on which that lies. It only rises.
2. A voter raises it about once a second, and only to a time that a quorum of the voters has just confirmed.
3. A leap is written there first. That write is the decision.
4. A voter that finds the confirmed time behind the floor starts the time again from the floor.
5. A node does no work until it has read the floor and its time has reached it.

That replaced two messages (the notice of a leap and its decision), the count of witnesses, the denied leap, the restoring of a timeline, the trust in a disk, and the second line of the file `time`.
The file remains as a hint for the moment before a node has joined. Both suspicions about a drill's timeline went with the code.

## What failed

**Starting again from the floor alone loses the time since the floor was written.** If the leaping voter crashes just after its write, the others find it up to a second later. If the voters that leapt are down for a minute, the floor is a minute old. Results would then be late for five minutes.
So the first version started as after an outage, from the voters' clocks and not before the floor.

**That gave wrong clocks a say that they must not have.** Seed 63 of `ExportScenariosTest` showed it at once. Two voters were suspended, so the time went back by 3.2 s to behind the floor. All clocks happened to be 73 s fast, and the time jumped to them.
Hence the timeline in the document. The clocks count only if the floor lies on a timeline that the voters do not keep, which means that a leap or a start has already trusted them. Voters that have merely lost time go to the floor and no further.

**We then believed that no single file could move the time.** A reviewer showed in the simulation that one could, as in 0.3.0. All crash, one voter has a drill's file that is ten minutes ahead, and the third starts over 3 s late.
Of two remembered times the voters took the later, so that any quorum would find a leap. The floor now does that, so they take the earlier. If only one voter has a file at all, it is still believed, which takes two bad disks.

## What it costs

- One write to the metadata every one to two seconds, and one local read a second by each voter. Each storage node already writes as often. It was not measured alone.
- One vote at each start of a node.
- A leap needs the metadata, where it needed the disks of most voters. If the write's outcome is unknown, `magpie leap` fails and says that the leap may still happen.

## What it does not mend

A suspension of all machines, a fast clock source while a voter is down, and a suspension of most voters together with their clocks are as before. In each, the voters cannot tell what happened from its opposite.
In the last, the time now goes back only to the floor.

## The tests

The three open cases in `MissedLeapScenariosTest` pass. One of them set a field of the old file, and now takes both voters' files away, which is harder.
The two tests of a leap that too few disks could store now take the metadata away instead. With a drill's disk, all three nodes must now have the right time, where one used to wait.
`StrangersTimeTest` got a metadata store, without which its test of a leap would have passed for the wrong reason.
