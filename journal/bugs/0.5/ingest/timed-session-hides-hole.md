# A missing batch of a timed session was not noticed

Status: fixed.

Found by an outside tester who read the rule. A unit test then showed it.

## How it showed

One batch in ten of a timed session was missing, and the session owed nothing. The reference tells such sessions to send one batch at a time, so this takes a sender that does not.

## Cause

Its numbers are times, so none ever counts as missing. The roster took that for proof that there was no hole.

## Fix

Such a session is judged by its events' times, as an exporter is.

## Cost

None known.

## Test

`RosterTest.aTimedSessionOwesABatchThatLaterOnesHaveOvertaken` failed before.
