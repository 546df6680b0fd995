# A test of the dashboard took flowing results for a cluster that had recovered

Status: fixed.

## How it showed

Found by CI, at commit 5db7ae8c. `DashboardIT.anOperatorWatchesExploresAndSeesEveryOutage` paused the page's node, and the page then showed no new window for 90 s. The nodes' logs of that run were not kept.

## Cause

The test first pauses two of three nodes for about eight seconds. Once the page shows results again, it pauses the third, and demands that the page move to a node that still publishes.
But results need no voters, so they can flow while the voters are still electing. On busy cores the election took up to 2.5 s, and the next pause came as little as 1.6 s after it.
If that pause comes first, the two voters [wait for the third](bug-loss-before-election.md), nobody takes its logs, and there is no result for the page to show.

Holding back the voters' own connections for 15 s from the first pause gave the same failure on the same line, with the page stuck at the window that was newest at the pause. That this also happened in CI is an inference.

The test was wrong to depend on that race. No system can always win it: if the voters' messages are late and those of storage are not, the third voter [must be waited for](bug-pause-beside-lost-voter.md), and results are promised to flow without voters.

## Fix

Before the second fault, the test waits until each voter says that it serves, which is usually so at once. It does not sleep, and its faults, assertions and limits are unchanged.
The product is unchanged too. The order of faults that the test met by chance is now [an open bug](bug-loss-before-election.md), with a test that meets it every time.

## Cost

None.

## Test

With the voters' connections held back, the old form fails and the new one passes.
