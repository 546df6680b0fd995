# An earlier cluster's note kept a voter from voting

Status: fixed.

## How it showed

Found by a tester who followed up leads from reading the code, on real nodes. A machine had passed its seat on in an earlier cluster with the same list of voters, and still had its `.retired` note.
With an empty data folder it replaced a dead voter of a new cluster. It joined, and `magpie status` listed it as a voter and reported nothing, but it ran no voter. One more failure then stopped the cluster (P14, P59, P66).

## Cause

The note did not say of which cluster it was. Its handover outranked the real seats for good.

## Fix

The note names its cluster. A node whose data folder is of another ignores it. One with an empty folder still believes it as it starts, and takes the cluster's seats once it has joined and finds that the note is foreign.

## Cost

One more field in the note. A note of the same cluster still counts, so it must still be deleted when all of the cluster is restored from before its handover, as the documents say.

## Test

`FormerVotersTest.anEarlierClustersNoteKeepsNoVoterOut` fails without the fix.

## Review

A tester who did not write the fix repeated the case on real nodes. The node voted, and results went on after a second voter was killed. That also held if the node was slow to join, or if the new cluster had passed on another seat.
It failed with both together, and if the other voters already waited for that node. [Those two cases are open](../../0.5/voters/foreign-note-still-unseats.md). The fix did not cause them.
