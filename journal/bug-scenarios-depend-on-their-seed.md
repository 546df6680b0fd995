# Some scenarios pass only with their own random numbers

Status: open.

A simulation draws all delays from one generator. So one more request to the voters, anywhere, gives every later step other numbers.
At cde0c247, readers of windows before the cluster's first asked the voters in another way and waited longer for them. Four tests that have nothing to do with that then failed:

| Test | What happened |
|---|---|
| `HeldUpSendersScenariosTest.aWindowWaitsForASenderWithoutWatermarksThatWaitsForASlowTakeover` | 13 events were redated. |
| `BusyProcessorsScenariosTest.aSenderThatHasLeftIsNotAwaitedForAsLongAsThePausesGoOn` | Four of ten results were prompt, where it demands six. |
| `BacklogScenariosTest.theBacklogOfAnOutageCountsInItsOwnWindowsOneAfterAnother` | A window long after the outage had all its events, and was marked as cut short. |
| `FailoverRulesTest`, case 19 | Not looked into. |

The readers' request is now as it was before, which is also cheaper. The first three then passed again, unchanged. **That fixes nothing:** with other random numbers, Magpie still does what the table says.
None of the three shows a lost event or a false bound. Each is either a fault of the closing rule, or a test that demands more than is promised, and we have not found out which. That commit repeats them.

The last scenario that proved to depend on its seed showed a missing `cut_short`. Scenarios should run with several seeds each.
