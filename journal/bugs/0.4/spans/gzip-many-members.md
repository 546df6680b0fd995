# A gzip body with very many members got 503

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A valid batch behind 20,000 empty gzip members got 503 on every try, and the node logged a stack overflow (P24).

## Cause

`GZIPInputStream` goes on to the next member by recursion.

## Fix

`GzipMembers` turns that recursion into a loop.

## Cost

None.

## Test

`RequestTest.aBodyOfVeryManyGzipMembersIsReadWhole`.

## Review

Someone else read the fix, and found no fault.
