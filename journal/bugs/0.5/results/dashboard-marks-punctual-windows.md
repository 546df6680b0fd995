# The dashboard marked punctual windows as delayed

Status: fixed. Found by [a reviewer's reading](../../0.4/results/dashboard-forgets-delay-it-saw.md#review), and shown with made-up answers.

If the page's node was cut off and caught up before the page had moved, every window since the cut kept the mark, although the cluster had published each in time. So did the first windows of a browser's sleep.

The page judged by when a result reached itself. Once it is up to date again, it now asks its own address and three nodes for each marked window, and takes the mark away if `Magpie-Arrived` shows that one had the result in time.
Without such an answer the mark stays.

That header could itself be too early, on a node that had just been paused and whose time was behind. Such a node now gives none for that result.

It costs up to four requests for each delayed window, one window at a time.

`DashboardModulesIT.aWindowThatAnotherNodeHadInTimeLosesItsMark` failed before.
