# Some numbers in a CSV file were misread without a warning

Status: fixed. Found by [an outside check of odd input](../../../../audit/checks/2027-01-08-edges.md), and by a test with triggers from other systems' bug reports.

## What was misread

| Input | Was | Cause | Is |
|---|---|---|---|
| The latency `1,234,567` in a file without a header. We also found `1,234,true`, which lost its failure too | 1 | Any row with seven fields passed for one of a replay. | Refused. The further fields must be two whole numbers, and must not read as the thousands of the latency. |
| The time `20270108093000`, also without seconds or with their thousandths | the year 2612, 1976, or later still | Any digits passed for milliseconds. | Refused, since it has no zone. |
| A spreadsheet's day `46395`, or `20270108` | 1970 | Only what looked like today in another unit got a warning. | A warning with the date that it gives, if it is the first time. It cannot be refused, since a file may count from 0. We first warned of every time before 2001, and `FileCommandsIT` showed that such files then get noise. |
| A file that is cut within its last latency | 82 for 8265 | A last line needs no line end. | A warning, if the file ends with a digit. |
| A column `is_failed` | No request failed | Other columns are ignored. | A warning, if none is named `failed`. |

`\N` and a no-break space within a name are still parts of names. Both may be meant.

## What was refused without need, or without its cause

R's `1e+05`, `1799000000123.000`, `1.0` for `failed`, the second byte order mark of joined files, a leap second and ten decimals of a second are now read.
`1.2e+07` is still refused, since `%g` rounds to the same form, but the message no longer claims that a spreadsheet wrote it.
The messages for too many fields and for bytes that are no text now also name joined and compressed files.

## Cost

A replay without its header is refused if a row has a latency under 1 ms, and a shard and a window with three digits each. Real windows have nine.
Times from May to August 1976 must be written as dates.

## Tests

These of `EventCsvTest` failed before: `aLatencyWithBareCommasIsNotCutInSilence`, `aDateOfDigitsIsNotTakenForMillisecondsInSilence`, `readsExactNumbersInOtherSpellings`,
six new cases of `refusesWhatCouldBeMisreadAndNamesTheCause`, and four of `whatMayMeanSomethingElseGetsAWarning`.
