# Two bad disks can lose metadata, even among five voters

Status: partly fixed. Known from reading the code of 0.4.0. Who first saw it was not recorded.

Three of five voters commit a write while the other two are down. Then all stop, and two of the three return with older files. They and the two laggards are four, which is enough after a restart, and none of them knows of the write. A single voter cannot notice old files at all.

The [rule for a restart](../docs/design/metadata.md) allows for one bad disk, and spends the remaining margin on one absent voter.

## Fix

Four voters without a proven quorum wait five seconds for the fifth before they elect. And among five, no leader begins its epoch while a voter in touch has a committed write that it lacks, however many back it.
A write is on three disks. So with all five in the election, two bad ones lose nothing.

## Cost

After a crash of all from which one of five voters stays away, the cluster starts five seconds later.

## What remains

| Deployment | Two bad disks lose a write | Why no rule helps |
|---|---|---|
| Three or four machines | that the third voter had not logged | It is then on no voter's disk. Writes that waited for all three would stop at every single fault. If the third has seen the others in a later epoch, all wait for an operator. |
| Five or more, also in three zones | if two voters lagged, and the third that has it stays away for over five seconds | The four have the files of a run in which all crashed before the write, and the fifth never returns. There they must go on by themselves. |

In three zones, one zone's outage makes two voters lag, so that layout is the more exposed. The five seconds are a choice: they are what storage gives its fourth copy. Waiting for ever would close the second row, and break the promise to go on beside a lost machine.
A reviewer found two holes by reading, and neither is closed:

- After a kill, the fifth voter may have logged a write of its last half second without noting it as committed. If it answers but is late for the election, four can still go on without that write. Yielding to its last logged write is untried.
- Four voters do not heed what nodes without a vote have seen. On six machines or more, that could make them wait for the fifth.

## Test

`LostVoterTest.fiveVotersOutlastTwoOldDisks` loses writes without the fix. `fourOfFiveOutlastTwoOldDisks` is expected to fail.
