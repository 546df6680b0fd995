# Without a quorum of voters, most nodes refused results that they could reach

Status: fixed.

## How it showed

Found by a tester of the core, on real nodes. Only the voters' ports were cut. One node of three then gave 503 for a result of 20 s ago, and after a pause of 0.7 s its stream stopped, while the publisher went on (P43).

## Cause

A result that is not in a node's memory is read from the log. To read in the open segment, a node must know that its manifest is right about that entry. It learns that from the voters, or from the writer's mark, and only the first standby was given the mark.

## Fix

The news of each result carries the publisher's mark, and relays pass it on. Every node so knows the results log's manifest before the voters are lost, and how far it holds. A mark that has come by this way is used only for reads, and not as evidence in a takeover, since it may be older than one that the node has heard as a standby.

To ask the publisher for missing results was weighed. That would not serve a node that reaches the storage but not the publisher.

The fix changes the course of every simulation, and so brought to light [a fault in the order of standbys](../failover/standbys-leave-first-place-empty.md), which was mended first.

## Cost

The answer to `Follow` and to the two confirmations has a new field. Every node reads the results log's manifest once for each new segment, and a few times a second while its mark names another segment than its manifest does.
A node that has not learnt of the open segment before the quorum was lost still answers 503 for what is not in its memory.

## Test

Both tests of `NoQuorumReadsTest` failed before the fix. In the tester's case all three nodes now serve the old result, and their streams are current.

## Review

A tester who did not write the fix repeated the first case on real nodes. All three served the old result, and their streams stayed current.
On five nodes the publisher was then deposed six times, half a second after it had been cut off from the other copies, while two nodes without the metadata kept the old manifest and heard the marks. One of them reached only the old publisher's copy.
No node served a changed result or skipped one, in over 8,000 reads of 853 results and five streams. By reading, a stale mark does no harm, since it counts only beside a manifest that ends with its own segment. Metadata that goes back in time was not tried.

Two further cases have entries of their own: [a result of over 3 MiB](../../0.5/results/large-result-needs-quorum.md), and [reads that wait behind hopeless ones](hopeless-reads-hold-others-up.md).
