# Other sources' late events widened an objective on one source

Status: fixed in 0.7, as far as summaries tell sources apart. [An outside check](../../../reviews/outside-check-of-answers-0-7.md) found it.

One sender's backlog could leave the verdict about another `unproven`, although none of its events could enter that objective. No figure was false.

## Cause

Summaries counted late events by window and merchant, and not by source.

## Fix

From format 12 on, parts and summaries also name the sources of their redated events, [as they do for marks and sampled spans](../../../decisions/windows/doubt-by-source.md). An answer with a condition on `source` passes over the redated events of each summary that names none of its sources.

## What is left

A summary that has one redated event of the objective's source counts all of its redated events, as before. It may stand for hours. A count for each source and window would end that, but has no bound on its size.

## Cost

Up to 32 names in a part or summary that has redated events, and one update of that set for each batch that has any. Neither was measured.

## Test

`HiddenLateScenariosTest.itWidensOnlyItsOwnSourcesBoundsBeforeAndAfterItsResult`.
