# One flipped bit in a voter's snapshot lost committed metadata

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A voter got the leader's snapshot just as an epoch began. After a crash of all, that snapshot was damaged. The voter loaded the one before it, replayed its log
across the gap, and won the election with a database that lacked most of the metadata. Saved events were then deleted.

## Cause

Writes are numbered anew in each epoch, so a gap before an epoch's first write cannot be seen in the log. An empty file's name said where the last epoch had ended,
but it was made from the last write that this voter had logged itself, which is none after a snapshot.

## Fix

Those files are gone. In [the voter's history](../../../../docs/design/metadata.md#histories-that-conflict), each epoch names the last write that its leader had, and the log must have exactly that write before the epoch's first.
The record comes from the leader and has a checksum, so it does not depend on how the voter got its data. We did not use ZooKeeper's digests: one false mismatch would strike all voters at once.

## Cost

One more synced file for each epoch. A voter whose `history` is damaged copies the database from the leader, and a single voter then waits for `give-up`.

## Test

`DamagedVoterTest.noEarlierSnapshotMakesUpForOneThatCameFromTheLeader`, and `VoterSearchTest`.

## Review

Someone else looked for false alarms of the check for holes. Three and five real voters were killed at random syncs, with and without their unsynced writes, and one was sometimes put back to a backup;
one run kept only five epochs in a chain. No write was lost and no hole or conflict was reported, but they found [an older false alarm](catch-up-counts-as-damage.md).
