# The dashboard said "Live" while no result came, if its node's clock was behind

Status: fixed.

## How it showed

Found by a tester of the clients, in a real browser. The clock of the node that the page read was ten minutes behind, and the other two nodes were paused for 40 s. The page showed no delay (P54).

## Cause

The page took the time from the stream's `Date` header, which gave the machine's clock and not the cluster's time. A proxy such as nginx also puts its own clock there.

## Fix

The stream has the header `Magpie-Time`, with the cluster's time, and the page goes by that. A node's time is behind just after a pause, so the page also moves its time up to the end of any result that it gets.

## Cost

The stream has one more header. A page that connects to a node whose time is behind still marks a delay that much later, until its next result or connection.

## Test

`ResultsTest.aStreamTellsTheClustersTime` failed before the fix. `DashboardIT.delaysAreJudgedByTheClustersTimeWhateverTheClocksSay` fails without the page's part. In the tester's case the page now says that results are overdue.

## Review

A tester who did not write the fix read it and repeated the first case with real nodes and a browser. The page said that results were overdue. A clock that is ahead was not tried.
