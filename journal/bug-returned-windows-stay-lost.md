# Ranges go on calling windows lost that have come back

Status: partly fixed.

## How it showed

Found by a tester of the fixes to storage, on seven real nodes. The members of some segments were given up, and one node was asked for a rollup, which rightly called those windows `lost`. Then two of the members returned.
The windows had their old results on every node, but that one node went on giving rollups and merchants' histories with `lost` and 0 events, until it restarted (P47, P48, P49).

## Cause

A node caches the summaries of windows, the blocks that it folds of them, and whole answers, all on the assumption that they never change. But a loss is not final. The publisher can also store a block that calls windows lost.

## Fix

Neither a lost window nor an answer that names one is cached. Before a block with lost windows is used, be it cached or stored, eight of those are read again, evenly spaced and with the first and the last among them. If one is back, the block is folded anew.

## What remains

If a block has more than eight lost windows, and only a run between two of the eight comes back, long ranges go on calling that run lost. Shorter ranges and the windows' own results have its figures. This needs the return of under a seventh of the block's lost windows, and none at either end.

To cache and store no such block would be exact. It was not tried, because a day has 8,640 windows by default and a question may read 1,024 summaries, so that long ranges would get 503 until a large loss had expired. To read all lost windows again has the same fault.

## Cost

A range with lost windows is folded for each request, and takes up to eight more reads for each block that has some. It needs storage for those, where the cache used to do.
It also needs a quorum of voters, which is [an open bug](bug-lost-range-needs-quorum.md).

## Test

In `GivenUpScenariosTest`, `windowsThatHaveComeBackAreNoLongerCalledLost` and `aBlockThatWasStoredDuringTheLossIsFoldedAnew` fail without the fix. `aWindowThatHasComeBackAmidALongLossIsNoLongerCalledLost` shows what remains, and is expected to fail.
In the tester's case, run once more on real nodes, all answers now agreed.

## Review

A tester who did not write the fix had 96 windows lost on real nodes, and asked for a rollup, two series and a merchant's history. All called them `lost`, also while a member was paused or dead. Once the members were back, both nodes that were asked gave the same bytes as before the loss, and so they did after a crash of all in which the returned disks were erased.
The tester found that [such ranges now need a quorum of voters](bug-lost-range-needs-quorum.md). The case that remains was not tried. The existing test that was changed is as strict as before.
