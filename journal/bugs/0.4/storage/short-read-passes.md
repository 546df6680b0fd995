# An entry with a damaged slot could pass its check

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A fuzzer raised the size in a ledger's last slot. The entry read as intact until repair appended another to the file, and as damaged from then on, after repair had ended.

## Cause

The read stopped at the end of the file, and what it had got by then was the whole entry, with the right checksum.

## Fix

A read that gives less than its slot says is damage.

## Cost

None.

## Test

`RottenFilesTest.anEntryWhoseSlotHasGrownBeyondTheFileIsKnown`.

## Review

Someone else only read it, and found no fault.
