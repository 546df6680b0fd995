# A token's file that was empty for a moment stopped `top` and the bridge

Status: fixed.

Found by a tester of the clients.

## How it showed

A token was replaced with `magpie token add ... > FILE`, which leaves the file empty for a moment. `magpie top` then showed no more results, and the Kafka bridge exited, although a token can be replaced without a restart (P85).

## Cause

The file is read for each request, and one that holds no token was taken for bad usage. That ended the bridge, and each thread of `ResultFeed` that connected in that moment.

## Fix

A file that has once held a token counts as it was last read, as the file of the authorities does already. One that has never held a token is still an error.

## Cost

Deleting the file no longer keeps a running process from using its token. Revoking it does.

## Test

`CredentialsTest.aTokensFileThatIsBeingRewrittenCountsAsItWasLastRead` failed before the fix.
In the tester's case, `top` now goes on. The bridge outlasts the empty file, but exited in that case all the same: it showed the new token before the nodes had read it, and it stops when its token is refused.
So keep [the documented order](../../../../docs/guide/security.md#rotating), in which the nodes get a token before the senders do.
That exit breaks no promise. A node must refuse a token that it does not know yet (P82), and the rotation without a restart is described only for that order.
The bridge cannot tell such a token from a revoked one, so it ends with the reason, as it does for a token without the scope. Its records stay in Kafka for its next start.

## Review

A tester who did not write the fix revoked the token of a running `top`. Its file was then in turn empty, missing, not UTF-8, and cut short. `top` got no result meanwhile, and went on without a gap once the file held a valid token. The bridge was not tried.
