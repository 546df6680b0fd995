# --json printed control characters as they were

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

`magpie regions --json` printed U+009B in a name, which some terminals obey.

## Cause

JSON requires escapes only below U+0020.

## Fix

The commands write the other control and format characters as escapes too, which every JSON reader takes for the same text.

## Cost

For such names, the output is no longer the very bytes that the API gave.

## Test

`ScriptOutputTest.jsonHasNoControlCharactersAndMeansTheSame`.

## Review

Someone else read it, and looked for commands that print senders' names in JSON by another way. None was found.
