# After an outage, a new archive excused events that expired after it began

Status: fixed in 0.7, before its release. Only what a group had lost to expiry at the beginning is excused.

## How it showed

A second outside check of the export stopped a cluster for its retention, began an archive with `--part 1/2`, and exported the other group later. Of 1,600 events that were kept at the beginning, the archive had 1,120. `export` and `verify --archive` exited with 0.

## Cause

[An earlier fix](export-begins-by-results.md) let groups begin late, with one bound for all, `whole_from`. It was never less than nine tenths of the retention ago by the clock, which after an outage lies after all kept events. Any first gap that ended before it was excused, whatever its group and its reason.

## Fix

`archive.json` has `late_groups` in its place: each group's own oldest kept window, if that is later than the archive's first. Only an `expired` gap that ends before it is excused. Taking the clock out of the one bound would not have been enough, since a group that kept less would still have excused the others.

## Cost

A late beginning counts as a gap if the group did not answer when the archive began, or if a node of 0.6 refuses its windows, since that does not say whether they are lost.

## Test

`ExporterTest.eventsThatExpireAfterTheArchiveBeganAreAGap` and `aLostWindowIsAGapEvenBeforeItsGroupsLateBeginning`.
