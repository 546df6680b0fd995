# A segment that stayed empty can be reported as lost

Status: open.

## How it showed

It was found by reading. A node holds an entry that was never acknowledged, in a segment that is then dropped as empty. While the node is away, 32 more segments of that log stay empty in a row.
On its return it [reports a lost segment](bug-lost-segment-deleted-silently.md) in `status`, until an operator deletes the folder `lost-segments`. Nothing is lost, and nothing waits.

## Cause

A segment names only the last 32 that it has replaced.

## Fix

None was built. A log that is never written rolls over at each restart of a member, so a list without a limit would in time outgrow the manifest. To say nothing of the older ones would hide a true loss, which is worse.

## Test

`ManifestTest.aSegmentThatWasDroppedAsEmptyIsNeverTakenForLost` is expected to fail.

## Review

Someone else only read this, and agrees that a false report is better than a hidden loss. That is a reason for the choice, and no proof that it cannot be fixed.
