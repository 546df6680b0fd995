# Pacing held up a light sender with several bodies

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was found by reading [the fix for floods of large bodies](../ingest/flood-of-large-bodies.md), which caused it, and then shown in a test. While answers were slow, seven bodies of 70 KB from one source were taken one at a time.
At that pace its later bodies get 429, while a flood gets ten times the bytes through (P67).

## Cause

A source's window counted bodies, whatever their size. Answers are slow for everybody while another source floods, so the light sender's window fell to one body too.

## Fix

The window counts bytes, and is never under 512 KB. A compressed body counts for all of that until it has been inflated.

## Cost

A flood of bodies just under 512 KB has two at a time, and no longer one. A source that needs more than about 512 KB a second on one node is still refused while answers take over 500 ms, even if a slow disk is the cause.

## Test

`ParsersTest.aLightSourcesBodiesDoNotWaitForEachOthersAnswers` and `PacerTest.aCompressedBodyMakesRoomOnceItsSizeIsKnown`.

## Review

Someone else only read this fix, and found no bytes that stay charged after a turn. But it has blunted `LimitsTest.sourcesThatStandDeepInTheirBodiesDoNotWaitForEachOther`: by arithmetic, its 100 small bodies would now all be taken within its time limit even if they shared one window.

## Later

[Credit](../../../decisions/ingest/flow-control.md) has replaced the `Pacer`. That entry says where these tests went.
