# A backlog that came in paced steps was taken to have ended

Status: fixed.

Found by a reviewer of earlier fixes, and confirmed by the one who fixed it.

## How it showed

Suspected by a reviewer, by reading. A test of `SealPolicy` then showed it: after an outage of 20 s, a punctual sender's batches came every 1.1 s, and the window was sealed 3 to 5 s after the outage although they kept coming. The rest would be redated (P36).
Two earlier runs on real nodes had redated nothing, and we did not try that again.

## Cause

A backlog counted as ended when none of it had come for 500 ms. But while the cluster answers slowly, the `Pacer` lets a busy source through only every 1 to 2.5 s.

## Fix

While the watermark of a punctual sender shows that more is to come, a backlog ends only after a gap of 3 s. Without watermarks, the gap stays 0.5 s until 3.5 s after the window's end, and then grows to 3 s.
We first let it grow from the window's end, but that took a result after an ordinary failover beyond 3 s. The limits on the whole wait have not changed.

## Cost

After a long outage a window can be sealed up to 2.5 s later, if a sender has died or sends no watermarks. Without watermarks, a backlog that is under six seconds behind can [still be cut short](young-backlog-cut-short.md) by a longer gap, since nothing shows that it goes on.

## Test

`SealPolicyTest.aBacklogThatIsPacedIsAwaitedToItsEnd`.

## A sender that is always late

It was also suspected that a sender whose events always come a second late can count as punctual. It can: punctual means only that none of its events was redated between two seals that were on time, and it may have become late since.
After an outage its events then pass for a backlog, and no group can tell the difference. That breaks no promise. It ends after four times the outage or `max_wait`, as P36 says, and so within the 90 s of P59.
`LateSenderScenariosTest` shows both the wait and its end. We did not trace the seed in which this was first seen.

## Review

A tester who did not write the fix paused three real nodes for 10 s, and then sent a backlog with 2 s between its batches. None of it was redated, with watermarks or without.
Sixteen senders that stayed behind, and sent every 2.4 s after one node was paused or killed, held a result for at most 8 s, and none was seen to be partial.
