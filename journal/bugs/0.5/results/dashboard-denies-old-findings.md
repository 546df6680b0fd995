# The dashboard denied findings that it had not read

Status: fixed. Found by an outside test of 0.4.0, in Chromium.

A link to one hour showed "1 finding: Failing source api-7". Once that hour was only in the history, the same link said "No change or suspect found", in 2 of 2 runs.

`headline` in `incidents.js` took a range's findings for known as soon as the charts had stopped loading, even if no result came. Results of 0.3, which state no findings, got the same headline.

The page now denies findings only if it holds a whole result with `changes` for every window. The count had the same fault, since a long range names only those of its last windows. It then says "At least".

`DashboardModulesIT.aRangeWhoseFindingsWereNotReadDeniesNone` failed before. It now waits until the page has loaded, where it had watched for 30 s.
