# A window lacked part of a job's run, and was not marked

Status: fixed.

Found by the simulation's judge of `cut_short`.

## How it showed

With seed 14194 of `UnevenSendersScenariosTest`, a fault met a job's five exports. Three were retried in time. The window lacked 40% unmarked.

## Cause

The newest export had come, so nothing was overdue. The holes that the others left were tiny beside the job's usual pause. Its count was judged only if it had not been heard since the fault.

## Fix

A sender in bursts that was held up, and whose times have holes, owes what its count lacks of its largest recent one.

## Cost

A burst that was held up and is smaller than usual, or lies across two windows, can mark a whole window.

## Test

`RosterTest.aJobOwesTheFirstExportsOfItsRunThoughTheLastHaveBeenRetried` failed before. The seed then passed.
