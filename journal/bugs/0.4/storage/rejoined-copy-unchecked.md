# A former member joined a segment again without reading its old copy

Status: fixed.

Found by a tester who followed up on the fixes to storage.

## How it showed

A node was drained, and the drain was called off, so its old copies stayed on its disk. One bit flipped in one of them. Then another node was drained.
The first took its place at once and fetched nothing, and no node showed short segments. With the other two members stopped, a replay broke off at the damaged entry.
No data was lost, since that would need the other two copies to fail before the next scrub.

## Cause

Repair remembered how much of a copy was intact for as long as the segment existed, but it scrubs only the segments of which the node is a member.
So what it remembered of a former member's copy could be as old as the retention, and it still counted as proof when the node was chosen again.

## Fix

In every round in which a node is neither a segment's member nor chosen to join it, repair sets what it knows of that copy back to nothing.
When the node is chosen again, it reads every entry, and fetches the damaged ones, before it enters the manifest.

## Cost

A node that joins again reads its old copy once, at up to 64 MB/s. So does one whose copying was interrupted because another node was the better choice for a while; it does not fetch those entries again.

## Test

`DamagedCopiesTest.aFormerMemberChecksItsOldCopyBeforeItJoinsAgain`, which fails without the fix.
In the tester's case on real nodes, the node now fetched the damaged entry, and its copy alone gave the whole replay.

## Review

A tester who did not write the fix ran the first case once on real nodes. The former member fetched the damaged entry anew, and its copy alone then gave all 76,800 events. A node that is chosen and passed over in turns was not tried.
