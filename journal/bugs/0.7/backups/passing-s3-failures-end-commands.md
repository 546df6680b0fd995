# Failures of S3 that pass ended a command, and roles did not work

Status: fixed in 0.7. They are tried again for 30 s.

## How it showed

Two outside tests with a mock: 409 on a first conditional write, three answers of 503, and a 200 without an ETag each ended a command. A `credential_process` that failed ended `export --follow`. With a web identity, STS was never called.

## Cause

There were only the SDK's own tries, which know no 409 and do not cover credentials. The exporter took every unchecked exception as fatal. The build had no `sts`.

## Fix

One loop of tries lies around the credentials, the call and the check of its answer. `sts`, `sso` and `ssooidc` are shipped. Single sign-on was not tried. [The decision](../../../decisions/history/s3-calls.md) has more.

## Cost

A command whose store is down fails after 30 s, and no longer at once. That adds a minute to `S3BackupIT`.

## Test

In `S3StoreTest`: `whatMayPassIsTriedAgain`, `aRoleIsAssumedOnceItsServerAnswers` and `credentialsThatFailForAWhileFailOnlyTheCallsOfThatWhile`.
