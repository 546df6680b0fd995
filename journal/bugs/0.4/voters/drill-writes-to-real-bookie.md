# A drill wrote into the real cluster's ledgers

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A copy of two nodes ran beside the real cluster, and its metadata still had the address of the real third node. That node took the drill's entries, and the real log ended up with them in it.

## Cause

A copy has the cluster's id and its node ids, which is all that an append names. Both also gave [the same ids](drill-ledger-has-same-id.md) to their ledgers.

## Fix

A node now checks each run of a bookie against its own metadata once. If the bookie reports a mark that the metadata lacks, it counts as down, and is sent no appends and no tails. A takeover in the drill can still fence a ledger
that was open when the copy was made, which costs the real log a takeover and no entry. A run is let pass if the metadata does not answer within half a second, so that reads go on without the voters.
Above 32 nodes, a bookie can be sent a marker or a few entries before its first probe. Their ledger id is then unknown to the real cluster.

## Cost

One read of the metadata for each run of a bookie that a node probes. The first probe's answer waits for it.

## Test

`LiveCopyTest.aDrillWritesNothingToANodeThatItLeftOut`.

## Review

Someone else read the fix and ran its tests, and made no new attack on it.
