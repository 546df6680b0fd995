# A drill cannot give up a voter that has ever moved

Status: fixed.

## How it showed

Found by a tester of the voters. A restore drill with two of three voters ran beside the real cluster, whose third voter had once moved to another address.
In the drill, `magpie give-up` refused that voter as "up and healthy", so the drill never had a quorum. The real cluster was unharmed.

## Cause

A seat that has moved outranks the configuration, so the drill knows the third voter at its real address. `give-up` guards against a mistyped name by asking whether the node is healthy and has its database.
Neither question introduces the asker, so the real voter answers both.

## Fix

If `give-up` would refuse a voter that the configuration does not list, the node now introduces itself to that voter. If the voter [takes it for part of a copy](../../../../docs/design/metadata.md#a-copy-of-the-cluster), the command goes on, within two limits.
Those are needed because a real node that has moved, and lists only former voters, is rebuffed in the same way, and the name may then be a slip.

- Only the voters in the node's configuration are told to trust their disks. The rebuff says that none of today's voters is among those.
- The voter's storage is written off only if the cluster that the node then joins has that seat at another address, where no healthy voter answers. A copy moves the seat as it begins, and the real cluster does not.

## Cost

Through a real node that is rebuffed, a mistyped name now ends in a timeout after 20 s, and not in a refusal at once.

## Test

`GiveUpTest.aDrillMayGiveUpAVoterThatHasEverMoved` fails without the fix. `aRealNodeThatListsNoneOfTodaysVotersOverrulesNone` and `aNodeThatListsTheHealthyVoterIsRefused` check that a slip still overrules nobody.

## Review

A tester who did not write the fix moved a real voter, and gave it up in a drill that left it out. The drill became ready. The real cluster went on, survived a crash of all afterwards, and lost nothing. A mistyped name was only read.
