# A node whose disk hung counted as whole

Status: fixed. Found by an outside test of the storage of 0.4.0.

## How it showed

One of three nodes synced nothing for a minute. `status` showed no warning and three copies everywhere, and `/-/safe-to-stop` on another node gave 200. After that node was stopped, no batch got a receipt. That was so in 3 of 3 runs. With five nodes the false picture lasted 30 s, in one run.

## Cause

A disk that hangs fails no call. Probes need no disk, and a writer counts a member as reached until it is 8 MB or 10,000 entries behind. The node's repair blocks in a read, so its figures keep their last values.

## Fix

A node notes its calls to its disks while they are under way (`DiskCalls`): the journal's records, the copy of each mark, repair's reads, and the voter's writes.
Once one is three seconds old, `status` says so, and the node counts a short segment. Either keeps `/-/safe-to-stop` at 503.

No disk is ever idle. Each storage node syncs a mark every second, and each mark goes through every voter's log. So a node without an overdue call has written within about four seconds. Marks are rarer above 32 storage nodes.

We did not use the writers' view of a stuck member. It covers no voter, and no node that is in no open segment, and it lasts for a minute after the disk has recovered.
A trial write to a file of its own would miss a hang that strikes only some files.

## Cost

Two changes to a set for each sync. A disk that needs over three seconds for a call also holds up a rolling restart. A hang shows only after those three seconds.

## Test

`HungDiskIT` freezes one real node's file system.
In the tester's case, the stop is now refused.
