# With BoringSSL, the client did not say that a certificate was the trouble

Status: fixed.

## How it showed

A wrong authority and a wrong host name were both logged as "General OpenSslEngine problem".

## Cause

The client dropped the exception's cause.

## Fix

It looks for a `CertificateException` among the causes, and says what to check.

## Cost

None.

## Test

`SocketLinkTest.aCertificateIsNamedAlsoWhereItIsOnlyTheCause`.
