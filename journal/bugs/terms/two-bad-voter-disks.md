# Two bad disks can lose metadata, even among five voters

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md) since 0.6.

In 0.5.0 it was: partly fixed. Known from reading the code of 0.4.0. Who first saw it was not recorded.

Three of five voters commit a write while the other two are down. Then all stop, and two of the three return with older files. They and the two laggards are four, which is enough after a restart, and none of them knows of the write. A single voter cannot notice old files at all.

The [rule for a restart](../../../docs/design/metadata.md) allows for one bad disk, and spends the remaining margin on one absent voter.

## Fix

Voters that are just enough after a restart wait five seconds for one more. No leader begins while a voter in touch has logged more than it has, unless its proven backers include one of every quorum.
Nor does it begin without a write that a node without a vote has seen. And four machines now have [four voters](../../decisions/voters/even-voters.md), which put each write on three disks.

The first fix yielded only to what the further voter had noted as committed. That note is saved twice a second, so a reviewer saw that a kill defeats it, even with all five up.

## Cost

After a crash of all from which a voter stays away, four or five voters start five seconds later.
If the voter with the longest log answers but cannot take part in elections, the others wait for it, and `status` names it. Stopping it ends that wait.
Voters that are all restored wait while a node that has seen later writes still runs.

## What remains

Each case needs two bad machines at once, and that no running node without a vote has seen the write.

| Deployment | Two bad disks lose a write | Why no rule helps |
|---|---|---|
| Three voters: three machines, or four in three zones | that the third voter had not logged | It is then on no voter's disk. Writes that waited for all three would stop at every single fault. If the third has seen the others in a later epoch, all wait for an operator. |
| Four voters | if one lagged, and the third that has it is silent for over five seconds | The three have the files of a run in which all crashed before the write, and the fourth never returns. There they must go on by themselves. |
| Five, also in three zones | if two lagged, and the third that has it is silent for that long | The same, with four. |
| Six, also in three zones | if two lagged, and both others that have it are silent for that long | The same, with four that have lost a zone. |

The five seconds are a choice: they are what storage gives its fourth copy. Waiting for ever would close the last three rows, and break the promise to go on beside a lost machine.

## Test

These fail without their fixes: `LostVoterTest.fiveVotersOutlastTwoOldDisks` and `fourOfFiveWaitForAFifthThatHasOnlyLoggedTheLastWrites`, and `GuardTest.votersThatAllStartDoNotGoOnWithoutAWriteThatANodeWithoutAVoteHasSeen`.
`EvenVotersTest.fourVotersOutlastTwoOldDisks` has four voters. `LostVoterTest.fourOfFiveOutlastTwoOldDisks` is expected to fail.
