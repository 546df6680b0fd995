# A second `migrate` said "done" without copying

Status: fixed.

Found by an outside test of the operator's tools.

## How it showed

A cluster of 0.3.0 on an external ZooKeeper and BookKeeper got new machines as voters and storage. The operator migrated, went back as the manual says, ran 0.3.0 for a while, and migrated again.
Every node said "The migration is done" within seconds. All 500 events since the first migration were gone, and their windows were published anew as complete and empty, in 3 of 3 runs. Under load, 77,244 events were missing.

## Cause

If the voters held a definition with the source's cluster id, the copy counted as finished. Going back restores only folders that existed before, so the new machines still had the first copy.
By reading, the same held for a first try that had failed, and for the ledgers on a new storage node without a vote.

## Fix

- Before the first entry is copied, the voters note a SHA-256 of all the source's entries and their versions. The fenced definition is among them, and the fence is written only once. So lifting it changes the checksum even if nothing else happens.
- The copier compares that with the source when it resumes, before it writes the definition, and after it has copied the logs. Every other node compares it once, before it does anything.
- Each copy has a random id, which a node notes in its folder before it opens its storage. A folder with another id is refused. That covers a migration of BookKeeper alone, where no source ZooKeeper exists.

Two other ways were turned down. Comparing the source with the copy entry by entry fails on a resumed run, since moving the logs changes the copy. And erasing a stale copy unasked would destroy a cluster that has gone live on it, so the command refuses and the manual says what to empty.

## Cost

Every node that runs `migrate` must reach the old ZooKeeper, and reads all of Magpie's entries there. The copier reads them five times. That was not timed.
A migration that 0.4.0 began has no checksum, and must begin again.

## Test

`MigrateIT.nothingOfAMigrationIsUsedAfterGoingBackFromIt` fails without the fix. It has the stale voter, the stale storage node, and the remedy. The script that showed the bug now ends in the refusal.
A first try that is killed in the midst of copying the metadata, and then gone back from, has no test.
