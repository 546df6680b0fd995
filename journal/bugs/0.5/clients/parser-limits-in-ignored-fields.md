# A valid event is refused if a field that should be ignored exceeds the JSON parser's limits

Status: fixed.

## How it showed

Found by a tester of the clients. `POST /v1/events` gave 400 for a valid event with an extra field of 70 nested arrays, and for one with a key of 1,100 characters in an extra field.
[The API](../../../../docs/guide/sending.md#over-http) says that other fields are ignored. The sender is told, so nothing is lost silently.

## Cause

`BatchJson` limits nesting to 64 levels and keys to 1,024 characters, and Jackson limits numbers to 1,000 digits. The parser applies these limits also while it skips a field.
By reading, the Kafka bridge sets a record aside in the same way at Jackson's own limits, which are 1,000 levels and 50,000 characters.

## Fix

The limits cannot simply be lifted: the parser keeps an object for each open level, so a body of 16 MiB of brackets would take hundreds of megabytes of heap.
When the parser meets a limit, `JsonPruner` now checks the whole body's syntax with one bit for each level. It blanks out what is over eight deep, and cuts long keys and numbers, none of which a batch's own fields can be. The parser then begins again.
It knows nothing of the fields, so their rules stay in one place, and ordinary bodies never reach it. The bridge's limits are unchanged.

## Cost

Such a body is read up to three times, and copied twice, which fits the threefold room of a parser. Nothing was measured.

## Test

`BatchJsonTest.anUnknownFieldIsIgnoredHoweverDeepItIs` was expected to fail, and passes. `anUnknownFieldMayHoldAnyValidJsonButNothingElse` has 200,000 levels, long keys and numbers, and twelve faults of syntax.
