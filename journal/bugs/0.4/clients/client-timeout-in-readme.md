# The client's README gave its timeout as 600 ms

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

It said 600 ms in two places, while the client leaves a node after 400 ms.

## Cause

The default was changed, and the README was not.

## Fix

The README says 400 ms.

## Cost

None.

## Test

None, since only a document changed.

## Review

Someone else compared the README with `MagpieClient`. Both places say 400 ms, as the code does, and 600 ms is no longer named.
