# Ranges go on calling windows lost that have come back

Status: fixed.

## How it showed

Found by a tester of the fixes to storage, on seven real nodes. The members of some segments were given up, and one node was asked for a rollup, which rightly called those windows `lost`. Then two of the members returned.
The windows had their old results on every node, but that one node went on giving rollups and merchants' histories with `lost` and 0 events, until it restarted (P47, P48, P49).

## Cause

A node caches the summaries of windows, the blocks that it folds of them, and whole answers, all on the assumption that they never change. But a loss is not final. The publisher can also store a block that calls windows lost.

## Fix

Neither a lost window nor an answer that names one is cached. Before a block with lost windows is used, be it cached or stored, `LossChecks` makes sure that every one of them is still lost. If one is back, the block is folded anew.

That does not take a read for each window. A read that begins at a lost entry says how far the loss goes, to the end of the segment or of the gap at most, and it stops where any member has an entry. So the check walks the results log from one row of lost entries to the next.
Where a result is intact, its summary was what was lost, and the check walks the log of summaries in the same way. Which entry of that log a result names never changes, so the node remembers it, and reads such results only once.

The first fix read only eight evenly spaced windows of a block again. A run that came back between two of them stayed `lost` in long ranges.
To cache and store no block with a loss would be exact too. But a day has 8,640 windows by default and a question may read 1,024 summaries, so that long ranges would get 503 until a large loss had expired.

## Cost

A range with lost windows is folded for each request. For each block that has some, it takes about one more read for each segment that the loss touches, so 24 for a day in segments of an hour. It needs storage for those, where the cache used to do.
If only summaries are lost, a node's first check also reads their results. A check that takes over 10 s gives 503, and the next one does not read the same results again. While a member has neither the entries nor tombstones for them, a read vouches for only 16 entries.
The check also needs a quorum of voters, which is [an open bug](bug-lost-range-needs-quorum.md).

## Test

In `GivenUpScenariosTest`, `windowsThatHaveComeBackAreNoLongerCalledLost` and `aBlockThatWasStoredDuringTheLossIsFoldedAnew` fail without any fix. `aWindowThatHasComeBackAmidALongLossIsNoLongerCalledLost` and `aWindowWhoseSummaryAloneWasLostIsNotCalledLost` fail with the first one.
For those two, the simulation's staged loss had to be corrected: it reported a row of lost entries that ran across the one that had come back. The real store does not, as `DamagedCopiesTest.aRowOfTombstonesEndsWhereAMemberHasAnEntry` shows.
`LossChecksTest` compares the check with reading each window, over random losses and returns, and counts its reads.

In the tester's case, run once more on real nodes, all answers agreed. So they did with a range of 27 windows, which includes blocks. A return in the middle of a loss was staged only in the simulation.

## Review of the first fix

A tester who did not write it had 96 windows lost on real nodes, and asked for a rollup, two series and a merchant's history. All called them `lost`, also while a member was paused or dead. Once the members were back, both nodes that were asked gave the same bytes as before the loss, and so they did after a crash of all in which the returned disks were erased.
The tester found that [such ranges now need a quorum of voters](bug-lost-range-needs-quorum.md). A return in the middle of a loss was not tried. The existing test that was changed is as strict as before.

## Review

A tester who did not write the fix had 81 windows lost on real nodes, and let one member return with a disk on which only the 31st and 32nd results were intact. On both nodes that were asked, the rollup of all 81 then had just those two, and agreed with the rollups of the single windows. Once a whole disk was back, nothing was called lost. No such request took a second.
A loss of summaries alone, and one across many segments, were only read.

The change to `WatchedLogStore` leaves its test as strict. The assertions are the same, and a read of one entry, which is all that the first fix made, succeeds or fails as before.
