# An heir that stalled earlier in the window does not keep its deadline

Status: fixed.

## How it showed

Found by a reviewer. In the simulation, on full processors, one node's groups stood still for 1.1 s in the middle of a window, which harmed nothing. Five seconds later another node stranded the senders, stalled, and then died.
The first node took one of its logs, and the result took over 11 s (P60), although only one node at a time was at fault. Without the first stall it took 10.0 s.

## Cause

Only a calm heir [sealed by 10 s](../../../../docs/design/failover.md#the-deadline-of-a-result). A node was not calm for 14 s after any trouble of its own, however short, unless a window had ended and been published since. It then waited for the backlog, as it must after two faults that overlap (P36).

## Fix

A node now keeps when its last trouble ended, and until when senders may be catching up with it (`Setback`). That is four times the trouble's length, which is also the limit of P36.

An heir keeps the deadline if its trouble had ended before the window did. If senders may still be catching up with that trouble at the deadline, it seals when that time is over. So the deadline takes nothing from the wait that the earlier trouble has earned.
Trouble after the window's end is a second fault beside the owner's, and lifts the deadline as before.

A standby becomes calm by the same measure, and an owner forgets its stall by it too. Otherwise [a stall of all nodes would cost healthy owners their logs](common-stall-moves-logs.md) again.

Our first attempt only made the heir calm sooner. That left a stall of three seconds, whose time for catching up ends between the takeover and the deadline.

## Cost

More heirs keep the deadline, so more can [cut a backlog short](../windows/deadline-cuts-backlog.md). In 120 random runs with a short fault and then a failing owner, 19,545 events were redated, against 19,539 before.
A result can [still take over 11 s](heir-waits-out-own-stall.md) while senders may be catching up with the heir's own earlier trouble. The effects of two faults then overlap, and P36 asks for that wait.

## Test

In `StutterScenariosTest`: `anHeirThatStalledEarlierInTheWindowSealsInTimeToo`, `anHeirThatStalledForLongSealsInTime` and `aCommonStallEarlierInTheWindowCostsNoOwnerItsLogs`.

The new rule also covers the short stalls with which `FailoverRulesTest` showed that results which have caught up end any trouble. It now shows that with stalls of three seconds. The old scenarios still run.

## Review

A tester who did not write the fix read it, and found the changed scenarios as strict as before: they keep their times and their assertions. [Random faults of one real node at a time](../windows/grace-puts-deadline-off.md) kept the bound, but none was aimed at an heir that had stalled.
