# The seats of a foreign note stayed on disk after the node had forgotten them

Status: fixed.

Found by one who repeated the newest tests on crowded cores.

## How it showed

`FormerVotersTest.anEarlierClustersNoteKeepsNoVoterOut` failed. After all three voters were restarted, v0 had no seat and gave no reason, and the other two waited for it.

## Cause

A node with an empty folder [believes a foreign note](../voters/foreign-note-unseats-voter.md) until it has joined, and saves those seats. When it then took the cluster's seats, and these were the ones in its configuration,
it did not save them: a configuration is not saved until the node's voter has served and a later round has noted that. A node that stopped in between started with the foreign seats, and got its own back only by joining, which may need its vote.

## Fix

Seats that equal the configuration are saved at once if the disk has others.

## Cost

None. A configuration that was never saved can still be corrected.

## Test

`SeatingTest.aForeignNoteThatIsForgottenLeavesNoSeatsOnTheDisk` fails without the fix. The test that showed it is unchanged.

## Review

A tester who did not write the fix only read it, and found no fault. A configuration is still not saved while the disk has no seats. No foreign note was tried on real nodes.
