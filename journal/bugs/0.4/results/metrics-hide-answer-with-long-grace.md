# With a long grace, `/metrics` never showed the answer

Status: fixed.

## How it showed

Found by a tester of the clients. With a grace of 35 s, windows of 2 s and a sender without watermarks, none of 20 scrapes had the answer, although every result was complete and on time (P52).

## Cause

The answer was withdrawn 30 s after the next window's end. But that window's result is not due before its grace is over.

## Fix

The 30 s are counted from the end of the grace, as the alerts and the dashboard already count their delays.

## Cost

After results stop, the last answer stays for one grace longer, which by default is half a second.

## Test

`HttpTest.aScrapeHasTheAnswerUntilTheNextIsThirtySecondsBeyondItsGrace` failed before the fix. In the tester's case all 20 scrapes now had the answer.

## Review

A tester who did not write the fix read it and repeated the first case on real nodes, in which all 20 scrapes had the answer. The withdrawal after a long grace was only read.
