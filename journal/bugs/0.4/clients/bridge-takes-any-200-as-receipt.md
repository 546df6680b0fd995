# The Kafka bridge took any 200 for a receipt

Status: fixed.

Found by a tester of the clients.

## How it showed

For three seconds, nginx redirected the bridge's batches to `/v1/status`. The bridge counted 120 records as saved and committed them, but the replay had 20 (P81).

## Cause

The JDK follows a redirect by itself, and turns the POST into a GET. That answer had status 200 and named the right cluster, and the bridge never read its body.

## Fix

`NodeApi` follows no redirect, and takes one for no answer, so the batch is sent again. The bridge accepts only an answer that says that all its events are saved, or for a withdrawal one that lists the saved ones.

## Cost

The bridge and the commands no longer work through a proxy that redirects them. Give them the final URL.

## Test

`DeliveryTest.theAnswerBehindARedirectIsNoReceipt` and `aProxysOwnPageIsNoReceipt`. That test's scripted node now gives a true receipt in place of `{}`.

## Review

A tester who did not write the fix repeated the case with the redirect on real nodes, and all 120 records were saved. Two bridges behind nginx also saved or set aside each of 4,251 records once, through cut connections, pauses and restarts of nodes.
A proxy's own page with status 200 was only read. So was the change to `DeliveryTest`, which is as strict as before, since only its scripted node's answer changed.
