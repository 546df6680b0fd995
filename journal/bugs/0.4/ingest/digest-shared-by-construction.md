# Different batches had the same digest, and the second got a false receipt

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Under one sequence number, merchant `11111111` with latency 101 and merchant `111111111` with latency 100 both got a receipt, but only the first was saved.

## Cause

The digest added the name's length, the latency and a multiple of the time before it mixed anything, so one field could make up for another.

## Fix

Each field, and each word of the name, is now mixed in by itself. The digest is still 32 bits long and has no secret, so a sender that searches for two batches with one digest can find them.
That harms only a sender that reuses its own sequence number on purpose.

## Cost

The digest is stored, so this is part of format 4. Parsing takes six more multiplications for each event, which was not measured.

## Test

`BatchTest.noFieldOfAnEventCanMakeUpForAnotherInTheDigest`.

## Review

Someone who did not write the fix only read it, and found no fields that cancel each other by accident.
