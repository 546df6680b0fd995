# The bridge sets a record aside if a field that it ignores repeats a key

Status: fixed.

## How it showed

Found by a tester of the clients. A valid event with the extra field `"x":{"y":1,"y":2}` was set aside as not valid JSON. The API saves the same event, and [the guide](../../../../docs/guide/kafka.md) says that other fields are ignored.

## Cause

`EventFormat` had the parser refuse a repeated key anywhere in the record.

## Fix

A record that repeats a key is now read again, and is refused only if that key lies on the path to one of the event's four fields.

## Cost

Such a record is parsed six times. Others are parsed once, as before.

## Test

`EventFormatTest.anIgnoredFieldMayRepeatAKey` and `aPathThroughAnArrayIsUniqueOnlyInItsOwnElement` fail without the fix. `convertsNothing` has two more cases of keys that must not repeat.
The tester's case was run again, and the bridge saved that record.
