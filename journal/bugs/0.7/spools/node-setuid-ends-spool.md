# A Node service that dropped root never spooled again

Status: fixed.

**Found by** a second outside test of the spools. Of 16 services, the one that called `process.setuid()` during the trial write had none of its 100 later events on disk when it was killed, in both runs.

**Cause.** The process for the disk was replaced by one of the new user, which could not empty root's folder. So the client kept that folder, and every write failed.

**Fix and cost** are those of [the same bug in Python](python-setuid-ends-spool.md). Java's client is unchanged: a JVM can change its user only through native code, and that was not tried.

**Test:** "an application that changes its user while it has a file gets a new folder" in `disk.test.js`. It needs root.
