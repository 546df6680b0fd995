# After a restore, give-up refused a node that the metadata had never known

Status: fixed.

## How it showed

Found by a tester of the operator's tasks, on real nodes. A fourth node joined after the voters had been backed up. Then all crashed, the voters went back to the backup, and the fourth node never returned.
After [the restore from the disks](../../../../docs/guide/operations.md), a group waited for that node. `magpie give-up`, which the documents prescribe, answered "there is no node n4". The group was still unserved 100 s later, in two runs of two (P59, P66). No event was lost.

## Cause

A restore puts the manifests back, but not the list of members. So a segment can name a node that is no member, and `give-up` accepted only members and voters.

## Fix

`give-up` also accepts a name that some segment lists. Such a node has no known address, so it is not asked whether it is healthy; one that runs joins by itself, and is then a member again. Any other name still gets 404.

`drain` still refuses such a node. A node that is given up needs no drain, since repair replaces it in its segments.

## Cost

For an unknown name, `give-up` reads all manifests before it refuses. Without a quorum of voters it then fails after five seconds, where it used to answer 404 at once.

## Test

`BadDiskTest.aNodeThatOnlyTheManifestsStillKnowCanBeGivenUp` fails without the fix. It covers the log store, and not the command's own check of the name.
In the tester's case, run once more, `give-up` succeeded, the cluster was well 4 s later, and no receipted event was missing.

## Review

A tester who did not write the fix ran the case on real nodes. Two unknown names got 404, and the forgotten node could be given up, also twice. Results were on time 4 s later. When the node returned with its old disk, it refused to serve from it. With an empty disk it joined, and `give-up` then refused it as healthy. No event with a receipt was missing at any step.
Without a quorum of voters, an unknown name got 503 after 6 s.
