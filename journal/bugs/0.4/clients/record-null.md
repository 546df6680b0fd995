# record(null) threw

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

`record((Event) null)` threw a `NullPointerException`.

## Cause

It read the event's fields without a check.

## Fix

A null event counts as `invalid`.

## Cost

None.

## Test

`MagpieClientTest.aNullEventIsInvalid`.

## Review

Someone else read it, and found nothing wrong.
