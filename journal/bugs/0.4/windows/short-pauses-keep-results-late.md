# On busy processors, one sender can keep every result 3.5 s late

Status: fixed. See the last section; the others tell of the time when it was open.

Found by [a check from outside](../../../../audit/checks/2027-01-06-last.md), and traced by the author.

## How it showed

Four nodes, their senders and their readers shared four cores, with windows of 2 s. For the cluster's first half minute nearly every result took at least 3.5 s, even in a spell in which only honest senders went on. That breaks P35.
In another run, other programs took a third of those cores, and results were on time only 95 s after that spell, which breaks P59.

Both runs [lacked processor time](../../../measurements/late-without-a-fault.md), and that explains the results that took longer still. But the delay then stayed at 3.6 to 3.7 s for 8 to 12 s, when half of the honest receipts took at most 0.2 s and none over 0.6 s.
In the second run, receipts had recovered 20 s before the limit of P59.

## Cause

On busy processors, some group's thread stands still for 200 ms every few seconds, or some batch waits for 300 ms. For 4.5 s after each such fault, [every group waits](../../../../docs/design/architecture.md#when-a-window-closes)
for a sender that had been punctual and whose watermark is behind, until 3 s after the grace. Two kinds of sender look like that for as long as the pauses go on, although nothing holds them up:

1. **One that has left without a last watermark.** Sessions age only at a seal that leaves no overdue window open, since a burst of seals must not pass for time. With windows of 3 s or less, a seal that has waited for those 3 s is never such a seal.
   So the wait for the session keeps the session live, and it is awaited again in the next window.
2. **One whose watermarks always lag,** while its events are on time. `Progress.wasPunctual` looks only at the events. This needs no short windows.

We logged whom each late seal had waited for, in one more run on real nodes. Of 223 seals that came over 3 s after their window's end, 204 still awaited such a punctual sender, and 143 one that had been silent for three windows or more. The longest silence was 13 windows.
The checker's sender whose watermarks lag by two windows was among them too.

Nothing is lost or wrong, and P37 holds: no window waits for more than 3 s beyond its grace. The delay ends 4.5 s after the last pause. The rule is older than the last fixes, and commit `deac6ddc` shows the same delay.

## Fix

None. We tried one change for each kind. Each made its test below pass, and neither was kept.

1. Sessions also aged at a late seal, if a window's length had passed since they last did. `HeldUpSendersScenariosTest` passed.
   But a group cannot tell a sender that has left from one that waits at another node or is being refused. By reading, the latter would be forgotten after two windows, and the rest of its backlog redated (P36).
2. A sender did not count as held up once it had been heard after the window's end. `HeldUpSendersScenariosTest` and `StutterScenariosTest` passed with both changes.
   But a sender that works through a real backlog is heard too. By reading, it would no longer be awaited after a fault at another node.
   Judging by the sender's newest event instead did not pass the test, probably because most of its groups get none of its events.

So each would put events into the wrong window to gain three seconds, and we could not show on the day of a release that this is rare. A sound fix for the second kind would remember whether a session's watermark was on time at the last prompt seal, which changes the checkpoint.

A sender avoids both by sending timely watermarks, and [one far in the future](../../../../docs/guide/sending.md#watermarks) when it leaves.

## Cost

None.

## Test

In `BusyProcessorsScenariosTest`, `aSenderThatHasLeftIsNotAwaitedForAsLongAsThePausesGoOn` and `norIsOneWhoseWatermarksHaveAlwaysLagged` are expected to fail. With a pause of 300 ms in each window, every result still takes 3.5 s after 90 s.
The other three tests show that neither the pauses alone nor those senders alone do that.

## How it was fixed in the end

[The closing rule](../../../decisions/windows/closing-rule.md) was replaced. A sender ceases to be punctual when a window closes without it, and one whose watermarks lag never becomes so. The test is `BusyProcessorsScenariosTest`.
