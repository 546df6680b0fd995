# Two sources could count as one

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Two sources with chosen names each sent a batch. The result said `"reporting": 1`, and `magpie verify` failed.

## Cause

Sources were told apart by 63 bits of the hash that routes them. That hash is fast but not cryptographic, so names that share it are easy to make.

## Fix

A source now stands for 128 bits of the SHA-256 of its name (`SourceId`). Keeping the names themselves would be exact by construction, but they would have to travel with each part in layouts where a row spans groups.

## Cost

One SHA-256 for each batch, which was not measured. Where rows span groups, a part has 16 bytes or a little more for each source, not 8. It is part of format 4.

## Test

`SourceCountScenariosTest.sourcesWhoseNamesWereChosenToShareAHashCountApart`.

## Review

Someone who did not write the fix only read it, and found no fault.
