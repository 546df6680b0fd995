# A page on another port of the same host could administer a cluster

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

On a cluster that was not secured, `POST /v1/clock/leap` got 200 with the header `Sec-Fetch-Site: same-site` (P86).

## Cause

Only `cross-site` was refused. A browser says `same-site` for other ports of a host, and for other hosts of a domain.

## Fix

Only `same-origin` and `none` may change anything.

## Cost

None.

## Test

`HttpTest.aPageOnAnotherPortOfTheSameHostMayChangeNothing`.

## Review

Someone else read the fix, and found no fault.
