# Senders without a visible source waited for each other

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was suspected by reading, and the tests then showed it. Ten services sent one large export each, without the source attribute and from one address, while their answers were held up.
The node took one every 2.5 s. With the usual limits, those that wait for five seconds get 429, although none sent much (P67).

## Cause

[Pacing](../ingest/flood-of-large-bodies.md) gave all bodies of one token and address whose source it could not find a single window. That was every export without the attribute, and every JSON batch with over 100 keys before `source`.

## Fix

A resource without a source now goes by a hash of all its attributes, so it shares a window only with senders that describe themselves just alike.
`SourceFinder` compares a key without starting a parser for it, and so needs no limit on their number. It finds the source of every valid batch.

## Cost

A flood of exports that varies its resources' attributes gets a window for each, as one that varies its source's name does.

## Test

`TracesTest.servicesWithoutASourceDoNotWaitForEachOthersExports` and `SourceFinderTest.itFindsASourceBehindAnyNumberOfKeys`.

## Review

Someone else only read this fix. They found no valid batch whose source the finder misses, and no input that costs it more than one pass.

## Later

[Credit](../../../decisions/ingest/flow-control.md) has replaced the `Pacer`. That entry says where these tests went.
