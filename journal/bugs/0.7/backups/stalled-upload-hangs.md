# Over TLS, an upload that stalled was never given up

Status: fixed in 0.7. It is aborted after five minutes, and sent again.

## How it showed

An outside test left one large upload unread. The export still waited after 400 s.

## Cause

The SDK ended a try by closing the JDK's TLS socket, which waits for the writer's lock in order to send its closing alert.

## Fix

The SDK's Apache client closes the socket beneath. A program for credentials that hangs has the same limit now. [The decision](../../../decisions/history/s3-calls.md) has more.

## Cost

More jars in `lib/archive`.

## Test

`S3StoreTest.anUploadThatStallsOverTlsIsGivenUp` and `aProgramForCredentialsThatHangsIsGivenUp`. In the tester's script the export ended well after 300 s.
