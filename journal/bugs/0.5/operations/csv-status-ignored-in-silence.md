# A CSV file with a column `status` loaded as all successes, without a word

Status: fixed. A lead of an outside test of the clients and connectors.

## How it showed

`load --csv` sent a row with `status` 500 to a real node as a success, and printed no warning.

## Cause

Only a column named `failed` is read, as the reference says. The warning about others went by a guess at their names: it knew `fail` and `error`.

## Fix

A file without `failed` gets a warning that names all its unknown columns, and says that every request counts as a success.
Reading `status` or `success` was turned down. Whether 404 is a failure is the user's choice, and files that load today would change their results.

The wider warning showed that the fast reader decoded a header's bad bytes differently from the general one. Both now use one decoder.

## Cost

One more line of output for files with harmless extra columns.

## Test

`EventCsvTest.whatMayMeanSomethingElseGetsAWarning` has two more cases, which got no warning before. `PlainRowsTest` failed for the decoder.
