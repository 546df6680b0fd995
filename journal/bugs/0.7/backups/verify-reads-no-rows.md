# `verify --archive` passed files whose rows were wrong

Status: fixed in 0.7. It decodes every row.

## How it showed

It was a known issue that only checksums and stated counts were checked. A tester of the fix then destroyed a file beyond the slowest group's end, and got "ok".

## Cause

The check trusted the footers, and ended where the slowest group did.

## Fix

The rows are held against the results by the checker of `verify`, and against the replay while the events are kept. Files that no manifest lists are faults. It reads up to the furthest group. [The decision](../../../decisions/history/archive-from-facts.md) has more.

## Cost

It is far slower, and replays what is still kept.

## Test

`ArchiveCheckTest`, and `LastReleasesArchiveTest.rowsThatDoNotBearAResultOutFailThoughTheirNumberIsRight` with the real checker.
