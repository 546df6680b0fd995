# A voter that was down does not learn that another has moved

Status: fixed.

## How it showed

Found by a tester of the voters. While one of three voters was down, a second got a new address, which was entered in the configurations of both that ran. They were restarted, and went on after `give-up`.
The third then returned with its old configuration. After 95 s it still waited for the moved voter, which it looked for at the old address (P59). So it did not vote and was not ready, and the cluster had no voter to spare. `status` named the voter that it waited for, but not the address.

It also showed when both of the others had moved. The code before [the fix for nodes without a vote](../../0.4/voters/unseen-move.md) does the same. It passed when only the moved voter's own configuration had the new address.

## Cause

No running voter had the old address, so none saw a move, and each configuration stood. A voter recorded its move for another voter only as it started, in `Voter`, if one that it then heard had it elsewhere.
Later on, `recordUnseenMove` did so only for an asker without a seat. The moved voter reaches the third, but an address that is no recorded move does not replace a configured one.

## Fix

The returning voter already tried the silent one at the address that a proven voter has for it. The moved voter now records its move for that question too, whether the asker has a seat or not.

If both others have moved, the returning voter reaches nobody who could tell it an address. Two fixes were considered and not built, because each lets a restore drill touch the real cluster:

- A serving voter could record its move whenever another voter's answer has it elsewhere. But a drill's voter on the machine of a stopped real one answers just so, and it would be drawn into the real cluster.
- A voter could record every difference between its configuration and its disk as a move. But the voters of a drill would then do so too, and their addresses would outrank the real ones.

But their questions reach it, and name their addresses. So it now asks there, and they then record their moves. It does so only if the caller has served in a later epoch, is silent at the old address, and has that address in the voter's own database.
The last condition keeps a drill out, whose configuration differs from its database.

## Cost

None.

## Test

`FormerVotersTest.aVoterThatWasDownLearnsAnAddressThatTheOthersHaveFromTheirConfigurations` fails without the fix. `aVoterThatWasDownLearnsTheNewAddressesOfBothOthers` does so too.

## Review

A tester who did not write the fix only read it, and found no fault. A move while all other voters ran still worked on real nodes.
