# An outage of the results log puts a partial result off

Status: stated behaviour, not fixed. See the last section; the others tell of the time when it was open.

## How it showed

Found by the author, in the simulation. A node died while the voters were down, so its groups stayed unreachable. The results log was out of reach from 5 to 7 s after the window's end. The partial result had not come 11 s after that end (P62).

## Cause

To keep a publisher from [giving up on every shard](empty-results-after-outage.md), its whole wait began again whenever the results log was out of reach, however briefly. A blip every few seconds could have put the result off for ever.

## Fix

After an outage of up to 2.5 s the deadline stands, and groups get just 2.5 s from the log's return.

[Short outages that keep coming](short-outages-put-partial-result-off.md) were mended later.

**Still open:** after a longer outage, or as long a pause of the publisher, the wait begins again. So a partial result can come 8 s after the log's return, even if its deadline lay after that return.

We tried to end that second wait 2 s after the first deadline that could still be kept, and after 2.5 s at the earliest. That kept the promise, but [left results empty that would have been complete](short-allowance-empties-results.md), so we took it back.
When the log returns, the publisher cannot tell a group that is dead from one that shared the outage and needs a few seconds more. A result that gives the second up lacks it for good, which is worse than one that is five seconds late.

We weighed two signs that might tell them apart, and built neither. A dead owner's port is closed, but its heir may only be waiting for the voters, which were the last to return in the runs below.
And other groups may deliver during the outage, but that does not show that the silent one was spared. Two storage machines can take the results log and only some of the groups with them.

## Cost

After a short outage, a group that has been silent for the whole wait has 2.5 s to show itself, instead of 8.

## Test

`ResultsLogOutageScenariosTest.aShortOutageOfTheResultsLogPutsNoPartialResultOffForLong`. Beside it, `norDoesALongOneThatEndsBeforeTheDeadline` and `norDoesTheWaitForAnEarlierWindow` are expected to fail.

## Review

Someone else repeated the short outage in the simulation. Outages of 0.2 and 0.6 s did no harm, but [those of 1.2 s put the result off for as long as they kept coming](short-outages-put-partial-result-off.md).

A tester who did not write the fix ran faults of two or all of three real nodes, before and after the second fix. Pauses of 12 and 35 s, cuts of 12 to 15 s, failing syncs and restarts of two nodes left every result complete.
But the second fix, which has since been undone, had a large cost. With windows of 1 s and all links cut for about 24 s, the voters came back 3 to 5 s after storage. In two runs of two, about 20 results were then published without any shard. Before the fix both runs were complete.
The voters are late because TCP backs off on their election connections. After a cut of 28 s that emptied the results with and without the fix.

## How it ended

[The closing rule](../../../decisions/windows/closing-rule.md) was replaced. While the results log is out of reach or the publisher is paused, the wait of `partial_after` stands still. The test is `ResultsLogOutageScenariosTest.aLongOutagePutsAPartialResultOffByNoMoreThanItsLength`.
