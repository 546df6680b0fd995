# A node never learns a voter's address that was changed in all voters' configurations

Status: open.

## How it showed

`VoterSearchTest.noChangeOfAVoterLosesACommittedWrite` failed for five of 120 new seeds, such as 91011. A voter got a new address, and the other voters were restarted with that address in their configurations before they had heard from it.
Another node still listed the old address, and kept it. It could use the other two voters, but `replace-voter` would not give it a seat, and said that the moved voter must first be up (P70).

## Cause

A voter records a move only if another voter has it at the wrong address. Until a seat has moved or passed on, each node goes by its own configuration, since two may have different names for one host.

## Fix

None. Enter the new address in that node's configuration too, or start the moved voter before the others' configurations are changed.
A voter could record a move whenever its address differs from that of its entry among the members. But every voter of a drill would do so too, and its disks would then carry newer seats than the real ones. That was not tried.

## Cost

None.

## Test

`FormerVotersTest.aNodeLearnsAnAddressThatWasChangedInTheConfigurationsOfAllVoters` is expected to fail. New seeds of that search still fail with "the heir has the seat" after a twin, for this reason.
Where the metadata already lists the seats, as after a handover, a real node records its new address there once it has joined. The search's twins never join, so it shows this more often than real nodes would.

## Review

Someone else only read this. It makes no claim that a fix is impossible, and the one that it describes is left to try.
