# A voter that stopped as it caught up counted as damaged

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

Real voters under writes were killed at a random sync of their folder, alone or all together, and half of them lost what was not synced.
In 14 rounds with three voters and 12 with five, one voter of each cluster then moved its sound files away: "The current epoch is older than the last zxid".
That alone heals. But if another voter's disk is bad at that time, neither finds a quorum to copy from, and the metadata store stops with only one bad disk.

## Cause

A voter that has missed an election stores the leader's writes first, and records the epoch afterwards. ZooKeeper refuses to load files that lie between those steps.
A crash, or a full disk, leaves just such files. The other order would be worse, since the epoch would then speak for writes that the voter lacks.

## Fix

Before a voter stores data of an epoch that it has not entered, it stores the leader's chain of epochs in a second file. At a start with such data it enters the
epoch of its last write from that chain. It is then a follower of that epoch that lags. The check for holes applies as before.

We did not choose to cut the unfinished writes off instead, because the files look the same if only the record of the epoch has gone back.

## Cost

One more small file and two syncs, when a voter gets a snapshot or has missed an epoch. An ordinary election pays nothing.

## Test

`DamagedVoterTest.aVoterThatStopsAsItCatchesUpIsNoSecondBadDisk`, with missed writes and with a snapshot.
With the fix, 13 more rounds of random kills with three voters and 14 with five set no files aside.

## Review

A second engineer read the fix for a stale `leaders-history`, a catch-up that stops halfway, and a log that is cut back before it, and found no fault.
Real voters were then killed with a power cut in about 20 rounds around handovers, so that they often had to catch up. None lost a write or set its files aside. The kills were not aimed at the catch-up itself.
