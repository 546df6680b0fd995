# A drill from a snapshot of running nodes exited

Status: fixed.

## How it showed

Seen once by a tester of the drills, and traced by the author. The nodes of a drill that began from a snapshot of running nodes exited, saying that another node with their id was running. The real cluster was unharmed.

## Cause

The snapshot holds the entries which say that the real nodes are up. They end with their sessions, some six seconds after the drill's voters begin to serve. A node that joined sooner asked the entry's writer whether it still ran, and the real node said yes.

## Fix

A node whose data folder has joined before now waits for such an entry to end. It is refused only if the entry outlasts three sessions, which shows that its writer lives in this very cluster. It never takes the entry from a writer that has answered.

## Cost

A second node that is started from a copy of a running node's folder is refused after 18 s, and not at once. One with an empty folder is still refused at once.

## Test

`BranchTest.aDrillStartsFromASnapshotOfRunningNodes` fails without the fix. `MetadataTest.aTwinIsRefused` covers the refusal.

## Review

A tester who did not write the fix started two drills from snapshots of running real nodes. Both became ready, and the real cluster lost nothing.
A twin with a copied folder, once of the leader and once of a follower, was refused within 30 s of its start. Receipts never paused for more than 0.3 s meanwhile. `MetadataTest` is as strict as before.
