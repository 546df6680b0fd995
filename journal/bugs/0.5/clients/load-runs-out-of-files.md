# `load --csv` misdated events if it had more sources than open files

Status: fixed. Found by an outside test of the clients and connectors.

## How it showed

With 25,000 sources and a limit of 20,000 files, half of 75,000 events were redated. It gave that count, but said `"ok":true` and exited with 0.

## Cause

Each source has a connection. Those that got none buffered their events until others had closed, at the end of the file.

## Fix

`load`, `bench` and `torture` count the free files before they connect. With too few they send nothing, and name the limit and `--part`.
The status still depends only on whether every event was saved, as documented. Redating can also be the cluster's doing, and the summary counts it.

## Cost

A run that comes within 64 files of the limit is refused too. A node's own limit on connections is not checked.

## Test

`LoadIT.aFileWithMoreSourcesThanOpenFilesIsRefusedAndGoesInParts`, with 600 sources and 500 files on a real node, failed before.
