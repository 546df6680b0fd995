# The launcher trusted a cache that other users could fill

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

It was found by reading. The JVM runs the classes in the cache's archive, whose name can be guessed.

## Cause

The launcher checked only who owns the folder. It followed links, and ignored the folder's mode and its parents.

## Fix

The cache must be closed to others. Each folder and link above it, both as named and as resolved, must belong to the user or to root, and be closed to others or sticky. Otherwise the node starts without an archive.

## Cost

A start runs a few more small commands. With a home folder that its group may write to, starts are a third slower.

## Test

`LauncherTest.aCacheThatOthersCouldFillIsNotUsed`. It varies modes and links, but not owners, which would need root.

## Review

A reviewer only read the fix, and found no way round it.
