# A sender that stayed live by empty batches was not awaited

Status: fixed by [awaiting every sender](../../0.5/windows/large-sender-not-awaited.md). This page tells of the time before.

Found by a tester of the promises, on real nodes.

## How it showed

A sender kept its session live with an empty batch at each window's end, as [the API](../../../../docs/guide/sending.md#watermarks) advises. Then it sent 200 events 250 ms after a window's end, which is within the grace.
Its group had only 10 other events. All 200 were redated, in three tries of three, which breaks P34. With one event in place of each empty batch, none was.

## Cause

A window does not wait for late senders that [owe less than 0.1%](../../../decisions/windows/watermarks.md) of the group's usual events. What a sender owes was estimated from its events in this window and the last. For an idle sender that was nothing, however small the group.

## Fix

A late sender is taken to have at least one event in each window.

That does not help in a busy group, where one event is less than 0.1%. Nor does it help any sender whose burst is far above its usual rate, since the group cannot know of events that have not come.
We did not make the group wait for every late sender without recent events. Each batch is announced to all groups of its row, so most light senders have no events in most of their groups, and nearly any late one would then hold the window until the grace.
That is by reading; it was not measured.

## Cost

In a group with few events, a window now waits for an idle sender whose empty batch is late, until the grace at most.

## Test

`QuietSendersScenariosTest.oneThatStaysLiveByEmptyBatchesIsAwaitedWhenItHasEventsAgain` failed without the fix. `soItIsInABusyGroup` is expected to fail. On real nodes, the first case then had no event redated, in three tries of three.

## Review

A tester who did not write the fix read it, and found no way in which it holds a window beyond the grace that an earlier build would not have held.
On real nodes, 32 senders of whose batches a third were empty went through nine clean stops, and every event was counted once, where its receipt said. The tester did not repeat the first case, or measure the cost with thousands of idle senders.

## How it ended

[The closing rule](../../../decisions/windows/closing-rule.md) was replaced. A sender that usually has under 0.1% of its group's events is not awaited until the grace, even if it has many this time. They are then redated. The test is `QuietSendersScenariosTest.oneThatUsuallyHasUnderAThousandthOfItsGroupIsNotAwaited`.
