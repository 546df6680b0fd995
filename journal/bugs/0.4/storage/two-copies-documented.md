# The documents described `copies = 2`, which no node accepts

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

The page on storage said what `copies = 2` does. A node with it in its file refused to start.

## Cause

The log's writer can work with two members, and the page described that. The configuration has never allowed it.

## Fix

The page now says that `copies` is 3 or 1. Two copies would stop all writes whenever either machine is down, so the setting was not added.

## Cost

None.

## Test

`NodeConfigTest.everyNumberOfCopiesThatThePageOnStorageDescribesIsAccepted`.

## Review

Someone else searched the other documents, and none offers `copies = 2`. The test reads only the page on storage.
