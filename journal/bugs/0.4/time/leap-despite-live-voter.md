# The time leapt against a live voter whose clock was right

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Two voters' clocks were an hour fast, and the link from one of them to the third was cut. After five minutes the cluster's time leapt by an hour.

## Cause

A voter took the agreement of those who answered it for the agreement of all. The others followed its new timeline at once.

## Fix

Each voter now says for how long all clocks that it hears have agreed, and a leap needs five minutes from every voter that answers. A voter also shows its clock when it asks for the time, so one whose answers are late or lost keeps its veto.

## Cost

A voter that restarts begins the five minutes again for everyone. The question for the time and its answer each have a new field.

## Test

`LeapScenariosTest.aVoterThatDisagreesPreventsALeapOverBadLinksToo`.

## Review

Someone else only read it, and found no way round the veto.
