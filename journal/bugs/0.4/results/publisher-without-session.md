# `latest` gave 503 everywhere although the voters had a quorum

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Only the publisher was cut off from the voters. It went on publishing, but `/v1/windows/latest` failed on every node for as long as the
fault lasted.

## Cause

Only the publisher can vouch for the latest result, and it needs the voters for that. The detector replaced an owner without a session only
if it was not serving.

## Fix

A publisher that has had no session for two seconds counts as silent, and a standby takes the results log. The two seconds let a node renew
a session that has expired.

## Cost

`latest` still fails for about eight seconds, until the session has expired and the log has moved.

## Test

`FailoverScenariosTest.aPublisherThatHasLostItsSessionLosesItsLog`.

## Review

A second engineer only read the fix, and found nothing.
