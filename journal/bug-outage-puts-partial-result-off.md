# An outage of the results log puts a partial result off

Status: fixed.

## How it showed

Found by the author, in the simulation. A node died while the voters were down, so its groups stayed unreachable. The results log was out of reach from 5 to 7 s after the window's end. The partial result had not come 11 s after that end (P62).

## Cause

To keep a publisher from [giving up on every shard](bug-empty-results-after-outage.md), its whole wait began again whenever the results log was out of reach, however briefly. A blip every few seconds could have put the result off for ever.

## Fix

After an outage of up to 2.5 s the deadline stands, and groups get just 2.5 s from the log's return.

That first fix left longer outages as they were, because groups may then need new sessions and takeovers, and a result that gives them up too soon stays empty for good. So a partial result could still come 8 s after the log's return,
even if its deadline lay after that return. It also left [short outages that keep coming](bug-short-outages-put-partial-result-off.md).

Now a long outage earns the groups as much time as the promise leaves. The wait begins again, but ends 2 s after the deadline of the first window whose result can still be in time. That need not be the next window to publish,
since an older one would hold it up. Groups always get at least 2.5 s, and `max_wait` still counts from about the log's return for a group that reports progress. A pause of the publisher is treated as an outage of its length.

## Cost

After an outage, a group that has been silent for the whole wait may have only 2.5 s to show itself, instead of 8. With the default window it has between the two, and with windows of a second always about 2.5 s.
So a group that needs longer after a common outage is missing from results that would have been complete, but late.

## Test

In `ResultsLogOutageScenariosTest`: `aShortOutageOfTheResultsLogPutsNoPartialResultOffForLong`, `norDoesALongOneThatEndsBeforeTheDeadline`, `norDoesTheWaitForAnEarlierWindow` and `afterALongOutageGroupsGetAsMuchTimeAsThePromiseLeaves`.

## Review

Someone else repeated the short outage in the simulation. Outages of 0.2 and 0.6 s did no harm, but [those of 1.2 s put the result off for as long as they kept coming](bug-short-outages-put-partial-result-off.md).

A tester who did not write the fix ran faults of two or all of three real nodes, before and after the second fix. Pauses of 12 and 35 s, cuts of 12 to 15 s, failing syncs and restarts of two nodes left every result complete.
But the cost above can be large. With windows of 1 s and all links cut for about 24 s, the voters came back 3 to 5 s after storage. In two runs of two, about 20 results were then published without any shard. Before the fix both runs were complete.
The voters are late because TCP backs off on their election connections. After a cut of 28 s that emptied the results with and without the fix.
