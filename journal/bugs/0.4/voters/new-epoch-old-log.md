# A voter with a new epoch and an old log overwrote the good voters

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

All voters crashed when only the new leader had recorded its epoch. Its log then went back to an earlier copy. It won the next election, and the others dropped their later writes.

## Cause

Elections compare the epoch first, and nothing tied the epoch's file to the data beside it.

## Fix

A voter writes [the voter's history](../../../../docs/design/metadata.md#histories-that-conflict) before the epoch's file. At a start, the epoch must be the last of that history, and the log must reach both the write
with which that epoch began and the last that the voter saw committed. Otherwise the files count as damaged. That also catches a flipped bit in the epoch's file.
Before a leader cuts a log back, the voter lowers the record to match, and it refuses to be cut back behind a committed write.

## Cost

While metadata is being written, each voter replaces a small file twice a second. No request waits for that.

## Test

`DamagedVoterTest.aNewEpochDoesNotSpeakForAnOldLog`, with the history left new and with the history put back too.

## Review

Someone else killed voters around the recording of an epoch, and let a restored voter's log be cut back, also after a restart of all. Nothing was lost.
A stop just before the epoch is recorded [counted as damage](catch-up-counts-as-damage.md), which is now fixed.
