# A rise of all traffic from a quiet spell listed merchants as surged

Status: fixed.

## How it showed

Found by an outside test of the findings. After three minutes at 10 requests a second, the same mix came at 2,000. Then 23 of 200 merchants were listed as `merchant_surged`, some for good.

## Cause

The baseline follows 100 merchants, and bounds the share of all others by the results' `unlisted_upper`. A quiet result lists every merchant, so that was 0. Yet the baseline went on dropping merchants, and took their usual share for 0.

## Fix

Dropping a merchant raises the bound on the others to its share, as in Space-Saving. After a quiet spell, a small merchant must now surge further before it is listed.

## Test

`BaselineTest.aRiseOfAllTrafficFromAQuietSpellListsNoMerchant`. All five seeds failed without the fix.

## Review

The first case no longer shows. But a tester who did not write the fix found a second cause, with only 100 merchants: one that 400 early requests had missed by luck was listed as "usual 0, now 1,000".
Only the new window was held to a chance of e^-20, and the baseline to e^-3. A surge now also needs the baseline's own count to be too low for the present share, by e^-20.
`aMerchantThatAQuietStartMissedByLuckHasNotSurged` failed without that.

That tester's case was run again once, and no longer shows.
