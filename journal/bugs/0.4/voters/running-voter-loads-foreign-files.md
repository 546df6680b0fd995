# A running voter loaded files that it had not written

Status: fixed.

## How it showed

Suspected by a tester of [the inventory](leftover-snapshot-replaces-metadata.md), by reading, and shown by the author with a voter's database alone.
A snapshot of another history was put into the folder while the database was open, as by a restore to the wrong machine. When the log was then cut back, the database loaded that snapshot and reported no fault.
A foreign log that began where the real ones ended was applied at the end of a term. By reading, such a voter still counted as proven, and could have led with the foreign data (P14, P15).

## Cause

The inventory was checked only as a voter started. But ZooKeeper reads the folder again after it cuts its log back, and at the end of each term.

## Fix

The database checks the files against the inventory before each such reading. If one is not listed, the voter stops as after a failed write, and its next start judges the files as before.
So the new check sets no files aside by itself, and a false alarm would cost one restart of the voter.

A related suspicion was that a stray copy such as `log.100.bak` makes a voter count as damaged. It does, and rightly, since ZooKeeper ignores the suffix and loads the copy.
Nothing is lost. `status` names the file, and the database is whole again once that is moved away. [The metadata page](../../../../docs/design/metadata.md#damaged-and-full-disks) now says so.

## Cost

At the end of a term a voter reads the first write of its newest logs. When it cuts its log back, it reads its newest snapshot once more.
A file that appears between the check and the reading is still loaded.

## Test

`DatabaseTest.aSnapshotThatAppearsWhileTheVoterRunsIsNotLoadedAfterCuttingBack` and `aLogThatAppearsWhileTheVoterRunsIsNotLoadedAtTheEndOfATerm` fail without the fix. `aStrayCopyOfALogIsNamedAndHarmsNothingOnceItIsRemoved` has the stray copy.

## Review

A tester who did not write the fix put a drill's log into the folder of a running voter, and cut that voter off. It refused the log, set its files aside and caught up.
There was no false alarm in 55 cuts, pauses, crashes and erasures among three and five real voters, with about 8,000 changes of the regions and a snapshot at least every 60 or so writes.
Whether a log was cut back in those runs was not checked.
