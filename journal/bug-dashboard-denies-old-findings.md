# The dashboard denies findings that it has not read

Status: open. Found by an outside test of 0.4.0, in Chromium.

A link to one hour showed "1 finding: Failing source api-7". Once that hour was only in the history, the same link said "No change or suspect found", in 2 of 2 runs.

`headline` in `incidents.js` takes a range's findings for known as soon as the charts have stopped loading, even if no result came. Results of 0.3, which state no findings, get the same headline.

No fix was tried. The page should demand a result with `changes` for each window, and otherwise say that they are not known.

`DashboardModulesIT.aRangeWhoseFindingsWereNotReadDeniesNone` is expected to fail. It uses results without `changes`.
