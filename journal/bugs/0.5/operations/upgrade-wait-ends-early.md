# A second of silence ended the wait for the voters of 0.3.0

Status: fixed.

Found by an outside test of the operator's tools.

## How it showed

One of three nodes was restarted with 0.4.0, and waited as promised. The other two were paused for two seconds. The node took its folder to format 9, and 0.3.0 then refused that folder, in 3 of 3 runs.
A later outside test showed the same with no silence at all, beside a voter that had got its seat by `replace-voter` and was in no configuration.

## Cause

The node waited only while some voter answered "speaks only format 8" in the present round. A round of timeouts counted as "all have stopped". And it asked only the voters in its configuration.

## Fix

A voter has stopped once its port is closed, or it answers as a later release. Until then it counts as it was last found. Voters that were never found must be too few for a quorum.

Waiting for every voter was turned down: a machine that dies during the stop would then keep five voters from ever starting, before the port for `give-up` is even open.

The configuration may list founders whose machines are long gone, and silence now matters. So the voters are those that the folder knows. A folder that has missed handovers goes on once most voters in its configuration answer as a later release.

## Cost

If a machine is heard as 0.3.0 and then dies, the nodes that heard it wait until it returns or they are restarted. A silent minority that was never heard may still run 0.3.0, without a quorum.

## Test

In `UpgradeFromFormat8Test`, `aVoterOfVersion030ThatFallsSilentHasNotStopped` and `votersThatWereNeverHeardMayHaveAQuorumOfVersion030` fail without the fix.
The earlier test ended its wait with a failure that was no closed port, and so asserted the bug. It now closes the port. In both scripts that showed the bug, the node now runs 0.3.0 again.
