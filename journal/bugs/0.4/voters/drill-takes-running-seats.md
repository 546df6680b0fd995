# A drill at other addresses took the seats of the running cluster

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A seat had been handed over. The voters' disks were copied and started on other machines, with configurations that listed only the copies. Within four seconds the real voters listed the copies' addresses, and real nodes were sent to a store without their last writes.

## Cause

The copies' files of seats outranked their configurations, so they called the real heir. They had not served yet, so they looked like the real voters at new addresses, and nobody checked whether the old addresses still answered.

## Fix

The first attempt refused a node that had served and claimed its own seat from another address. The review below broke that, and it [refused an honest voter](renamed-voter-taken-for-copy.md) too.

Now a voter looks at every seat in what it is told, in questions and in answers. It ignores the teller altogether if that would move another voter which has answered within five seconds, or if the teller is in touch with another process in that seat at another address.
Ignoring a teller is the same as losing its message, so the argument for twins, which rests on passing runs on, still holds. A voter's own answer at its known address may move its seat, and an empty replacement may claim its own.

We also tried to let a voter ignore claims on its own seat while a third still saw it. A replaced process then stayed connected to the leader for seconds, and `TwinVoterTest` failed, so that was taken out.

A drill's voter still got the seat of its original if that was down, or if it started empty and alone. We first argued that this looks just like a voter that an operator has moved.
It does not, since the moved voter's configuration lists the real voters, and the copy's lists only copies. A node now introduces itself to a voter that its configuration does not list, with its address and that list.
The voter [refuses it](../../../../docs/design/metadata.md#a-copy-of-the-cluster) if it knows none of those addresses. A node also uses such a voter's metadata only after an answer, or a copy without a vote would have joined the real cluster.
And voters whose database was made at another address do not ask its members for heirs.

At first, a voter also knew the addresses in its own configuration. Another engineer broke that with a drill on the machine of a retired founder, which the real configurations still listed.
Now only today's voters count, and a node that looks for the voters ignores one that has another id than the configuration gives for its address.

## Cost

A voter that moves with its data waits for up to five seconds. A node at a new address must list one of today's voters, where its disk used to be enough.
A node asks each voter that it does not list once before it uses it.

## Test

In `BranchTest`, `aDrillAtOtherAddressesDoesNotTakeTheSeatsOfTheRunningCluster`, `aDrillInWhichAVoterStartsEmptyDoesNotTakeTheSeatsOfTheRunningCluster`, `aDrillDoesNotTakeTheSeatOfAVoterThatIsDown`, `aDrillOnTheMachineOfARetiredFounderDoesNotTakeTheSeatsOfTheRunningCluster`, `aNodeOfADrillDoesNotUseTheRealMetadata` and `aDrillFromBeforeAHandoverDoesNotLookForTheRealHeir`.

## Review

The engineer who had found the bug broke the first fix in two ways. It judged only the asker's own seat, but an asker that was let in was believed about all seats.
So if one real voter had been down for five seconds, or one voter of the drill started empty, the real voters again listed the drill's addresses for every seat. In the second case all three also took themselves for replaced, and stopped serving.
Both ways were tried again after the second fix, by its author. The real voters that ran kept their seats.

Someone else only read the second fix. It ignores a teller only while the voter that would be moved still answers, and no lasting wait was found in that.

These reviews came before the introductions.

Their reviewer found the drill on a retired founder's machine, and saw it refused after the second fix. In 69 random histories of moves, handovers and old disks, the first form of the introductions locked no real node out.
