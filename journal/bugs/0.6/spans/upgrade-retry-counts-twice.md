# After the upgrade, a part of a request that 0.5.0 had paired could count again with no sign

Status: fixed in 0.6. The search reads every entry that could hold a span's partner, and where that would be too many, the span is doubtful.

No release had this bug. It came with [judging each span alone](../../../decisions/spans/each-span-alone.md), and was first known from reading.

## How it showed

A real node of 0.5.0 saved two nested server spans without `flags` as one event, and was then upgraded. One of the two spans came in an export of its own. Each row is one request, given as sure events of all events:

| The request | Before | After |
|---|---|---|
| The outer span ends 90 s after the inner one, which is retried. | 2 of 2 | 1 of 1 |
| The inner one is the 1,101st server span below it. | 2 of 2 | one is sure |
| It has no source, and 120 entries of its shared source follow. | 2 of 2 | one is sure |
| Both of those, 90 s and no source. | 2 of 2 | one is sure |
| 0.5.0 counted the inner span. The outer one ends 20 s later, and first comes after the upgrade. | 2 of 2 | one is sure |

## Cause

The search guessed how far apart partners end: 5 s in one direction and 60 s in the other. And where it stopped early, at 32 entries or at the 1,024 spans that 0.5.0 marked, it acted as if it had found nothing.

## Fix

A partner must end after the span's start, so that fact replaces both guesses. The nearest entries are read first, up to a limit. Whatever the search could not see makes the span doubtful.

Keeping 0.5.0's index of traces would find more partners, but it is the code that this release removed.

## Cost

A span without a source that began before the upgrade and arrives after it can be doubtful although it is a request of its own. That needs a busy shared source, and was not measured. Spans that begin later cost no read.

## Test

`SpanUpgradeIT.aPartnerThatLiesFarAwayInTheLogIsFoundOrTheSpanIsDoubtful`, with and without an arbiter.

It once failed in CI with "0 of 1" for the last row, by a race of its own. The inner span is 20 s late, so it counts in the oldest open window. That can be the one before the range which the test queries, if it is still in its grace.
Sending the span just after a window's end gave exactly that failure. The test now waits until the range's first window is published before it sends, and then passes with that timing too. Its assertions are unchanged.
