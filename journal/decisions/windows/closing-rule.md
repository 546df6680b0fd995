# One closing rule

Status: in force. By one rule of five sentences. No deadline of a result cuts it short.

## The problem

`SealPolicy` had 16 constants and three kinds of outage, and `GroupOwner` a deadline that cut its waits short again. Twelve open bugs lay there, and the documents needed 900 words for it.
The cause was two promises that cannot both hold: a result within 11 s, and a backlog in its own window. Each fix had added a rule to arbitrate.

## The choice

A result with its events wins over a quick one. [The rule](../../../docs/design/architecture.md#when-a-window-closes) has five sentences, and `ClosingRule` follows them. `TroubleWatch` finds the trouble,
`RollCall` no longer carries each log's stalls, and the publisher's `OutageAllowance` became a stopwatch. `max_wait` is six minutes, so that an outage of five fits with its restart.

Five of the twelve bugs are fixed. Seven are [stated behaviour](../../../docs/reference/limits.md#delays-by-design), which is no fix.

## What was tried

All figures are from the simulation's named scenarios. Changes were made a few at a time, so each is credited by the scenario that it was made for.

| Tried | What happened | Kept |
|---|---|---|
| A prototype with one measure of a gap, whatever its cause | A sender that kept the thread busy held a window for 7.7 s | The check of CPU time: such a gap is trouble, and no outage |
| Holding only the windows that the trouble touched | Rejected by reasoning: windows that begin during the catching up would close at once | They wait behind a backlog while it shrinks by a tenth in each round. A sender with a constant lag gets one round |
| A sender is held up only while its watermark is behind | 83 and 95 events redated, when a backlog came out of order | Half a second more. Waiting in full for any missing batch kept results 8 s late in a split |
| Without watermarks, waiting for the outage's whole length | A sender that was 1 s late kept results 4 s late | Half of it, and after an arrival as long again as that was late |
| That gap without a bound from the outage | Pauses of 300 ms left 3 of 10 results prompt | At most three quarters of the outage |
| After a takeover, the usual 50 to 200 ms for negligible senders | One event redated | 200 ms from the takeover, and half the share |
| The same waits for senders without watermarks as for those with | Results took 8.8 s on struggling machines and 8 s in a split, and groups that waited for each other's memory stood still | Short gaps give them one more try, and an unserved group 5 s |
| Each stall of 400 ms as a gap | Results took 7 s on slow disks | One under 4 s counts only if a sender is seen to wait |
| A stopwatch that stops only while the results log is known to be out of reach | Groups were given up while the publisher had yet to find that the disks hung | It also stops while a trial write is unanswered |

## What it costs, and what is not known

Senders that died with a node are awaited for 4.5 s after even a late takeover, so one scenario's result takes 12 s where it took under 11. Pauses of the publisher add up.
Backpressure without any fault still holds a window for only 3 s, since one sender with four sources can cause it.
Exporters of OpenTelemetry are never punctual, since no progress is kept for them. They get the pause after an outage, and their window is `cut_short`.
The rule was not measured at the reference load.

## What the full tests found

- **Seed 1533 of the simulation:** results stayed 2.6 s late for 8 s after the last fault. A punctual sender's events came just after the grace, and each time the rule waited out a pause as long as those of the outage, though watermarks showed that no punctual sender was behind.
  Our first fix ended such waits soon after the trouble, and cut a paced backlog short in `ClosingRuleTest`. Now a pause is guessed only for senders without watermarks.
  The seed still failed, with results 1.7 s late: any window that began within 4.5 s after the trouble passed its wait on to later ones, though the backlog was not shrinking. Now it must shrink.
- **The longer `max_wait` also lengthened the time for which retired regions count,** and two tortures could not retire theirs. No window is open for more than 36 windows past its grace, so that now bounds it too. With default windows it is 380 s, where it was 80.
