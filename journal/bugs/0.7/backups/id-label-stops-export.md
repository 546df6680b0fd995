# One sender's request id made every export run out of memory

Status: fixed in 0.7. Windows and files lie on disk, and a failing group stops no other.

## How it showed

An outside test of limits sent 600,000 events with an id as a label. With 512 MB of heap, each export ended at that window, for all groups.

## Cause

A group's window was held as parsed batches, beside two maps of all its tuples and the whole file. Any error, or a damaged manifest, ended all groups.

## Fix

`HeldWindow` keeps a replay in a temporary file, and `EventFile` writes to one. A row group ends by its heap, and both maps have a limit. A group's failure is its own. [The decision](../../../decisions/history/archive-from-facts.md) has more.

## Cost

Each batch is parsed twice, and the temporary folder needs room. The decision has the figures.

## Test

`ExportMemoryTest` writes a file of over 120 MB with a heap of that size. `ExporterTest.oneBadGroupStopsNoOther`.
