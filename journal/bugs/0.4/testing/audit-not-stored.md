# The audit's judges did not know `not_stored`

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

`audit/watch.py` failed a run in which all disks had been full, although the rollup's gap was documented and true.

## Cause

`rollup_gaps` and `complete_only` expected every published window to have a summary.

## Fix

`watch.py --disks-full` names the spells of full disks. The reason is accepted only for windows that ended in one, or up to a window before it, so a lost summary is still found.

## Cost

None.

## Test

`audit/test_reports.py`, `NotStored`.

## Review

Someone else only read it, and found the judges as strict as before wherever `--disks-full` is not given.
