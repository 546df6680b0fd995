# A voter that had waited alone gave the last clock no time

Status: fixed.

Found by reading every remembered time and absence among the voters, after storage had shown such a mistake. It was not seen on real processes.

## How it showed

After an outage, one voter is up for a minute before the others. The second answers, and the third would a moment later. The first starts the cluster's time at once from two clocks.
If those are both a day ahead, so is the time, and nothing undoes that. The third clock would have outweighed them.

## Cause

The three seconds for the last voters counted from the first poll, so they were used up while there was no quorum.

## Fix

They count from when a quorum answers, and begin again whenever it is lost.

## Cost

After a stop of all, the time starts up to half a second later, or three seconds if a voter stays away.

## Test

Both cases of `StartingTimeTest` fail without the fix.

## The rest of that reading

| What is remembered | Why it was left |
|---|---|
| `Witness`: when each voter was last in touch | Each answer renews it, and an old one only ends a proof. |
| `Presence`, `Fellows`, `Elections`, `GuardedPeer`: since when a rival, a doubt, an election or a term has lasted | Each begins anew with its subject. |
| `Agreement`: for how long the clocks have agreed | It counts polls, and so no time in which nothing was heard. |
| `OtherVoters`, `LogVersions`: the last answer that conflicted, differed or had more seats | The voter's next answer replaces it. |
| `LeaderFitness`, `ServerPicker`, `ExternalBookKeeper`: who was late or silent | It changes only who is tried first, or delays an election. |
| `Voter`: that its files seemed damaged once | It lasts until the voter serves, so two passing faults far apart count as one that lasts. The files are only moved aside, and only beside others that have data. |
| `Overrule`: an operator's word for a disk | It lasts until the voter serves, even if the command timed out. That is meant, since a second voter may have to be started first. |
