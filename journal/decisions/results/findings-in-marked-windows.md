# Findings in windows that lack events, or have a backlog

Status: in force. A change begins or ends in any window, unless the missing events or the backlog could explain it; only windows without either teach the baseline.

## The problems

**Marks.** In 0.5.0 a window that was partial or `cut_short` only repeated the changes of the one before. That cost little while marks were rare. In 0.6 the mark means "not shown to be complete", and early measurements gave senders without watermarks about seven marked windows for each fault.
A region that began to fail just as a node restarted would have raised no alert for over a minute. Suspects never had this problem, since they compare names within one window.

**Backlogs.** In a new user's trial of 0.5.0, senders were cut off for 36 minutes. Then 1.45 million events were redated into two windows, and merchants "surged".
Those windows also taught the baseline, whose averages are weighted by events.

## Marked windows

| Option | Outcome |
|---|---|
| Repeat the last changes (0.5.0) | Blind for as long as the marks last. |
| Judge a marked window as any other | Every fault would raise `region_silent` and `merchant_vanished`. A region whose healthy servers are missing would seem to fail. |
| Let rises begin on the events that have come | The same false `region_failing` and `region_slow`: see `missingHealthyEventsBeginNoChange`. |
| **Fill the window up to the usual count, with the events least favourable to the verdict** | Chosen. |

To begin, the missing events count as fast successes. To end, they count as failed, slow, or the surging merchant's. If neither is proven, the change is repeated. A marked window that has its usual events, as most have, is so judged like any other, except that no silence begins.

How much is missing is not a fact that any node has. The usual count stands in for it, and that is the one assumption. If the missing senders carried only unusual traffic, such as a whole surge, that surge ends and begins again when they are back.
The alternative, that a surge never ends in a marked window, would keep its alert firing for as long as the marks last.

My first version never learnt from a marked window. But an application that always records later than the grace now marks every window, where 0.5.0 believed its watermarks. That cluster would never have had a baseline, or a change.
So after 90 marked windows with events in a row, the mark is ignored until a window has none. The cost is that a real fault can then list a silence. Partial and empty windows are never taken as usual.

Surges that cannot end could pile up, by 100 in each window. No new merchant is looked at while 300 are listed.

## Backlogs

A summary does not say which merchant a redated event has. But a merchant's own events are at least its count less the whole backlog, and a surge now begins only on that bound.

What is a backlog? These were thought through, and only the last was built:

| Option | Why not |
|---|---|
| Every redated event | Senders that flush each few seconds always have some. With 4%, no merchant under 4% of the traffic could ever surge. With over 10%, the baseline would never learn. |
| Redated events beyond their moving average | One backlog of 100 windows' events lifts the average by a whole window's, and the rest of that backlog then passes as usual. |
| Events beyond the usual total | A real surge is beyond the usual total too. |
| Events that are two or more windows late | A sender that flushes once a minute, or has a wrong clock, would be a backlog for ever. |
| **Those, beyond the fewest that any of the last 90 windows had** | Chosen. Both are counts, and neither is an estimate. |

Events of the window just before can at most double a count, and a surge needs three times the usual. Until an upgrade is finalized, a seal does not say how late its events are, and all redated events are considered.

A window teaches nothing if over a tenth of it is a backlog. A backlog's failures and latencies still begin changes. My first design subtracted them too, but overloaded servers are both slow and late, so that would have hidden the very incident.

The 90 counts, and the count of marks, follow the baseline's other bytes, and only if one of them is not zero. 0.5.0 stops reading before them, so they need no new format. A 0.5.0 publisher drops them, and lateness that is usual is then a backlog for 90 windows.

## What it gains

[trial.py](findings-in-marked-windows/trial.py) ran once against a real node of each release, with windows of 2 s. One of ten senders lags for eight windows, which are all `cut_short`.
In four of them, a fifth of another region's requests fail. Then the sender delivers its 4,000 events, and later a merchant really surges.

| | 0.5.0 | Now |
|---|--:|--:|
| Windows that list `region_failing`, of 4 | 0 | 4 |
| Merchants that "surge" in the backlog's window | 5 | 0 |
| Windows that list the real surge, of 2 | 2 | 2 |

The first row is the gain of the rule for marked windows alone, and the second that of the rule for backlogs. `MarkedWindowsTest` and `BacklogTest` hold the cases.

## What remains

- A new cluster whose windows are always marked has suspects, but no changes, for its first 93 windows.
- A surge that is smaller than a backlog is listed only after it.
- A backlog that takes over 90 windows to deliver becomes the usual traffic.
