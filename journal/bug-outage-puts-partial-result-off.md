# An outage of the results log puts a partial result off

Status: partly fixed.

## How it showed

In the simulation a node died while the voters were down, so its groups stayed unreachable. The results log was out of reach from 5 to 7 s after the window's end. The partial result had not come 11 s after that end (P62).

## Cause

To keep a publisher from [giving up on every shard](bug-empty-results-after-outage.md), its whole wait began again whenever the results log was out of reach, however briefly. A blip every few seconds could have put the result off for ever.

## Fix

After an outage of up to 2.5 s the deadline stands, and groups get just 2.5 s from the log's return.

**Still open:** after a longer outage the wait begins again, so a partial result can come up to 8 s after the log's return, even if its deadline lay after that return.
We did not shorten that too. Groups may then need new sessions and takeovers, and a result that gives them up too soon stays empty for good, which is worse than one that is five seconds late.

## Cost

After a short outage, a group that has been silent for the whole wait has 2.5 s to show itself, instead of 8.

## Test

`ResultsLogOutageScenariosTest.aShortOutageOfTheResultsLogPutsNoPartialResultOffForLong`. Beside it, `norDoesALongOneThatEndsBeforeTheDeadline` is expected to fail.

## Review

Someone else repeated the short outage in the simulation. Outages of 0.2 and 0.6 s did no harm, but [those of 1.2 s put the result off for as long as they kept coming](bug-short-outages-put-partial-result-off.md).
