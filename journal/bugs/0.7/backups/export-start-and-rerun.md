# A follower failed at its start, and a second run hid a gap

Status: fixed in 0.7. It waits, and `--from` asks for all since that window.

## How it showed

That `--follow` failed if it started during an outage was a known issue. An outside test found that `Thumbs.db` among the manifests stopped both commands. By reading, `export --from W` exited with 1 for a gap, and with 0 when it was run again.

## Cause

Only the groups' turns were tried again. A file was listed as if it were a folder. The exit status counted only this run's gaps.

## Fix

Each step of the start is repeated under `--follow`. A file has no entries. With `--from`, the manifests since that window are read at the end.

## Cost

A follower with a wrong bucket now complains every second, and does not end. A run without `--from` still answers only for what it adds.

## Test

`FirstExportIT.aFollowerWaitsForTheClusterAtItsStart` and `aGapFailsEveryRunThatAsksForItsWindows`, and `ExporterTest.aStrayFileAmongTheManifestsStopsNothing`.
