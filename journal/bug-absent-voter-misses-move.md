# A voter that was down does not learn that another has moved

Status: open.

## How it showed

Found by a tester of the voters. While one of three voters was down, a second got a new address, which was entered in the configurations of both that ran. They were restarted, and went on after `give-up`.
The third then returned with its old configuration. After 95 s it still waited for the moved voter, which it looked for at the old address (P59). So it did not vote and was not ready, and the cluster had no voter to spare. `status` named the voter that it waited for, but not the address.

It also showed when both of the others had moved. The code before [the fix for nodes without a vote](bug-unseen-move.md) does the same. It passed when only the moved voter's own configuration had the new address.

## Cause

No running voter had the old address, so none saw a move, and each configuration stands. A voter records its move for another voter only as it starts, in `Voter`, if one that it then hears has it elsewhere.
Later on, `recordUnseenMove` does so only for an asker without a seat. The moved voter reaches the third, but an address that is no recorded move does not replace a configured one.

## Fix

None, and none was tried. A serving voter could also record its move when another voter has it at an address that is not merely another name for its host.

Until then, enter the new address in the absent voter's configuration too. That ended the wait within 8 s of its restart, and nothing was lost.

## Cost

None.

## Test

`FormerVotersTest.aVoterThatWasDownLearnsAnAddressThatTheOthersHaveFromTheirConfigurations` is expected to fail.
