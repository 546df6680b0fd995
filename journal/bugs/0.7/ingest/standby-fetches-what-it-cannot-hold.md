# A small standby fetched snapshots that it could not hold

Status: fixed in 0.7.

An outside test of the core put a `small` node beside large ones. It fetched each window's snapshot, and only then found no memory for it. That set off full collections, though it did not exit in five runs.

## Cause

A snapshot may have 30 MB, and was charged when it was loaded.

## Fix

The request says how much room the standby has, and the owner sends nothing that would need more. A node of 0.6 ignores the field. The room is not reserved, so several snapshots that are under way may each have counted on it; each is at most a fifth of it.

## Cost

None was measured. The standby replays the log, as it did before.

## Test

`SnapshotScenariosTest.aStandbySaysHowMuchRoomItHasAndIsSentNoMore`.
