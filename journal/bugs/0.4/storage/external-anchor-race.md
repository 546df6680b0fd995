# Two writers were both let past a log's anchor

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

By reading, and then in a test with an external BookKeeper. A writer stood still between committing its segment and recording it in [the anchor](../voters/external-old-metadata.md), and the manifest went back.
It woke after the next takeover had read the anchor. Both writers were then told that entry 10 was theirs.

## Cause

The anchor took any segment with a higher id, so it took first the one and then the other. The takeover had fenced only the segment before them.

## Fix

After it has written the anchor, a writer reads the manifest again, and goes on only if its segment is still the open one. A takeover reads in the opposite order, first the manifest and then the anchor.
So either the writer sees that it was forgotten, or the takeover sees its segment. The writer's read goes past its node's cache, and the takeover's follows a `sync` of BookKeeper's ZooKeeper.

## Cost

At each new segment, appends wait for one more read of Magpie's metadata. A takeover waits for the `sync`.

## Test

`ExternalStepBackTest.aWriterWhoseSegmentWasForgottenBeforeItsAnchorIsToldNothing`.

## Review

A reviewer only read it, and went through the orders of the writer's two steps and the takeover's two. In each, one of them finds the other.
