# A node that stood still again and again held a window for as long as that went on

Status: partly fixed. See [what remains](#what-remains).

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

One of five real nodes was stopped for 650 ms out of every 800 ms. It went on giving receipts, but one result came 15.1 s after its window, where 11 s are promised (P60). Its logs moved only after
11 s, probably because two other nodes had just restarted and answered slowly, which makes standbys patient. In the simulation such a node delayed results by 14 to 20 s.

On real nodes that shared one processor, a window was also held for 14 s after a takeover, while the new owner's thread paused briefly many times.

## Cause

Each pause of a group is an outage, after which its windows wait for the clients' next tries. The next pause came before that wait had ended, and renewed it. Only short pauses were limited in their sum.
Each one of over 750 ms moved the limit to four times its length from its own end. And once a takeover had earned a long limit, any pause renewed the wait until that was used up.
When the logs moved at last, the new owners took the overdue window for a sign of a long outage, and waited for 4.5 s more.

The real run has no record of the lengths that the groups measured. We infer that with the tick of 100 ms some exceeded 750 ms.

## Fix

`SealPolicy` keeps each long outage by itself, and one that began after a window was due counts for that window as if it had begun just then. So however many there are, they hold it for at most five times
the longest. A later pause renews the wait for the next tries only while there are signs of a backlog: held-up events arrive, or punctual senders are refused.

That was not enough once standbys on [full processors](../0.4/failover/full-processors.md) bore stalls of up to 4.4 s, since five of those last 22 s. So where no outage was longer than 5 s, the wait for the next tries
now ends 4.5 s after the grace, or when the longest outage alone would have ended it. Only a backlog that keeps arriving, or is refused, holds the window beyond that.

Both parts were estimates, and left a case: an owner that failed for good at the end of such a wait. It was borne for 4.4 s more, and its heir took the overdue window for one long outage and waited for another 4.5 s. We saw 12.3 and 15.9 s.

The third part is [a deadline](../../../docs/design/failover.md#the-deadline-of-a-result) that is counted back from the promise, and holds whatever `SealPolicy` estimates. An owner cannot tell whether it alone has stalled, but its standbys can.
So an owner that has lately stalled says in its heartbeats for how long it has held a window. A standby that has seen no trouble of its own takes the log 6.9 s after the window's end, and seals 10 s after it at the latest.
Where a second node or the storage is in trouble too, the standby is not calm, and the window waits for its backlog as before (P36).

## Cost

A backlog that takes longer than that to get through a stuttering node is redated. So is a batch whose tries all miss the moments between the stalls.
After one node's fault, events that have not arrived 10 s after their window's end are redated. An owner that stalls can lose its logs although it would have sealed a moment later. Heartbeats have one more field.
Windows now wait for punctual senders up to that deadline. On real nodes that shared their processors with other work, one stuttering node made every result 6 to 9 s late, and an isolated or lossy node made one 10.0 s late.

## Test

`FailoverScenariosTest.anOwnerThatStandsStillAgainAndAgainHoldsNoWindowForLong`. In `SealPolicyTest`, `longOutagesDoNotAddUp` and `laterPausesDoNotUseUpTheTimeForCatchingUpWhenNoBacklogComes`.
All of `StutterScenariosTest`, whose `aHangAfterSuchStallsHoldsNoWindowForLong` and `aLateHangHoldsNoWindowForLong` fail without the deadline. `FailoverRulesTest` takes out each of its rules.
In 400 random runs of a stuttering owner that then crashed, hung or recovered, no result was partial and the latest took 10.3 s.

## Review

A second engineer simulated 200 stuttering owners, most with patient standbys and half with a crash near the end of the wait. In 25 a result took over 11 s, and the worst 23 s. With the second part of the fix, which that engineer wrote,
21 of those 25 keep the promise. Three others, in which a second node stalled too, took up to 11.3 s, and the last took 15.9 s.

A third engineer only read the second part. It cannot lose or double an event, but it also ends the wait where all nodes pause twice in a row, which [was a bug](../0.4/results/second-pause-ends-wait.md). So that part has been taken out.

A fourth engineer attacked the deadline with 400 random runs of one faulty node, with other windows and graces, slow disks, links and folds, and stranded senders. That and directed runs found [an escape from it](../0.4/windows/reopened-log-escapes-deadline.md) and [needless takeovers](../0.4/failover/common-stall-moves-logs.md), both now fixed.
So are [an heir that was not calm](../0.4/failover/troubled-heir-seals-late.md) and [a longer grace](../0.4/windows/grace-puts-deadline-off.md). [The backlog that the deadline redated](../0.4/windows/deadline-cuts-backlog.md) was fixed later.

## What remains

[The closing rule](../../decisions/windows/closing-rule.md) has since been replaced, and an heir no longer seals after 10 s whatever is owed. If the old owner hangs but is not dead, windows wait 4.5 s after the takeover for punctual senders that it has stranded.
After a takeover at 6.9 s, that is beyond the promised 11 s. In the simulation, one result came after 11.7 s, with all its shards. A shorter wait would redate more of those senders' events, and has not been tried.
`StutterScenariosTest.aLateHangHoldsNoWindowForLongThoughItStrandsPunctualSenders` is expected to fail.
