# A node that was refused had already changed its folder

Status: fixed. An outside test of the operator's tools found both cases by reading.

## How it showed

A folder of 0.3.0 was marked as format 9 before the fixed settings were compared, so a node that was refused for them could not go back. And a node with another node's folder started its voter on that database before it was refused.

## Cause

Both checks were made only in joining, which needs a quorum of running voters.

## Fix

The folder's owner is checked before anything starts. A voter of 0.3.0 also reads the cluster's definition from its own files first. That costs one more load of the database, once.

A node without a vote has no definition of its own. It now reads the voters' before it marks its folder, and so waits until they serve, as it did a moment later anyway.
Voters that have yet to get their metadata from `magpie migrate` hold none, and nothing is compared then.

## Test

`UpgradeIT.aVoterThatIsRefusedKeepsItsFormat` and `soDoesANodeWithoutAVote`.
