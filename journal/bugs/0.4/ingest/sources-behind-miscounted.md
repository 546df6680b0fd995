# The number of sources that were behind was wrong

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

It was found by reading, and the tests then showed it. A source with both a session and trace exports counted twice. A session for whose progress a full group had no room did not count at all,
and nor did a live exporter without events in that window.

## Cause

The number was the sum of two counts that knew nothing of each other: the sessions that were not done, and the exporters with events in the window.

## Fix

`Sessions.sourcesBehind` now knows all live senders, and gives each name once. A session without room for its progress still notes when it was last heard, and so does each source that exports.
The first group of a source's row does the counting, so it now gets a piece of each export even if that has no events for it.

## Cost

A session takes 8 bytes more, and a live exporter about 200. Checkpoints list the live exporters, which is part of format 4. Where a row spans groups, an export needs the row's first group to be up.

## Test

`SourceCountScenariosTest.aSourceWithASessionAndExportsIsBehindOnce`, `SourceCountScenariosTest.anExporterIsBehindForAsLongAsItIsLive` and `SessionsTest.sessionsForWhoseProgressThereIsNoRoomAreBehindForAsLongAsTheyAreLive`.

## Review

Someone who did not write the fix only read it, and found no fault.
