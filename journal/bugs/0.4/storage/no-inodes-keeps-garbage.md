# A store that was out of inodes kept what had expired

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

By reading the fix for [a stopped store's garbage](stopped-store-keeps-garbage.md), and then in a test. A store that could not make its journal's folder stayed down and deleted nothing, if its disk had free bytes.

## Cause

A stopped store deleted trimmed ledgers only while it was short of bytes. A disk without free inodes stops a store in the same way.

## Fix

It deletes them whatever has stopped it.

## Cost

A store that fails reads the manifests once before each new start.

## Test

The second case of `SpaceTest.aFullStoreThatCannotOpenStillDeletesWhatHasExpired`. A file in the way of the folder stands for the lack of inodes.

## Review

A reviewer only read it. A store that has stopped because the metadata does not fit its disk now comes this way too, but the same check stands before every deletion.
