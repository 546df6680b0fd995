# Some whole windows are still marked around a fault

Status: open.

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

A sender owes a whole window's events for one missing batch, however small that is. That fits the five seeds, which were not traced. Nor were the last two rows. Senders that make fewer events during an outage [mark its windows](bug-outage-overflow-unmarked.md) too.

## Fix

None yet. A group's shared sources could be judged as one, but the counts of groups vary too, so the root would have to net them. A missing batch could be charged for only the time between its neighbours, which would miss a burst.

## Cost

None.

## Test

`RosterTest.spansThatAreDealtUnevenlyToSharedSourcesOweNothing` and `aMissingBatchOfAFewMillisecondsOwesUnderOnePercent` are expected to fail.
