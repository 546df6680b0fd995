# The voters' own log took the last room of full disks

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

Three idle nodes with 128 groups had 9 MB free. Storage rationed its writes and took 1 MB. The voters took the other 8 MB within four minutes, failed for lack of space, and stayed so. Without the metadata nothing could be trimmed.

## Cause

Each storage node writes its mark to the metadata once a second. ZooKeeper began a new log only after 5,000 writes or 8 MB at least, and a voter keeps the logs behind three snapshots. Storage leaves the metadata only 4 MB.

## Fix

A voter whose disk has less than 128 MB free takes a snapshot after each 256 KB of writes, or after as much as its data takes if that is more, and purges within half a second. Its folder then shrinks to a few megabytes, and stays there.

## Cost

On such a disk a voter writes up to twice as much, and can go back less far if a snapshot is damaged. Metadata of several megabytes still needs several times that much room.

## Test

`SpaceTest.aVoterGoesOnWritingInTheLastRoomOfItsDisk` writes 6 MB through a voter on a file system of 4 MB. It needs the right to mount.

## Review

The engineer who had found the bug ran the same three nodes again. Each voter's folder stayed between 1.0 and 1.3 MB for over four minutes, and 7 MB stayed free.

## Review

A reviewer found that [a purge could delete the open log](purge-deletes-open-log.md), which is mended. `VoterSearchTest` was then run on twelve new seeds with a snapshot after every 400 bytes, and no write was lost.
One of its 24 cases, seed 92003 of the changes of a voter, could not hand a seat over, and mostly cannot without those snapshots either. The heir kept a moved voter's old address, since that test's voters do not join the cluster to announce a move. When they do, it passes.
