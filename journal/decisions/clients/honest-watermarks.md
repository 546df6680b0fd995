# A client affirms only what it has no evidence against

Status: in force. Each client holds its watermark back by the greatest lateness that it has recently seen, without a cap, and leaves a sequence number unused where it dropped events.

## The problem

In 0.5.0 a watermark was a hint, and all three clients kept it within 400 ms of the clock, since no window waits beyond the default grace of 500 ms. But `cut_short` read the same watermark as proof.
An outside review of 0.5.0 ran a Java application that records 2.5 s late. Each window lacked a fifth of its events, unmarked, and so it did with a grace of 5 s.
Python and Node had the same cap. A client whose buffer had overflowed also affirmed the time of the events that it had dropped.

## The rule

1. At each cut the client notes the greatest *lateness* (recorded at, less the event's time) and the greatest *disorder* (the newest time so far, less the event's time).
2. It remembers each for 2.5 s plus ten times its length, and for a minute at most.
3. The watermark is the later of: the present less the lateness, and the newest event less twice the disorder. The second lets an application that has caught up be affirmed at once.
4. 200 punctual events excuse one that is over 400 ms late, and up to five can be saved up.
5. A drop ends the batch. The next number stays unused, and `settled_below` stays at or below it until a minute after the next batch has its receipt. A batch whose fate is unknown is kept open likewise.

The Java client also stops the present for up to 400 ms when a busy application falls silent, now counted from the end of a pause of the whole process.
`magpie load` knows its schedule, and tells each client how far it has recorded (`recordedUntil`). The Kafka bridge sends no watermarks, so it affirms nothing.

## Options for lateness

| Option | Result |
|---|---|
| Only remove the cap on the lag (two lines) | Early measurement: the late application's windows were marked with a grace of 500 ms, and whole with 5 s. By reading, it still affirms falsely where late events are mixed with punctual ones, since the disorder kept its cap. |
| Remove both caps, and keep the half-life of 2.5 s | Not built. An application that records once in 3 s, 2.5 s late, is down to about 1.1 s at its next event. One event from 1970 takes 80 s to decay. |
| Remember each peak for a fixed minute | Not built. One pause of 200 ms to collect garbage would delay six results. |
| Remember a peak in proportion to its length | Chosen. `SenderTest` has the steady, the sparse, the mixed and the bursty application. |
| The same, without excusing strays | Built first. One old event among thousands held the watermark back for a minute, and so would have marked six whole windows. The cluster counts such events exactly, so the client need not. |

The Java client used to infer lateness from its cuts, which is short by up to a batch interval. It now reads the clock for each event that brings its own time. That cost was not measured.
It had a side effect: `load` simulates a stalled sender with a clock that blocks, which would then have blocked the generator for all senders. That clock now blocks only clients' threads.

## Options for dropped events

| Option | Result |
|---|---|
| A new field that states the lost time | Exact, but 0.5.0 nodes would refuse the batch, and the log would need a new format. |
| Hold the watermark back until the window has closed | A client cannot know when that is, and all windows meanwhile would be marked. |
| Skip a number, and call it settled as usual | A wrong first guess. `settled_below` passes the gap with the next receipt, and the cluster then forgets it, often before the window closes. |
| Skip a number, and keep it open for a minute | Chosen. 0.5.0 nodes understand it too. For that minute, windows close at the grace and not earlier. |

On one real node with windows of 5 s, a Python client dropped about 2,700 events in a burst. That window alone was marked, by this release and by 0.5.0 alike (one run each).

## What remains

No client can foresee the first late event. The cluster learns of it when that event undercuts the watermark.
A gap closes early if 1,023 further batches pass within its minute, which takes a batch interval under 60 ms.

## The untraced window that lacked 60,077 events

The torture's load records with its own times, and was catching up after a fault. With the cap, its clients affirmed times that it had not reached: at once if it was over 400 ms behind.
That is sufficient for an unmarked lack of a fifth, and `load` can no longer do it. The run's record did not keep the watermarks, so it is the probable cause and not a proven one.

## Tests

`ClientWatermarksIT` runs one set of cases against all three clients.
