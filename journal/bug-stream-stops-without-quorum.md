# Without a quorum of voters, most nodes refuse results that they could reach

Status: open.

## How it showed

Found by a tester of the core, on real nodes. Only the voters' ports were cut. One node of three then gave 503 for a result of 20 s ago, and after a pause of 0.7 s its stream stopped, while the publisher went on (P43).

## Cause

A result that is not in a node's memory is read from the log. To read in the open segment, a node must know that its manifest is right about that entry. It learns that from the voters, or from the writer's mark, and only the first standby is given the mark.

## Fix

One was built, and is not yet merged. The news of each result carried the publisher's mark, and relays passed it on. With it both tests below passed, and so did the tester's case.
But it changes the course of every simulation, and two cases of `ClockRateScenariosTest` with a fourth machine then failed. Those have since been mended.
With it, `FailingRecoveryScenariosTest.aNewOwnerThatItsStandbysNeverHeardGetsNoMoreThanTheTimeout` still fails, for 8 of 40 seeds and its own among them. Without it, 2 of 40 fail.
Just after many claims the standbys rank themselves by different views, and can all leave the first place to another, which costs one more timeout. That must be mended first.

## Cost

None.

## Test

Both tests of `NoQuorumReadsTest`, which are expected to fail.
