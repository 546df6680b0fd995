# A sender that had just surged owed only its average rate

Status: fixed.

Found by an outside tester who read the rule. A unit test then showed it.

## How it showed

A source rose from 100 to 6,000 events a second, and was cut off half a second before the window's end. The window lacked 3,000 events. The source owed 80, or 195 with watermarks.

## Cause

Its rate was that of the last 30 to 60 s, or of a whole window.

## Fix

`Surge` keeps a count in which each event fades within about half a second. A sender owes at the larger of that rate and its usual one, and now owes between 1,500 and 3,000 in both cases.
Three standard deviations are taken off the count, so that chance does not lift a steady sender of 0.7% over the 1%. A first, cheaper formula for the fading within one batch gave only 1,400.

No estimate can see a surge that begins after the sender was cut off.

## Cost

A live session takes 8 bytes more. A sender whose last batch was a burst is overrated, by up to twenty times with default windows, and so marks a window more easily when it goes missing.

## Test

`RosterTest.oneThatHasJustSurgedOwesItsNewRate` and `soDoesOneWithWatermarks` failed before.
