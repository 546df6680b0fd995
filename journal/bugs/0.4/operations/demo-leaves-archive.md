# `magpie demo` left files in the user's cache, and ran on when its output was closed

Status: fixed.

## How it showed

Found by a tester of operations. A demo of 20 s left up to 63 MB in `~/.cache/magpie`, and once a Java process that ran for 12 s more (P91).
The tester also saw, by reading, that a demo without `--duration` would never end if its output could not be written (P88).

## Cause

The demo starts its nodes by the release's launcher, which has an archive of their classes made for later starts. The demo's cleaning knew nothing of that.

A command's output is checked for errors when the command ends, and this one does not end by itself.

## Fix

The demo gives its nodes `-Xshare:auto`, with which the launcher leaves the cache alone. It checks its output after each result, as `top` and `verify --follow` do.

## Cost

The demo's nodes no longer use an archive that an earlier run has made, so every demo starts as slowly as the first.

## Test

`DemoIT` now also looks into the user's cache, and its `showsCheckedAnswersAndEndsByItself` failed before the fix. So did `DemoIT.endsOnceItsOutputCannotBeWritten`. The tester's case now leaves nothing.

## Review

A tester who did not write the fix ran a real demo of 20 s, which left no file in the user's cache and no process that makes an archive. An endless demo whose reader had left exited with 1, and no node listened afterwards.
