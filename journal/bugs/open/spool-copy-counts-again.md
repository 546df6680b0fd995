# A spool's file that is restored from a copy counts again

Status: open. No complete fix is possible with bounded memory, but one for a copy that comes back within a day is left to try. Those who wrote [the locks](../../decisions/clients/spool-ownership.md) found it by reading.

A `.sent` file has its batch's name, so its copy is a retry, or `unknown` after a day. A `.new` file gets its name only when it is sent. So a copy of it that comes back after it was drained takes a second name, and counts twice.

## Why no fix is possible

Take two runs. In both a host writes a file, and its disk is copied block by block. In the first the file is drained, and a year later the copy is put back. In the second the host dies at once, and a year later the copy is put back.
The guide promises that events which were never sent can wait for any time, so the second run must count them, and the first must not. The client has the same disk in both, with the same inodes and times. So only the cluster could tell, by a record of every file that it ever took, kept for ever. Any sender could grow that without limit, and a cluster that was restored from a backup would lack it.

## What would narrow it

Neither was built.

| Option | What it costs |
|---|---|
| Number each file when it is written, so that a copy within a day is a retry | A group remembers 1,024 numbers of a session, and an outage leaves thousands of files, which several heirs send in any order. With a session for each file, the cluster would keep up to 40 new sessions a second for each process, for a day. It changes all three clients and the rule for retries. |
| Note the file's inode in it, and refuse one whose inode has changed | It misses snapshots, and drops the events of a spool that was moved to another disk. |

## A second opinion

A reviewer who did not write the changes tried to break the argument by reading, and could not. Numbers and ranges shorten the record but do not bound it: any subset of the files that were ever written may have been drained, so the cluster needs a bit for each.

But it rules out only a complete fix. The test puts a plain copy back at once, and the argument says nothing against fixing that case, or any copy that comes back within a day. The first option above would. Its cost may be lower than stated, since a record of ranges for each writing process needs no session for each file. So for recent copies a fix is left to try, and none has been tried.

## Test

`SpoolRulesIT.aFileThatIsRestoredFromACopyCountsOnce` is expected to fail. It uses Python; all three clients follow the same protocol.
