# A change to appends left the format as it was

Status: fixed.

Found by a tester of the fixes to storage.

## How it showed

Three nodes were restarted one at a time from a build before [roll-overs were announced](../storage/resumed-writer-escapes-tail.md) to one after. Both said format 6, so the new node was let in.
The cluster did not get well again, and after the second restart a group was not served (P69, P72). Nothing was seen to be lost. No build with format 6 had been released.

## Cause

The key of an append now carries a count of roll-overs, so old and new storage nodes refuse each other's appends. The format was left alone on purpose, because it was unreleased. But builds of it can still meet.
The page on upgrades also still gave the format as 4.

## Fix

The format is 7, so such a node exits with the reason and changes nothing.

## Cost

There is no upgrade in place from builds with format 6.

## Test

`FormatShapesTest` now holds the messages against a file that is named after the format. It saw records only, so it did not notice the changed key. It now holds the layout of that key too, and fails if a field of it moves while the file stays as it is.

## Review

A tester who did not write the fix restarted one of three real nodes of format 6 with this build, three times. It exited with 1 and the reason, and every file of its folder was unchanged. With its old build it was well again within 6 s.
The first case passes too, if the machine is not busy: it allows 6 s for the exit, which took 7.7 s once beside another cluster. An empty node that joins a cluster of format 6 was not tried.

Another tester, who did not write it, checked the addition to `FormatShapesTest`. It adds one line to the comparison and removes none, so the test is no less strict. It passes, and fails if the roll-overs are read from another place in the key.
It does not call `Addressee.withRollOvers`, so it still passes if only the place at which they are written moves.
