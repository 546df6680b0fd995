# Late events on the dashboard

Status: in force. The charts and a single window ask a rollup which windows lack requests.

A range already showed its late events. But the charts and a single window are drawn from results, which never change. After a long outage of a sender they showed its windows as complete.

| Option | Verdict |
|---|---|
| Draw the charts from a series | It has each point's late events, but every live page would fetch up to 384 points with each window. |
| **One rollup over the chart, and one more for the window that is open** | Chosen. `cut_short` names the windows, and the second gives the number. |

A live page asks only once it has a result of which 1% was redated, so a healthy cluster gets no further requests. A backlog that stays below 1% of each window shows only once the operator opens a window or a range, where the page asks every 30 s.
The cost was not measured. `DashboardIT` shows a real window in Chromium, and `DashboardModulesIT` the live charts.
