# The launcher's heap ignored a container's limit

Status: fixed.

A tester found it by reading. With a limit of 1 GB the launcher still gave `-Xmx2g`. A node admits what fits its heap, so senders could make the system kill it.

The heap is now at most two thirds of the limit, and leaves 256 MB, but is 128 MB at least. Nothing changes with the documented sizes, or with a heap that the operator has chosen.
In a smaller container a node now answers 429 sooner. Direct memory may be as large as the heap, so such a container is still no documented size.

`LauncherTest.theHeapLeavesRoomWithinAContainersLimit` stands in for the system's file. With the same stand-in, the old launcher gave `-Xmx2g`. No real container was used.
