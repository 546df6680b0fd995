# A node never learnt a voter's address that was changed in all voters' configurations

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

`VoterSearchTest.noChangeOfAVoterLosesACommittedWrite` failed for five of 120 new seeds, such as 91011. A voter got a new address, and the other voters were restarted with that address in their configurations before they had heard from it.
Another node still listed the old address, and kept it. It could use the other two voters, but `replace-voter` would not give it a seat, and said that the moved voter must first be up (P70).

## Cause

A voter recorded a move only if another voter had it at the wrong address. Until a seat has moved or passed on, each node goes by its own configuration, since two may have different names for one host.

## Fix

If a voter is silent, and a proven voter has it at another address, a node now asks there too. The question tells where the node had it. The voter then records its move, as it does when another voter has it wrong, and all learn of it in the usual way.
A node does this while it searches for the voters, when a voter's entry among the members has an address that it does not know, and when it is asked to take a seat.
A node that only has another name for the host gets its answer under that name, so nothing changes for it.

A voter could instead record a move whenever its address differs from that of its entry among the members. But every voter of a drill would do so too, and its disks would then carry newer seats than the real ones. So that was not built.

## Cost

A node asks each voter once a second for as long as a voter's entry has an address that it does not know. No format has changed.

## Test

In `FormerVotersTest`, `aNodeLearnsAnAddressThatWasChangedInTheConfigurationsOfAllVoters` fails without the fix. `aNodeThatHasJoinedLearnsAnAddressThatWasChangedInTheVotersConfigurations` has a node that uses the other two voters, and `aNodeThatHasAnotherNameForAVoterKeepsIt` shows what must not change.
With the fix, that search passed for all 120 seeds from 91000.

## Review

A tester who did not write the fix changed a voter's address in the configurations of the three voters alone, on real nodes under load. The fourth node learnt it and took a seat, and nothing was lost. Other names for one host were only read.
