# A late heir gives up the 11 s, though it could keep them

Status: fixed.

Found by a sweep of the scenarios with other random numbers. An owner stalled and then failed, and the result came late. Two tests of `StutterScenariosTest` showed it, for two reasons.

| Test | Failed with salts 1 to 30 | Cause | Fix |
|---|---|---|---|
| `anHeirThatStalledEarlierInTheWindowSealsInTimeToo` | 2 | Senders get one try if the failed node is dead, and two if it may hang. Once its session had expired, the roll call no longer asked it, and forgot that it was dead. The result came after up to 11.9 s | The finding stands while a node is away and the calls go on |
| `aGraceOfFiveSecondsDoesNotPutTheDeadlineOff` | 16 | The senders' one try ended 15 to 85 ms after the 10.5 s that the rule aims at. So the rule took the promise for lost, and waited for a whole grace, until 13.7 s | One try must do if it ends within 11 s |

## Cost

In these cases a sender that needs a second try has its events redated, as it already had after a slightly earlier takeover.

## Test

`StutterScenariosTest.anHeirSealsInTimeThoughTheDeadOwnersSessionExpiresMeanwhile` failed with 3 of 3 salts before, and with none after. `ClosingRuleTest.aLateHeirKeepsThePromiseForAsLongAsItCan` shows the second cause.
