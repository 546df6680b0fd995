# A leap is lost with one of the two voters that knew of it

Status: open.

## How it showed

Found by the author, by reading, while fixing [the leap that one voter misses](bug-cut-off-voter-undoes-leap.md), and shown in the simulation. One voter is cut off, all clocks are a minute fast, and the other two voters leap and then crash.
The clocks are put right, the cut ends, and only one of the two starts again. Once the other is given up, the cluster's time goes back by the minute (P58). By reading, it does so too if the other returns with an empty or old disk, and then even one clock that disagrees is enough.
The groups have sealed ahead, so as in that bug, events are redated ahead, and the results until then are complete but empty (P21).

## Cause

One voter remembers a later time, another has kept an earlier one, and the clocks side with the earlier. Just that is left too by a leap that failed after one voter had noted it, and by a clock source that ran fast on a voter that was cut off.
Believing the memory would let one machine move the time ahead, which nothing undoes. `MissedLeapScenariosTest.andOtherClocksDoNot` forbids it.

## Fix

None was tried. The file `time` could also say when the remembered timeline began, which would tell a leap that happened from one that was only announced.
But the disk of a restore drill has a newer timeline too, so one bad disk could then move the time. And the last witness may have crashed with only the announcement on its disk, while the other voter leapt.
A whole fix would have to ask storage how far the groups have sealed, and a node opens its logs only once it knows the time.

## Test

`MissedLeapScenariosTest.aLeapOutlivesOneOfItsTwoWitnessesThoughTheClocksAreRightAgain` is expected to fail.
