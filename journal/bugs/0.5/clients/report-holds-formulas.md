# A report's CSV held senders' formulas and escape codes

Status: fixed. Found by an outside test of the guards.

A merchant named `=1+2` stood like that in `/v1/report`, and in `magpie report` without `--spreadsheet`. A report is meant for a spreadsheet, which would run it.

## Fix

`MerchantReport.asText` puts `'` before a name that does not begin with a letter, or reads as a truth value or an English date. It spells out control characters, and a semicolon before a formula, since some spreadsheets divide cells there.
Marking every name would have been simpler, but would break each program that reads the file today. A replay is the record of what was sent, so it stays exact unless `--spreadsheet` is given.

## Cost

A program that reads numeric ids from the CSV must drop the mark, or ask for `format=json`.

## Test

`MerchantReportTest`, and `LongRangesTest.aReportsCsvKeepsAFormulaAsText` for the route.
