# A sender that has never been on time can pass for punctual

Status: fixed. See the last section; the others tell of the time when it was open.

Found by the simulation's random runs.

## How it showed

At commit `febfd083`, `scripts/simulate 1462` fails its check of progress. Windows were 500 ms long, with a grace of 0. After a takeover that ended an outage of 10.7 s, one group had its backlog and had caught up within 5 s.
Yet its results stayed 0.6 to 1.2 s late until 43 s after the takeover, which is four times the outage. Then they took 70 ms again. Nothing was lost or wrong.
The seed passes now only because [an unrelated change](../../0.5/results/large-result-needs-quorum.md) was undone, which gave it another story. Of [22,000 new seeds](../../../measurements/seeds-before-the-release.md) at `fbe6aba1`, 9021387 fails in the same way.

## Cause

The group waited for a sender whose clock was half a second slow, and which therefore could not meet the grace. It had become punctual all the same, when the cluster started:

1. Its first events came while the group's first windows were held open, so none of them was redated.
2. Some of those windows were sealed 885 ms late or more. That seal left an overdue window open, and such a seal neither ages the sessions nor puts them in doubt.
3. The next seal closed two windows, the first 635 ms late and the second 135 ms late. `GroupState.ageSessions` judges a seal by its last window alone, so this one counted as on time, and made the sender punctual.

[The earlier fix for such senders](../testing/late-seeds.md) missed this case. In a healthy cluster the next seal would have redated the sender's events, and ended the mistake. But for 4.5 s after any fault a window waits for punctual senders,
so nothing was redated, and by then the long outage had begun. After it, each of the sender's batches passed for a backlog. No seal was then prompt enough to end the time for catching up.

## Is the wait wrong, or the check?

The wait is. [The rules](../../../../docs/design/architecture.md#when-a-window-closes) let a window wait for four times an outage, but only for senders that were punctual before, and this one had never met a grace.
We replayed the seed unchanged up to the end of its faults, and from there denied that one sender its punctuality. The results then took under 90 ms once they had caught up, and the seed passed. So the check stays as it is.

The case breaks that rule, but none of [the listed promises](../../../../audit/promises.md). No window waited for 3 s beyond its grace once the backlog had come (P37), the wait ended within four times the outage (P36),
and results were on time within 90 s (P59). The [deadlines of a failover](../../../../docs/design/failover.md#the-deadline-of-a-result) lie at 6.9 and 10 s, and so played no part.
The mistake gives a sender only what any punctual one gets. By reading, a clock that is further behind delays the results by that much more, until `max_wait` after the outage at the latest.

## Fix

None yet, since it was traced just before a release. As an experiment, we judged each seal by the oldest window that was closed since the sessions were last aged. The test below then passed, and so did the seed.
No other test was run with that change. It would make some honest senders punctual later, which can cost them their backlog. And a new owner must come to the same verdict from a checkpoint, which does not say when the sessions were last aged.

## Cost

None.

## Test

`LateSenderScenariosTest.norDoesOneThatBeganWhileWindowsWaitedForAnEarlierOutage` is expected to fail. With the default grace and a clock that is 2 s slow, its results still take 2.2 s ten seconds after a pause of 5 s.
In `aSenderThatHasAlwaysBeenLateHoldsNoWindowAfterAnOutage` the same sender begins five seconds sooner, and delays nothing.

## How it was fixed in the end

[The closing rule](../../../decisions/windows/closing-rule.md) was replaced. A seal is on time only if it is so for its first window, and a punctual sender's watermarks must keep up. The test is `LateSenderScenariosTest.aLateSenderThatBeganWhileWindowsWaitedHoldsNoneAfterTheNextOutage`.

## Once more

At 79717f6b, `scripts/simulate 1533` failed its check of progress. With windows of a second, a sender's clock was 1.07 s slow, and it sent about two batches a window.
It counted as punctual, though over half of its events miss the grace: by reading, one window's few events had been on time by luck, and its watermark had just passed that window's start.
After another node's suspension it then held five windows for 1.7 s each.

To become punctual, a sender's watermark must now have passed the middle of the window that closes. To stay so, the start is enough, as before. The seed passes, and the check is unchanged.
Demanding the window's end was turned down by reasoning: a sender that batches every two seconds would never be punctual, and would lose its backlog.
