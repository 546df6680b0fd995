# A missed timeline let wrong clocks move the time at once

Status: fixed. [A review](../../../reviews/review-of-the-quorum-tests.md#the-code-that-was-read) suspected it, and a unit test has shown it. It was not tried on real processes.

## How it showed

Voters had lost 20 s. One began a new timeline at the floor, stored that, and fell silent. The other two had clocks that were an hour fast, and their time jumped to those without the five minutes of a leap.

## Cause

Any newer timeline in the floor was taken for a leap or a start, after which only the clocks know how far the time has run. But a timeline also begins at the floor, and at a change of speed.

## Fix

A timeline and the floor also say where the clocks were last trusted, and only a later value of that gives them a say. A node of 0.4.0 ignores the field. Its own timelines lack it, and count as before.

## Cost

One more number in each answer about the time.

## Test

`SuspendedPollTest.aMissedTimelineThatBeganAtTheFloorGivesWrongClocksNoSay` fails without the fix.
