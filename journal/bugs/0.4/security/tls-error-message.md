# With BoringSSL, the client did not say that a certificate was the trouble

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A wrong authority and a wrong host name were logged as "General OpenSslEngine problem", or as "the node closed the connection".

## Cause

The client dropped the exception's cause. And BoringSSL throws that exception only in the call after the one that writes its alert, which the client often never made.

## Fix

The client makes that call, looks for a `CertificateException` among the causes, and says what to check. A first attempt only looked at the causes, and against a real node still said that the connection was closed.

## Cost

None.

## Test

`BoringSslTest`, and `SocketLinkTest.aCertificateIsNamedAlsoWhereItIsOnlyTheCause`.

## Review

Someone else read the loop that makes the further call. It goes on only while bytes come out, so it cannot spin.
