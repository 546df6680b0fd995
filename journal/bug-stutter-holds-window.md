# A node that stood still again and again held a window for as long as that went on

Status: fixed.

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

In 90 simulated runs with pauses of 0.3 to 1.45 s, the latest result came after 9.4 s. When the real run was repeated with its seed, the latest result under this fault came after 5.5 s.

A takeover at the very end of such a wait still adds up to 4.5 s if a sender's watermark is behind. By our arithmetic that can exceed 11 s with pauses of over 1.2 s. None of those runs met it.

## Cost

A backlog that takes longer than that to get through a stuttering node is redated.

## Test

`FailoverScenariosTest.anOwnerThatStandsStillAgainAndAgainHoldsNoWindowForLong`. In `SealPolicyTest`, `longOutagesDoNotAddUp` and `laterPausesDoNotUseUpTheTimeForCatchingUpWhenNoBacklogComes`.
