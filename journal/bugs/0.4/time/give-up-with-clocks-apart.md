# Giving up a voter could not revive two whose clocks disagreed

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

After a crash of all three nodes, one stayed away and another's clock was 2 s fast. `give-up` answered 503, and the nodes waited for the voters to agree on the time.

## Cause

A start of the time needed every voter, or a majority of clocks within a second of each other.

## Fix

Once a node has joined the metadata, the cluster evidently does without the absent voters. After three more seconds a quorum then starts from its median clock, which is the earlier of two, within the usual limits.

## Cost

None was measured. If the earlier clock is the wrong one, the time starts behind until the clocks are mended.

## Test

`ClockIT.giveUpRevivesTwoVotersWhoseClocksDisagree`.

## Review

Someone else only read it, and noted that the rule applies to any start at which the metadata works without a voter, and not only after `give-up`. Such a start is never later than one from the median of all three clocks.
