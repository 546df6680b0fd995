# A node with one copy could join a cluster that keeps three

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A developer's file with `storage.copies = 1` was pointed at a real cluster. The node joined, was given a group, and wrote it to its own
disk alone. Senders got ordinary receipts, and the events were gone with that disk.

The reverse was possible too. A single node was restarted with three copies beside two new nodes. Its older segments kept their one
copy, while `status` showed no short segments.

## Cause

Each owner took the number of copies from its own file, and nothing compared the files. The same was true of `storage.bookkeeper`.
Repair replaced members, but never added one.

## Fix

The charter now holds the number of copies, and whether and under which path an external BookKeeper is used. A node that differs is
refused before it registers, with a message that names the key. Besides, repair counts a segment with too few members as short, and
adds members until it has enough.

Letting the number rise was considered and dropped. One stray node could then stop a single node's writes, by demanding three machines.

## Cost

The charter has a new field. A single node can no longer be grown into a cluster with three copies; that had never been safe.

## Test

`MetadataTest.aNodeThatWouldStoreLogsOtherwiseIsRefused` and `ReplicasTest.aSegmentWithOneMemberGetsTwoMore`.

## Review

Someone else only read it, and found no fault. Another BookKeeper under the same path is still admitted.
