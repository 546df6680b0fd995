# A review of the tests that were replaced for the answers, the views and one takeover

Status: done. Someone who had written none of these read them against 2f110f7e, and found five weaker checks. A second reader has made those strict again, and read [the rest](#the-second-reading).

| Test | Verdict |
|---|---|
| [The dead owner on full processors](../bugs/open/scenarios-depend-on-their-seed.md#in-07) | The old test was wrong. The new pair had a hole: a server that delayed slow senders' batches would have earned itself more time. As the review advised, each try that reaches a live node from 2 s after the crash on must now get its receipt within 500 ms. The second reader has seen that change. |
| `MonthlyReportTest` | As strict. The period has the same width, shifted as the guide says. |
| `ViewSummariesTest` with `ViewChoiceTest` | As strict. All three choices are checked through the route. |
| `SloStatusTest` | Stricter. |
| `RangeReaders` with `LateJudge` | As strict on the old fields. For the new `late_hidden_in`, it accepted too long a run if one of its windows had a reason. Now each must lack shards, unless the run holds events that came over a day late, which only a whole block may tell. |
| `ViewLagScenariosTest.noWaitIsSoLong...` | As strict. It had been given more time for a few commits, and 979dad65 undid that. |

## What was weaker

The audit's judges had to follow the new rules for verdicts and refusals, and allowed more than those rules need.

| Check | What it allowed | Now |
|---|---|---|
| `breakdowns.py` | An objective's lower bounds could drop by every redated event of the range, also those of missing windows. | Only the included windows count. The self-test has an allowance, and lies just beyond it. The server [did use the slack](../bugs/0.7/answers/bounds-drop-by-uncounted-windows.md). |
| `views.py` and `late.py` | Any recent later partial window excused a 409, and a later window with full disks did so for ever. | The refusal must say that windows may hide events, and each window that it names must lack shards or a summary. |
| `late.py` | Beyond 512 pairs, anyone's late events excuse a merchant's mark or refusal. That had no self-test. | Three judges are tested at 512 and 513. |
| `SpoolRulesIT.theFirstGreetingCorrectsTheDatesOfSpooledEvents` | It no longer showed that events in memory are corrected too. | It demands a batch from memory again. [A right client may send none](outside-check-of-spools-0-7.md) if the machine stalls for a second, so it gets up to three rounds, and the dates must be right in each. |

One allowance is new, since [verdicts ask the owners](../decisions/history/asking-owners-for-late-events.md). `breakdowns.py` lets an objective list a window under `late_hidden_in` that nobody had seen published, if a fault was under way. Every listed window now needs a reason, where one of a run sufficed. Nobody else has checked that.

## The second reading

It is of the differences from 2f110f7e, by someone who wrote none of them.

| Test | Verdict |
|---|---|
| `Model` and `StoredNumbers` | As strict. They lost the decoder of format 10's entries, which nothing writes any more, and refuse such an entry. Redated events must now be recorded in every window. |
| `LogChecker` | As strict. It tells `Model` where the declared views' logs begin, from the server's own record, as is done for the other views. |
| `SeenTuplesTest` | It went with its cache. `OwnTuplesTest` has both cases: tuples are read as written, and a bad one is refused. |
| `JsonLabelsTest` | As strict. The case before finalizing went with format 10. Labels that no batch can hold now get 413, by design, and the bounds on a receipt moved to a test of their own. |
| `LoggedListsTest` | Slightly weaker. It no longer replayed a window that has entries of the last format and of this one. It does again. |
| `ViewJudge` | Stricter, on a view's first window and on lasting gaps. Its excuse for inexact rows now covers a view by `request_id`, which no scenario of 0.6.0 had. |
| `OverloadScenariosTest.soItIsBesideSendersThatRetrySlowly` | As strict as its senders allow. It keeps the seeds, the demand for complete results and the last result's time. A result may pass 3 s only behind a late event, never 6 s, and a live node cannot earn that time from 2 s on. |
