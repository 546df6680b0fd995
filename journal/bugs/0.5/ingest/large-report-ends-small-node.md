# Reports with names full of control characters ended a small node

Status: fixed.

## How it showed

Found by an outside test of the limits. Four readers asked a node with `small = true` for reports of 40,000 rows, whose merchants had 128 control characters each. It ran out of memory in three runs of three.

## Cause

A report was bounded by rows, and not by bytes. Each row repeats its name, and a control character takes six bytes of JSON, so a report had 30 MB.

## Fix

Before the table is built, the names' encoded sizes are added up. A report may take 5% of the heap, and at least 8 MiB, which is enough for the most rows with any plain names. Beyond that the answer is 400, with the `top` that fits.

## Test

`ReportMemoryTest.namesThatGrowSixfoldAreRefusedWithTheNumberThatFits`. Without the check, the report is built.

What first showed the bug was run again on real processes, once, and no longer shows it.
