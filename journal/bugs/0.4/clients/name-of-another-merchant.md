# A merchant's name in a URL could be taken for another

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

`/v1/merchants?name=café` gave a complete answer with no events, although that merchant had some. `name=a;b` gave the count of `a` (P50).

## Cause

Bytes that were not escaped were read as Latin-1, and `;` was taken for a separator. Bytes that are not UTF-8 became a replacement character, and `#` ended the name.

## Fix

The whole target is read as UTF-8, and `;` is an ordinary character. A target that is not UTF-8, or has a `#`, gets 400. So does a question about a merchant with a parameter that has no value, which is what `name=AT&T` looks like.
A `+` in a query still stands for a space, as every browser expects.

## Cost

None.

## Test

`RequestTest`, and `HttpTest.aMerchantWhoseNameWasCutAtAnAmpersandIsRefused`.

## Review

Someone else read the fix, and found no fault.
