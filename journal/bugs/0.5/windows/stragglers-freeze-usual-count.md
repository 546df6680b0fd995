# A sender with many late events kept its first count for ever

Status: fixed.

Found on real nodes, by an outside test of [the second build of the rule](../../../superseded/cut-short-by-one-rule.md#the-second-build).

## How it showed

Such senders grew twentyfold. After their node was killed, five windows lacked 11 to 14% unmarked.

## Cause

[The fix for backlogs](backlog-passes-for-usual-count.md) let no count rise while over a tenth of its events were redated.

## Fix

It rises to the events that were not redated.

## Cost

None known.

## Test

`RosterTest.oneWithManyStragglersOwesWhatItHasGrownTo` failed before.
The tester's case then no longer showed the bug on real nodes, in one run.
