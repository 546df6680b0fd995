# More regions could be retired in a window's life than a result has room for

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A reviewer noted it by reading. A test then showed that a node let a region be retired five minutes after the whole allowance was used up, although another member could keep a window open for 30 minutes.

## Cause

Only so many regions may be retired while a window is open, since its result must list them all. Windows wait for the longest `grace` and `max_wait` of any member, but this limit took them from the node's own file.

## Fix

It now takes the longest of any member too.

## Cost

None.

## Test

`MetadataTest.retiredRegionsCountForAsLongAsAnyMemberMayKeepAWindowOpen`.

## Review

Someone else read it, and found nothing wrong.
