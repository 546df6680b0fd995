# R's `1.5e+07` is refused in CSV

Status: open. Found by an outside tester, who read the code.

R writes 15,000,000 as `1.5e+07`, since that is shorter. `FieldParsers.ROUND_NUMBER` takes only one digit, as in `1e+05`, so the row is refused, with the advice to write all digits.

A wider pattern is one line, but [was left out on purpose](../0.5/operations/csv-numbers-misread.md#what-was-refused-without-need-or-without-its-cause): `%g` writes 15,000,040 the same way, which would then be misread in silence.
In R, `options(scipen = 99)` before the export avoids the form.

## Test

`EventCsvTest.readsARoundNumberOfTwoDigitsAsRWritesIt` is expected to fail.
