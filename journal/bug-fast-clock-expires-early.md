# A fast clock source expired data early

Status: fixed.

## How it showed

In the simulation one machine's clock source ran at double speed. The cluster's time stayed right, but that machine trimmed its logs after little more than half their retention.

## Cause

A log's served time was counted in its owner's elapsed time alone.

## Fix

A moment now counts only if it passes in the cluster's time too, which the voters correct four times a second.

If the cluster's time itself runs fast, as [it can while a voter is down](bug-fast-clock-with-a-voter-down.md), a fast owner still expires data early.

## Cost

While the cluster's time runs at half speed, data ages at half speed too.

## Test

`ClockRateScenariosTest.aFastClockSourceExpiresNothingEarly`.
