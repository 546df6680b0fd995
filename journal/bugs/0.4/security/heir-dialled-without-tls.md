# Beside an external BookKeeper, a new voter with another port was out of reach

Status: fixed.

## How it showed

Found by a tester of the operator's tasks, on real nodes. A secured cluster with an external BookKeeper passed two seats to nodes whose ports differed from those of the first voters. Then the third voter crashed.
The two new voters were a quorum, yet every node said that it could not reach the metadata store, and none was ready 98 s later (P59, P70).

## Cause

A node must dial an external BookKeeper without its own TLS, and a voter with it. `InnerPorts` told the two apart by the metadata ports of the voters in the configuration. A voter at any other port was dialled in plain text, and hung up.

## Fix

`ServerPicker`, which chooses every server that the node's ZooKeeper client dials, now tells `InnerPorts` the port first. The configuration no longer decides.

## Cost

None. As before, no voter's metadata port may have the number of an external bookie's port.

## Test

`ServerPickerTest.aVoterThatNoConfigurationListsIsDialledAsANode` fails if the picker does not tell the port. It covers only that step. The tester's case on real nodes passes with the fix.

## Review

A tester who did not write the fix reran the case once on five real nodes, and it passed.
By reading, every server that the picker hands out is noted first, and an external ZooKeeper is not affected, since Netty does not dial it.
