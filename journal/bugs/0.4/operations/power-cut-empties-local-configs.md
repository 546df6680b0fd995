# A power cut just after the first `cluster start` emptied the configurations

Status: fixed.

## How it showed

Found by a tester of the operator's tools. After a power cut within about 30 s of the first `magpie cluster start`, every `node.toml` was empty. `cluster start` and `cluster stop` then refused to work, so saved events were out of reach (P59, P91).

## Cause

The files were renamed into place without a sync. The nodes' own fsyncs brought the names to the disk, but not the contents.

## Fix

They are written as the nodes' own small files are: synced, renamed, and their folder synced. `cluster.json` is not, since it is written anew from them at each start.

## Cost

Two fsyncs for each new node.

## Test

`PowerCutIT.aNewLocalClusterKeepsItsConfiguration` fails without the fix. In the tester's case the cluster now starts after the cut.

## Review

A tester who did not write the fix only read it, and found no fault.
