# A voter's purge could delete the log that it was writing

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

By reading the change that [purges more often on full disks](voter-log-takes-last-room.md), and then in a test of the database alone. A log that began during a purge was deleted, and the writes that followed were synced to a file without a name.

## Cause

The purge first asked which logs its oldest snapshot needs, and then listed the folder. A log that began in between was not among the needed ones. It was deleted if its first write lay before that snapshot.
That happens when a follower's disk has hung: the follower goes on applying what the others commit, so its next snapshots are ahead of its log. With a snapshot after each 256 KB, a minute's backlog is enough for three.

## Fix

The folder is listed first, so a purge deletes only files that it has judged.

## Cost

None.

## Test

`DatabaseTest.aLogThatBeginsDuringAPurgeStaysThoughTheSnapshotsAreAheadOfIt`. It runs the race 200 times, and failed in each of three runs without the fix.

## Review

Someone else only read the fix, and found no fault. A log that begins after the listing is never deleted, and the one before it goes only if the oldest snapshot that is kept covers it.
