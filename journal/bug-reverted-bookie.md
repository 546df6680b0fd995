# A bookie that was put back with its memory denied entries that it had taken

Status: partly fixed.

## How it showed

It was found by reading, beside the same fault in the voters. A virtual machine that resumes from a snapshot is still in the same run, so it says "never had it" of entries that it acknowledged after the snapshot.

## Cause

The bookie's guard assumes that a disk goes back only while its process is down.

## Fix

The bookie [leaves a mark](../docs/storage.md#storage-does-not-trust-the-metadata) in the metadata every second. A takeover does not believe a bookie whose mark is behind the recorded one,
and a bookie that finds such a mark begins a new run.

A machine that is put back by under two marks is not noticed, and neither is one whose marks went back together with the metadata. Until its next mark, it may also take appends for a ledger whose fence it has forgotten.
A machine's own state cannot show that it was put back, and the only complete defence would be an outside record of every single acknowledgement.

## Cost

None beyond [the marks](bug-second-line.md).

## Test

`OldMetadataTest.aBookieThatIsBehindItsOwnMarksIsNotBelievedAndStartsAfresh` moves the recorded mark ahead, which is what such a machine sees. No machine was really put back.

## Review

Someone who did not write the fix read it and its tests, and found no further fault. No new attack was run.
