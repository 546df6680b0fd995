# After a node's pause, the dashboard could call every result delayed

Status: fixed. Found by a failure of `DashboardIT` in the full run.

After all nodes had been paused, the page said "Delayed" for 90 s. The nodes' threads showed that windows were being sealed. A loop over that step showed it again once in about 90 rounds: results were on time, and the page called them 60 minutes late.

That is by how much the test sets the browser's clock forward. A node that has just been paused no longer states its time, and a stream without that header made the page go back to the browser's clock. It now keeps the time that it had.

A page whose very first stream states no time still goes by the browser's clock until its next.

`DashboardModulesIT.aPageKeepsTheClustersTimeIfItsNextStreamStatesNone` failed without the fix.
