# With a wrong clock, --in-doubt skip discarded the whole topic

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A bridge whose clock was 20 minutes behind skipped all of 4,000 good records.

## Cause

It numbered its batches by its own clock. The cluster refused each one and its withdrawal as too old, which the bridge took for doubt.

## Fix

The bridge numbers by the cluster's time, which it asks for once a minute and after each 409. It plans nothing unless it has had an answer within five minutes, by both of its machine's clocks, so a suspension cannot mislead it either. A batch that is too old or too far ahead can now be withdrawn, so it is sent again and not skipped. A session whose numbers are far ahead is replaced.

The first fix read the time from `/-/ready`, and went by the bridge's own clock if that failed. Behind a proxy that passes only what senders post, `skip` then still discarded everything once the group had forgotten enough sessions. So the question now takes a route that the bridge needs anyway.

The `Date` header would not have done: only results have it, it gives the node's own clock, and proxies replace it.

## Cost

`POST /v1/withdrawals` has the new parameter `time_only`, whose answer has the header `Magpie-Time`. A bridge that cannot reach that route commits nothing. A withdrawal that is over a day ahead takes room among the sessions that are dated ahead, and gets 429 if there is none.

## Test

`DeliveryTest.aBridgeThatIsNotToldTheTimeWaitsForItAndSkipsNothing`, `DeliveryTest.plansAreNumberedByTheClustersTime` and `KafkaBridgeIT.anUnsentPlanIsNeverInDoubtHoweverFarItsNumberIsFromNow`.

## Review

A reviewer ran the bridge against a scripted node that answered no `GET` and had forgotten old batches, and all records were skipped. That led to the second fix above.
