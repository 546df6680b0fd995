# One burst of a quiet sender marked a healthy cluster's windows for minutes

Status: fixed.

Found on real nodes, by an outside test of [the second build of the rule](../../../superseded/cut-short-by-one-rule.md#the-second-build).

## How it showed

It sent no watermark at the windows' ends. All 14 whole windows after its burst were marked.

## Cause

The fading count of the burst was charged for the time after each watermark.

## Fix

That count is charged only in doubt, or for a window in which the sender was not heard.

## Cost

The burst's own window and the next are still marked, as are those in which such a sender sends nothing.

## Test

`RosterTest.aQuietSenderThatIsStillHeardOwesAnOldBurstOnlyInDoubt` failed before.
The tester's case then no longer showed the bug on real nodes, in one run.
