# The dashboard gives findings false figures and times

Status: open. Found by an outside test of 0.4.0, in Chromium.

1. A finding shows the figures of its last window beside its whole period. A card said "44 failed of at most 44" for 50 s in which 399 of 399 had failed. `episodes.js` keeps only the last window's suspect.
2. A result that was cut short repeats earlier changes, and the page shows them as that window's own. It gave 60 requests a second for a merchant that had been silent for 50 s.
3. A finding's start depends on the charts' span. It was 06:11:30 with 15m, and 06:12:00 with 6h.
4. A search for part of a listed name, or for the name in capitals, shows its row and also says that it is not in the top 100.
5. With all nodes dead, the view of the nodes still says "Ready" and "none down", under the banner about the lost connection.

Smaller faults: the address bar keeps a dead node after a failover, a region's panel can show two values for one p99, "and 5 more" under the ended findings opens nothing, and on a phone a merchant's table lacks p99.9.

No fix was tried.

`DashboardModulesIT.aFindingInARangeHasTheFiguresOfAllItsWindows` shows the first, and is expected to fail. The others have no test.
