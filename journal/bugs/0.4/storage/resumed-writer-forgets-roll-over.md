# A resumed writer added to a segment that it had closed

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A writer's machine had a snapshot taken, and the writer rolled over before its next entry, as an idle group or the results log may. Resumed from that snapshot, it wrote that entry into the old ledger.
All three members were up, and the entry was acknowledged, although it lay beyond the segment's end. It was found by reading, and shown in process.

## Cause

Only a takeover fenced a ledger, and only the open one. [The guard against a resumed writer](../../terms/resumed-writer.md) compares bytes under the same id, and the old ledger had none under this one.

## Fix

A bookie that is sent a manifest's tail fences that log's earlier ledgers. A member that gets neither the tail nor any entry has missed all since the snapshot, which is the case that [remains open](../../terms/resumed-writer.md#why-no-fix-is-possible).

The stored tails are not consulted at each append. One of them may come from a copy of the cluster, and would then stop an honest writer for good.

## Cost

A member that is far behind at a roll-over fetches the rest of the old segment by repair, and is no longer sent it.

## Test

`ResumedWriterTest.itAddsNothingToASegmentThatItHasClosedSinceTheSnapshot`. It makes the forgotten roll-over by hand.

## Review

Someone else read whether the fence can stall or stop an honest writer. It cannot, since a tail is sent only after the manifest has closed those ledgers, and the writer then ignores their answers.
Two tests showed that [a resumed writer could still get round it](resumed-writer-escapes-tail.md), although no member had missed all since the snapshot. Both ways are closed now.
