# The audit broke its table, and blamed the cluster for a suspended machine

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

One judge's description ran over three lines of the report's table. And a run during which the machine was suspended was reported as a broken promise.

## Cause

The report copied the description as it stood. The audit never compared its clock with elapsed time.

## Fix

The description is joined into one line. A run whose clock stepped by over a second is reported as not judged, and only the judges that need no clock still speak. It does not pass.

## Cost

None.

## Test

`audit/test_reports.py`, `Report`.

## Review

Someone else only read it, and found that a run with a step of the clock cannot pass.
