# A twin's objection left the real node written off

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A second process was started under a node's id with a disk from a drill. It objected to the metadata, and was stopped. Much later one other disk was wiped while the real node was cut off, and the log ended five entries early.

## Cause

Takeovers do not wait for a single machine whose disk is from another copy. Only the start of a run took that objection back, and the real node had run all along.

## Fix

A node whose disk fits the metadata takes back any objection in its name at each mark.

## Cost

One more read with each mark.

## Test

`LiveCopyTest.theObjectionOfATwinThatHasGoneDoesNotWriteTheRealNodeOff`.

## Review

Someone else read the fix and ran its tests, and made no new attack on it.
