# A plain power cut could count as a voter's bad disk

Status: fixed.

The manual stated this limit, and a review of the known bugs listed it. It was shown on files that a test had changed, and not with a real power cut.

## How it showed

A voter syncs several writes together, and a disk may store their sectors in any order. If a power cut lost a sector of one write and kept a later write, the voter failed with "CRC check failed".
If it lost the first sector of a new log, the error was "invalid magic number". The voter then counted as damaged. A power cut strikes all voters at once, so two could be damaged and wait for an operator. A single voter could not start at all.

## Cause

Only the very last record of a log could be torn. And ZooKeeper begins a new log before it has synced the old one, so the new one could outlast the end of the old.

## Fix

A record that lacks a sector ends the log, with all behind it, unless the voter's history knows that it was synced. A log whose first record is torn is deleted. A log is synced before the next one begins.

Syncing each write by itself would leave no doubt, but gives up the group commit on which large clusters rely. It was not tried.

## Cost

One more fsync for each new log. The history is saved twice a second, and after a power cut it may be some seconds older. If a disk zeroes a synced sector within that last stretch, just as the voter crashes, that now looks like a torn write.
The voter then has an old disk where it had a damaged one. Among three or five voters that is the one bad disk which is allowed. A single voter does not notice it.

Two bad disks at once can still lose writes, among five voters too.

## Test

In `DatabaseTest`, `aPowerCutMayTearAWriteAndKeepALaterOne` and `aPowerCutMayLoseOnlyTheFirstSectorOfANewLog` fail without the fix. The sync between two logs has no test.

`anEarlierWriteThatLacksASectorIsDamage` left the very files that a power cut can leave, and so asserted the bug. Its successor damages a write that is known to be committed, and also checks that the log is left as it was.
