# A sender could put off a change of the span attributes for ever

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was found by reading, and the test then showed it. Each export whose span was dated just before the end of [the schedule](span-attributes-differ.md) moved that end five minutes on.
By the pause between two writes, one sender could gain four months in an hour, with ten writes to the metadata a second. No change of `[otlp]` would have held before that time, even with the sender gone.

## Cause

Spans were read up to a day ahead, or to the schedule's end if that was later. The schedule was then extended beyond the latest span, so the day was no limit.

## Fix

A span extends the schedule only as if it were dated at most a day ahead.

## Cost

None. A span that is dated a day ahead still delays a change by a day, since it may be saved and must be known again.

## Test

`SpanAttributeScenariosTest.noSenderCanPutOffAChangeForMuchMoreThanADay`.

## Review

Someone else only read this fix, and found nothing. A span is still saved only once the schedule covers its own time, so the limit can cause a 503, but no second count.
