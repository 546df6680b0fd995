# A revoked token still saved batches on an open connection

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A binary connection got receipts 3.8 s after its token was revoked (P84).

## Cause

Only the connection's tick, every three seconds, asked whether its token was still valid.

## Fix

Each binary batch asks, and so does each HTTP request once its body has arrived.

## Cost

One lookup in a map for each batch.

## Test

`SecuredApiTest.aRevokedTokenSavesNothingMoreOnAConnectionThatIsOpen`.

## Review

Someone else read the fix and its test, and found no fault.
