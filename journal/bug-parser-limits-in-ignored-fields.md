# A valid event is refused if a field that should be ignored exceeds the JSON parser's limits

Status: open.

## How it showed

Found by a tester of the clients. `POST /v1/events` gave 400 for a valid event with an extra field of 70 nested arrays, and for one with a key of 1,100 characters in an extra field.
[The API](../docs/guide/sending.md#over-http) says that other fields are ignored. The sender is told, so nothing is lost silently.

## Cause

`BatchJson` limits nesting to 64 levels and keys to 1,024 characters, and Jackson limits numbers to 1,000 digits. The parser applies these limits also while it skips a field.
By reading, the Kafka bridge sets a record aside in the same way at Jackson's own limits, which are 1,000 levels and 50,000 characters.

## Fix

No fix was tried. The limits cannot simply be lifted: the parser keeps an object for each open level, so a body of 16 MiB of brackets would take hundreds of megabytes of heap.
A fix needs a skipper of its own that checks the syntax with one bit for each level. That is new code on the path of hostile input, and was not worth the risk just before a release.

## Cost

Senders must leave such fields out.

## Test

`BatchJsonTest.anUnknownFieldIsIgnoredHoweverDeepItIs` is marked as expected to fail.
