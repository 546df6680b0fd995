# A full manifest ended its log for good

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

With a manifest just under a megabyte, about 150,000 segments, every takeover failed with "would exceed 1000000 bytes". A store that keeps restarting
closes a segment each time, so the results log can get there in weeks. With `retention = "forever"` any log does in the end.

## Cause

A manifest was one ZooKeeper document. A takeover must add a segment, and only a log that has a writer is trimmed.

## Fix

The older segments now lie in *pages* of 2,000, which are documents of their own that never change. The manifest's document names them and holds the rest, so
one compare-and-set still decides each change. `Pages` has the argument for when a page may be deleted.

Rolling over less often would only have put the end off.

## Cost

The manifest's document has a new field, and there are new documents under `pages/`. A change to an old segment takes a second write. A roll-over in a long log now
writes far less. Every node that reads a log still holds its whole manifest in memory, at about 40 bytes a segment, and ZooKeeper can list about 12,000 pages.

## Test

`LongManifestTest`.

## Review

Someone else went through crashes between a page and its manifest, lost races and late sweeps by reading, and found no fault. A new test in `LongManifestTest` deletes a page under a reader, which then gets the later manifest and never a part of one.
