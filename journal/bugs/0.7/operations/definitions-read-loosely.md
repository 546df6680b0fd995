# A misspelt `where` made a view of all traffic

Status: fixed in 0.7.

An outside test of the guards found that `PUT /v1/views` skipped unknown fields, took repeated ones and text after the JSON, and named Java classes in its errors. It also made objectives that broke their own rules. `PUT /v1/slos` took 1.5 for 1, and numbers in quotes.

## Cause

Both used the reader for what nodes and later releases write, which must be tolerant.

## Fix

`JsonFields` reads what users write, also for `PUT /v1/regions`. Each fault gets 400 with its field, and a body of over 32,768 tokens gets 413 before it becomes a tree.
A restore may still bring an objective that an earlier release took with over nine decimals.

The same test found two more things. `replay --json` wrote U+009B and U+202E to a terminal as they were, and now escapes them. And `/v1/views` shows listed merchants to the scope `read`. That stays, since a backup with that scope needs them, and the security guide now says so.

## Cost

A caller that sent further fields must leave them out.

## Tests

`DefinitionsTest`, `TerminalIT`, and `DefinitionFuzzer`, which found nothing in 62,607 inputs.
