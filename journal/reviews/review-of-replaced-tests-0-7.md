# A review of the tests that were replaced for the answers, the views and one takeover

Status: done, with four weaker checks that are still open. Someone who had written none of these read them against 2f110f7e. Only the audit's self-tests were run.

| Test | Verdict |
|---|---|
| [The dead owner on full processors](../bugs/open/scenarios-depend-on-their-seed.md#in-07) | The old test was wrong. The new pair had a hole: a server that delayed slow senders' batches would have earned itself more time. As the review advised, each try that reaches a live node from 2 s after the crash on must now get its receipt within 500 ms. The reviewer has not seen that change. |
| `MonthlyReportTest` | As strict. The period has the same width, shifted as the guide says. |
| `ViewSummariesTest` with `ViewChoiceTest` | As strict. All three choices are checked through the route. |
| `SloStatusTest` | Stricter. |
| `RangeReaders` with `LateJudge` | As strict on the old fields. For the new `late_hidden_in`, it accepts too long a run if one of its windows has a reason. |
| `ViewLagScenariosTest.noWaitIsSoLong...` | As strict. It had been given more time for a few commits, and 979dad65 undid that. |

## Still weaker

The audit's judges had to follow the new rules for verdicts and refusals. They are stricter on answers, and allow more than those rules need in four places.

| Judge | What it allows | What would close it |
|---|---|---|
| `breakdowns.py` | An objective's lower bounds may drop by every redated event of the range, also those of missing windows. | Count only the included windows. Give its self-test an allowance, and a lie just beyond it. |
| `views.py` | Any recent later partial window excuses a 409, and a later window with full disks does so for ever. | Demand that the refusal gives that reason. |
| `late.py` | The same excuse. | The same. |
| `late.py` | Beyond 512 pairs, anyone's late events excuse a merchant's mark or refusal. That is documented, but has no self-test. | Add cases at 512 and 513. |

`SpoolRulesIT.theFirstGreetingCorrectsTheDatesOfSpooledEvents` is new in this release, and was loosened after it was written. It no longer shows that events in memory are corrected too. [The check of the spools](outside-check-of-spools-0-7.md) has the argument, which nobody else has read.
