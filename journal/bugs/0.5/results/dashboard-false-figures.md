# The dashboard gave findings false figures and times

Status: fixed. Found by an outside test of 0.4.0, in Chromium.

Most cases were one mistake: the page printed a figure beside another time than the one that it was of.

| How it showed | Cause | Now |
|---|---|---|
| "44 failed of at most 44" for 50 s in which 399 of 399 had failed | An episode kept only its last window's suspect. | It adds up the bounds of the windows that name the suspect, and takes the lowest ratio, which holds in each. If some windows between do not name it, the card says how many do. A suspect of the shown window has that window's figures, and says so. |
| A window that was cut short gave 60 requests a second for a merchant that had been silent for 50 s. | Such a result repeats the earlier changes. | A change's figures come with the time of the last result that judged it, or with "In an earlier window". The region's chip is left out. |
| A finding began at 06:11:30 with charts of 15m, and at 06:12:00 with 6h. | "Or before" came only if the first result in hand named the suspect, but small suspects skip windows. | A start is firm only after three results in hand that clear the name. |
| A search showed a row, and that it "is not in the top 100". | The rows match parts and ignore capitals, and the sentence did not. | The sentence comes only without rows. A panel names a listed merchant that differs only in capitals. |
| With all nodes dead, "Ready, as n1 sees it now" | The last status stayed. | It is dropped when the connection is lost, or a request for it fails. |
| 545 ms and 547 ms for one p99 | A change's `now` is a bound. | It says "at least", as does a surge, and bounds are rounded outwards. |

A ratio for the whole episode would need all bad events of each window, which a result gives only for failures.

We also found that the page knew nothing of doubtful spans. Its totals now say how many may be repeats, and the lower bounds of "Everything else" and of a region's counts allow for them.

"And 5 more" now shows them. On a phone, a merchant's table keeps p99.9, and the panel's heading stays in sight.
A page cannot put another origin into the address bar, and going there would lose its token and the delays that it saw. So after a move it says so, with a link that works.

## Cost

While the status cannot be read, the view of the nodes is empty.

## Tests

`DashboardIT.aFindingHasTheFiguresOfTheWindowsThatAreShown` holds the card against what was sent to a real node.
`DashboardModulesIT` has `aFindingInARangeHasTheFiguresOfAllItsWindows`, `aChangeThatAResultOnlyRepeatsHasTheTimeOfItsFigures`, `aSuspectThatMayBeOlderThanTheChartsSaysSo`, `theNodesAreNotCalledReadyOnceNoneAnswers`, and the search. All failed before.
