# After the loss of a node's folder, cluster start turned TLS off and reset the retention

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

With `n1` deleted, `cluster start` overwrote the other nodes' files with the defaults. With `n2` deleted, it said "Ready" without n2, and `cluster stop` left n3 running.

## Cause

A folder counted as a cluster only if it had `n1/node.toml`, and nodes were counted up to the first gap.

## Fix

Any `nX/node.toml` makes it a cluster, so none is ever overwritten. A lost file is made again from a sibling's, with all its settings. The first voter's ports give every node's ports, and `cluster.json` tells of a last node that was added later. If they were edited by hand, the command refuses to go on with a gap.

## Cost

A deleted folder no longer takes a node out of a local cluster.

## Test

`LocalClusterTest.aLostFolderGetsItsConfigurationBackAndNoOtherChanges`.

## Review

A reviewer only read the fix, and found no way round it.
