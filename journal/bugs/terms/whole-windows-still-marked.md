# Some whole windows are still marked around a fault

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md) since 0.6.

In 0.5.0 it was: partly fixed.

Found by the simulation's judge of `cut_short`, and by two outside tests on real nodes.

## How it showed

| Senders | Seen |
|---|---|
| One steady exporter without a source, while an unused node was down | All 15 whole windows were marked. |
| With watermarks, and many batches at a time | Seeds 11018, 12026, 12044, 12117 and 12159 of `ShortWindowScenariosTest` marked windows that lacked 0 to 0.2%. |
| The client libraries and HTTP senders, through five faults on crowded cores, with an outage of 71 s | 50 of 88 windows from which next to nothing was redated were marked. So were all 26 short ones. |
| Exporters that also repeat old spans, through six such faults | All 52 whole windows were marked, and all 70 short ones. |

## Cause

By reading, spans without a source are dealt to shared sources, whose counts vary by chance. Each that falls short owes, and none is credited.

A sender owes a whole window's events for one missing batch, however small that is. That fits the five seeds, which were not traced. Nor were the last two rows. Senders that make fewer events during an outage [mark its windows](../0.5/windows/outage-overflow-unmarked.md) too.

## Fix

A group's shared sources are now one sender. Once it has had its usual count in a window after the fault, only a lack of over five standard deviations counts.

A missing batch still owes a whole window, and we chose that. Nothing says how large it is: a client cuts a burst into batches that span no time. A charge for the time between its neighbours would leave such a window short and unmarked.

## Cost

The first windows of a fault can still be marked for spans without a source.

## Test

`RosterTest.spansThatAreDealtUnevenlyToSharedSourcesOweNothing` failed before. `aMissingBatchOfAFewMillisecondsOwesUnderOnePercent` is expected to fail.

## The seven seeds of the second build

Seed 13000 [is fixed](../0.5/ingest/retries-pass-for-shared-name.md). These still have false marks, and were not traced: 13063 and 13156 of `ShortWindowScenariosTest`, both with watermarks and many batches at a time,
and 13038, 13061, 13094 and 13154 of `UnevenSendersScenariosTest`, with pulsing exporters, sparse sessions and jobs that export.
