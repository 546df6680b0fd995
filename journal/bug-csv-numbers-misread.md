# Some numbers in a CSV file are misread without a warning

Status: open. Found by [an outside check of odd input](../audit/checks/2027-01-08-edges.md).

- In a file without a header, the unquoted latency `1,234,567` is read as 1. The row has as many fields as one of a replay, so the other digits pass for that format's further columns.
- The time `20270108093000`, or a spreadsheet's number of a day, is read as milliseconds. The reader warns only of times that look like today's in another unit.

No fix was tried. The reader could warn of any time far from the present, and of rows without a header whose further fields all have three digits.

`EventCsvTest.aLatencyWithBareCommasIsNotCutInSilence` and `aDateOfDigitsIsNotTakenForMillisecondsInSilence` are expected to fail.
