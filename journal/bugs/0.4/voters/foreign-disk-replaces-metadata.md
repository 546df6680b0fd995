# A voter with another cluster's disk replaced the metadata

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

One voter was started with the data folder of a cluster that had held more elections. It became the leader, and the two good voters copied its database.

## Cause

A voter read its cluster's id once, at its start. A founder had none then, and a voter without one accepted anybody.

## Fix

A voter now takes up the id when its node has joined. It does not depend on that, though: the first epoch in [the voter's history](../../../../docs/design/metadata.md#histories-that-conflict) has a random mark, which tells clusters apart from their first election on.

## Cost

Questions between voters carry the history, which is some 40 bytes for each of at most 256 epochs.

## Test

`BranchTest.foundersThatNeverRestartedKeepAnotherClustersDiskOut`.

## Review

Someone else read the fix and its test, and found no way round it. They ran no new attack on it.
