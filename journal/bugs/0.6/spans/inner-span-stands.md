# An inner span's latency and status stood for its request

Status: fixed in 0.6, which [judges each span alone](../../../decisions/spans/each-span-alone.md).

In 0.5.0 it was: partly fixed. Found by a review of the known bugs.

## How it showed

If an export ended between two nested server spans, the inner one counted, and the outer one was ignored. The request counted once, but with the inner span's latency, status and names. So percentiles were a little too low, and failures that only the web server saw were missed.
With exports of 512 spans that was one request for each export, and those that were under way. With an export for each span it was every nested request.

## Cause

An event went into its window's summaries when it was logged. Neither the counter table nor the rank summary can take one out.

## Options

| Option | Finding |
|---|---|
| Answer the export only when the outer span has come | An SDK sends its next export only after that answer. |
| Log the event, and a correction later | Each reader of the log, so also each replay and query, would have to keep such events back until it reaches the seal. |
| Count the outer span too, as doubtful | The bounds would hold, but `count` would double where ids prove one request. |
| Log the inner span unjudged, and judge it at the seal | It would also end the doubts of a trace that is fanned out and cut. But judging may need reads of the log, which a seal cannot wait for, and may reject a span that already got 200. |
| Judge it at once, and hold its event until the seal | Chosen, and the only one built. |

## Fix

A span whose `flags` state a local parent that its export lacks is logged as *held* (`HeldSpans`). Its event lies behind the batch's ids, and in each checkpoint. Just before any seal, the owner logs the held events of the closing windows as ordinary batches.

An outer span that is proved to surround a held one replaces it. That is one event for another, with the same doubt, so the proof in [pairing by proof](../../../superseded/pairing-by-proof.md) is untouched.
If it surrounds several, only one without doubt is replaced. Otherwise the end of a connection's span would give some request the connection's hours.

Most often only the framework's span has the merchant, and the outer one was rejected before it reached any group. It now travels without an event, and is logged only if it finds a held span.

My first rule for names took the inner span's whenever the outer had none of its own. The simulation, whose two spans have different resources, showed that this differs from one export. A held event now notes whether its names were its own.

Without `flags`, each request with a caller's trace looks like an inner span, and there is no room to hold all. So the export decides (`Nesting`). With under 32 requests of a process, each such span is held.
With more, it is held if others surround a server span and it does not. These spans get half of the room, so that they cannot crowd out those with `flags`.

## Cost

- About 300 lines, in a part that was meant to shrink.
- A held event is written twice, and takes about 360 bytes of heap until its window closes. A group gives them a sixteenth of its memory for sessions.
- A server span without a merchant now goes to its group, so its export needs that group to be up.
- Held spans belong to format 10. None of this was timed.

## What remains

The inner span still stands in these cases:

- Its window closes first. No fix exists, since the published result cannot change, and to hold the span longer would take it out of its window.
  To doubt each span that is still held then would also doubt every request under a long internal span, which has the same bytes.
- The SDK sets no `flags`, and the span comes among 32 or more requests of its process that all look like it.
- The group has no room to hold it.
- The outer span lacks a name and surrounds several, [as a connection's span does](../../0.5/spans/connection-replaces-request.md#cost).
- The source's shards lie in several groups. Its arbiter cannot write to the group that would count it.

If memory is full at the seal, or the disks' reserve is nearly spent, held spans count in a later window. Their own is then said to lack them. No test covers that.

## What a check of the fix found

- At first the spans stayed held whenever the disks took no events. A disk that was full for 2.6 s so emptied a window, once without a mark. They now use the reserve, like the seal.
- The batch that counts held spans passed for a sign of life of their source. So one held span took `cut_short` off a window with 225 of 1,000 requests. A source is now heard when its span is held, and not later.
- An outer span that took a place could get a microsecond more of latency, since both of its times were rounded.

`heldSpansKeepTheirWindowThoughTheDisksAreFullAtItsEnd`, `aSourceIsHeardWhenItsSpanIsHeldAndNotWhenThatCounts` and `anOuterSpanHasTheSameLatencyInAHeldOnesPlace` failed without these three fixes.

## Test

`RequestTreesTest.whileItsWindowIsOpenTheOuterSpanTakesAnInnerOnesPlace` failed in five shapes without holding, for 24 to 35 of 400 seeds each. `TracesTest.theOuterSpanStandsForItsRequestThoughTheInnerOneCameFirst` failed too.
So did `NestedSpanScenariosTest.anOuterSpanTakesItsInnerOnesPlaceUntilTheWindowCloses`, in which all nodes crash twice while spans are held.
The first of these now also judges SDKs without `flags`, where it failed for 17 to 30 seeds in five shapes. `TracesTest.theOuterSpanStandsWithoutFlagsToo` was expected to fail.
`NestingMarksTest.anOuterSpanGivesTheLatencyThoughItsInnerOnesWindowHasClosed` still is.
