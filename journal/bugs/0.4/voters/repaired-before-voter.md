# The status called a disk repaired while its voter was still empty

Status: fixed.

## How it showed

Found by a tester of the operator's tasks. A voter's node was started with an empty data folder, while its ports for elections were blocked. It joined through the other voters, and repaired its storage.
`magpie status` then showed no node down and no short segments, so the operator replaced the next disk, as the documents allow (P65). Two voters were now empty, and the cluster waited for `give-up` (P59). Nothing was lost.

## Cause

The short segments were those of storage alone. A voter that had not caught up showed only as a line of what the cluster was waiting for.

## Fix

A node whose voter does not serve reports one more short segment, even if it has no storage. Every procedure that waits for a repair already goes by that number.
We did not make the cluster unready for it, since a cluster is ready even while a voter is down.

## Cost

Each voter shows one short segment during an election, and for as long as there is no quorum. The metric `magpie_storage_short_segments` still counts storage alone. No format has changed.

## Test

`WaitingIT.aNewDiskIsNotCalledRepairedWhileItsVoterIsEmpty` fails without the fix.

## Review

A tester who did not write the fix read it, and ran the case that first showed the bug on real nodes, which passed. In other runs with handovers, drains, restarts and emptied folders, the short segments always went back to zero once the voters served.
