# A leap is lost with one of the two voters that knew of it

Status: fixed by [the floor in the metadata](../../../decisions/time/time-floor.md), which replaced the first fix. The rest of this entry tells of that first fix and of the three cases that it left.

## How it showed

Found by the author, by reading, while fixing [the leap that one voter misses](cut-off-voter-undoes-leap.md), and shown in the simulation. One voter is cut off, all clocks are a minute fast, and the other two voters leap and then crash.
The clocks are put right, the cut ends, and only one of the two starts again. Once the other is given up, the cluster's time goes back by the minute (P58). It does so too if the other returns with an empty or old disk, and then even one clock that disagrees is enough.
The groups have sealed ahead, so as in that bug, events are redated ahead, and the results until then are complete but empty (P21).

## Cause

One voter remembers a later time, another has kept an earlier one, and the clocks side with the earlier. Just that is left too by a leap that failed after one voter had noted it, and by a clock source that ran fast on a voter that was cut off.
Believing the memory would let one machine move the time ahead, which nothing undoes. `MissedLeapScenariosTest.ifTheThirdVoterIsGivenUpClocksThatDoNotBearTheMemoryOutKeepNoLeap` forbids it.

## Fix

The file `time` now also says when the last timeline began on which the node has run. A leap begins a new timeline, whereas an announcement and a fast clock source do not.
A voter that starts restores the leap if its time is ahead and its timeline began after the one that the others keep, or after the time at which they are about to start.
That gives it no new power: had it never stopped, all would have followed its newer timeline too. It goes on from the remembered time, plus the time since its own start.

The disk of a restore drill has a newer timeline too. So the voter restores nothing, and takes no time, until its node has joined and found no conflict with the cluster's history.
Without that wait, a drill whose time was ahead moved the real cluster's time in the simulation. A folder that belongs to no cluster yet is not believed at all.

## What remains

- The last witness crashes before it has written the new timeline, which takes up to about a second. Its disk then has only the announcement.
- All voters crash later than the leap was long, and one returns with an old disk. Two disks then agree on a time that is past the start of the leap's timeline, so their new timeline is the newer one.
  The witness looks like a voter whose clock source ran fast.
- The last witness has no voter's history, because the ZooKeeper is external or its metadata was lost. Believing such a disk [let a drill move the time](drill-disk-moves-time.md), which was worse.

For the first case we tried to let the announcement count as the start of a timeline, in the simulation's model of the file. That kept the leap. But an order that was refused, because only one voter could write it down, then took effect when that voter restarted,
after the clocks had been put right. Nothing undoes such a leap, and it was on too few disks to outlast a crash, so we dropped the attempt.
A further round of writes would not settle it: a voter can crash after the last write of any protocol, without knowing whether the others have made theirs.

Two ways were not built. A count of the leaps in every timeline would settle the second case, and changes the nodes' messages. Asking storage how far the groups have sealed could settle the first two.
But a node opens its logs only once it knows the time, and a seal is no proof: one node with a fast clock source also seals early while it is cut off from the voters.
Letting `give-up` refuse while the voters' times disagree would turn the first case into a wait for a voter that is gone, and would not help if that voter returns with an empty disk.

## Cost

The file `time` has a second line, and is written once more for each new timeline. A file with one line [tells only the time](upgrade-forgets-time.md). No message has changed.
Until the witness has joined, other nodes that start take the earlier time, and then leap with it.

## Test

`MissedLeapScenariosTest.aLeapOutlivesOneOfItsTwoWitnessesThoughTheClocksAreRightAgain` was expected to fail, and passes unchanged. `aLeapOutlivesAWitnessThatReturnsWithAnEmptyDisk`, `aLeapOutlivesAWitnessThatReturnsWithAnOldDiskWhileAClockDisagrees` and `aLeapOutlivesAWitnessThoughTheVoterThatMissedItCrashesToo` fail without the fix too.
`theDiskOfADrillThatHasLeaptMovesNothing` and `norDoesALeapThatWasRefusedAfterOneVoterHadNotedIt` check what must not move the time, and `TimeFileTest` covers the file.
`aLeapOutlivesOneWitnessThoughTheOtherCrashesBeforeItsNextWrite`, `aLeapOutlivesOneWitnessThoughTheOtherHasNoHistory` and `aLeapOutlivesAnOldDiskThoughAllCrashLongAfterIt` are expected to fail.

On three real nodes, the case with `give-up` took the time back by twenty minutes before the fix. With the fix the leap was kept, and complete results followed, in one run each with `give-up`, with an empty disk, and with an old disk in a crash of all. The disk of a drill whose time was twenty minutes ahead moved nothing.

## Review

A tester who did not write the fix found two bugs that it had caused, on real nodes: [a drill's disk moved the time](drill-disk-moves-time.md), and [an upgrade forgot it](upgrade-forgets-time.md).
A drill's disk with its voter's history moved nothing, whether it was copied over the node's own, had damaged logs, or came from a drill during which the cluster stood still.
Three voters kept a leap after one witness was erased, also with the later fix. So did five voters, though by the older rule of two witnesses.
In 55 cuts, pauses, crashes and erasures among three and five voters with right clocks, no leap was restored, and the cluster recovered each time. The changed tests were read, and are as strict as before.
