# A poll from before a suspension set the time back

Status: fixed.

[A review](../../../reviews/review-of-the-quorum-tests.md#the-code-that-was-read) suspected it, and a unit test has now shown it. It was not tried on real processes.

## How it showed

One voter is silent, so each poll of the time takes half a second, and two are under way at once. Another voter is suspended for a minute. After it woke, its time stayed 1,989 ms behind, on a new timeline, which the other nodes would follow.
That happened at two of the five moments tried.

## Cause

The first of the two old polls made the voter read the time's floor, which the others had raised meanwhile. The second then seemed to show that a quorum keeps a time behind the floor. So the voter began a new timeline there.

## Fix

A poll is compared only with the floor as it was known when that poll was sent.

## Cost

Voters that really are behind the floor notice it one to three polls later.

## Test

`SuspendedPollTest` fails without the fix.

## The review's second suspicion

That was [a bug too](missed-timeline-trusts-clocks.md).
