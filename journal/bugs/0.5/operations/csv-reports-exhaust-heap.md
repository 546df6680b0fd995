# Readers of CSV reports made a node run out of memory

Status: fixed.

## How it showed

Found by an outside test of the limits. Twenty readers for each of five large reports a second, who hung up early, ended a node with a heap of 2 GB after about 6,000 requests. They needed only the scope `read`.

## Cause

`Rollups` bounds its questions, and encodes each answer once, as JSON. For CSV, each request then parsed that JSON and built its own text on the API's workers. Their queue has no bound, and each waiting task held its JSON.

## Fix

The format is now a part of the question, so the CSV is made once, within the limits of `Rollups`. The second step is gone. A reader of CSV and one of JSON no longer share one fold.

## Test

`ReportMemoryTest.readersOfOneCsvShareItsBytes`. It calls a method that the fix added, so it was not seen to fail without it. The case itself takes over a minute of heavy load, and is not in CI.

What first showed the bug was run again on real processes, once, and no longer shows it.
