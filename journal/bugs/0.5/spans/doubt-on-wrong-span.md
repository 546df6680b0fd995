# The doubt fell on a request's own span, and the inner one was certain

Status: fixed. Found by an outside test of the clients and connectors.

The span between two nested server spans was filtered out, and the inner one came first. It named another merchant, and had failed. So 100 good requests gave that merchant a `lower` of 100, and a query 100 certain failures.

## Cause

The later span of a suspected pair took the doubt, even if it was the root. That bounds the total, but no merchant or filter in which the two differ.

## Fix

A root is always a request. If it may repeat only its trace's first span, and that is still held, the held event takes the doubt. The trace has as many doubts as before.
An inner span that has already counted [stands for its request](../../0.6/spans/inner-span-stands.md#what-remains), as it does where ids join the two.

## Cost

The held event is logged once more. It stays doubtful if its own outer span comes later.

## Test

`NestingMarksTest.aRootPassesItsDoubtToAHeldSpanThatMayLieWithinIt` failed before.
