# With a wrong clock, --in-doubt skip discarded the whole topic

Status: fixed.

## How it showed

A bridge whose clock was 20 minutes behind skipped all of 4,000 good records.

## Cause

It numbered its batches by its own clock. The cluster refused each one and its withdrawal as too old, which the bridge took for doubt.

## Fix

The bridge numbers by the cluster's time, which it asks for at its start and after each 409. A batch that is too old or too far ahead can now be withdrawn, so it is sent again and not skipped. A session whose numbers are far ahead is replaced.

The `Date` header would not have done: only results have it, it gives the node's own clock, and proxies replace it.

## Cost

`/-/ready` has the new header `Magpie-Time`. A withdrawal that is over a day ahead takes room among the sessions that are dated ahead, and gets 429 if there is none.

## Test

`DeliveryTest.plansAreNumberedByTheClustersTime` and `KafkaBridgeIT.anUnsentPlanIsNeverInDoubtHoweverFarItsNumberIsFromNow`.
