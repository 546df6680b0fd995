# A test of the dashboard took flowing results for a cluster that had recovered

Status: fixed.

## How it showed

Found by CI, at commit 5db7ae8c. `DashboardIT.anOperatorWatchesExploresAndSeesEveryOutage` paused the page's node, and the page then showed no new window for 90 s. The nodes' logs of that run were not kept.

## Cause

The test first pauses two of three nodes for about eight seconds. Once the page shows results again, it pauses the third, and demands that the page move to a node that still publishes.
But results need no voters, so they can flow while the voters are still electing. On busy cores the election took up to 2.5 s, and the next pause came as little as 1.6 s after it.
If that pause comes first, the two voters [wait for the third](../../open/loss-before-election.md), nobody takes its logs, and there is no result for the page to show.

Holding back the voters' own connections for 15 s from the first pause gave the same failure on the same line, with the page stuck at the window that was newest at the pause. That this also happened in CI is an inference.

The test was wrong to depend on that race. No system can always win it: if the voters' messages are late and those of storage are not, the third voter [must be waited for](../../open/pause-beside-lost-voter.md), and results are promised to flow without voters.

## Fix

Before the second fault, the test waits until each voter says that it serves, which is usually so at once. It does not sleep, and its faults, assertions and limits are unchanged.
The product is unchanged too. The order of faults that the test met by chance is now [an open bug](../../open/loss-before-election.md), with a test that meets it every time.

## Cost

None.

## Test

With the voters' connections held back, the old form fails and the new one passes.

## Review

An engineer who did not write the change accepts it. The old test was wrong, since it demanded a takeover at a moment at which none need be possible. The new one is as strict about the page: with the page's move to another node taken out, it failed on the line after the pause, as it should.
The wait does hide how long the voters take to elect, up to 90 s, and the hang that is now listed as open. The test was never meant to measure either.

A voter is proven before it says that it serves, and a node's status always has its own voter's report, so the wait cannot end too early in either way.
The reviewer ran the same faults 139 times on real nodes under load, on three crowded cores, and paused the third node as soon as each voter said that it served. In 54 of those runs the election was held back first. Results came again every time, within 15 s in all runs but one.
That one took 79 s, for most of which 150 busy loops shared the three cores. So starvation alone can come near the test's limit, and the cause in CI remains an inference.

On such cores the whole test also failed in three other places, none of them due to this change. It [forbade the page to look for a late result](dashboard-test-forbids-probes.md). Once the page did not mark a delay that it had shown. And once the logs were not shared evenly within 90 s of the start, which was not traced.
