# Spans were refused before the alert that should warn of it

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

The documents said that an alert warns before the memory for spans is full. In the test, one busy source got 429 while `magpie_sessions_fullness` was still under the alert's 0.7.

## Cause

The gauge measured the whole group. But one source may take only 67% of that, or 53% with a token.

## Fix

The gauge is now the largest of three: how full the group is, how much of its share a token's spans hold, and the same for a source. The alert's text names spans.

## Cost

None.

## Test

`SessionsTest.theFullnessWarnsBeforeAnySpanIsRefused`.

## Review

Someone else only read this fix, and found nothing. In the alert's own test only the expected text has changed.
