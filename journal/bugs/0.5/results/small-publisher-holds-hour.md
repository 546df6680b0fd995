# A publisher with a small heap never stored an hour of over 4 MiB

Status: fixed. Found by an outside test of the history.

## How it showed

With 4,096 regions whose latencies fill most buckets, an hour's summary takes about 5 MiB. A publisher with `small = true` could not fold it, and so stored no later hour either, until that hour's results expired and took its events with them.
It could not read such an hour back either, if a larger node had stored it. No summary of a window could then expire.

## Options

| Option | Finding |
|---|---|
| Give the fold more of a small heap | The largest summary would take 64 MB of 120. |
| Fold the regions in slices | It needs a second form of the fold, in the library of summaries. |
| Let only large nodes publish | In the layout for 1,000 nodes, all that may publish are small. |
| Ask a larger node for the hour | Chosen. Every cluster has one, since storage nodes cannot be small. |

## Fix

If an hour is too large for it to fold or read, the publisher asks the other nodes in turn (`PeriodSummaries`). It fetches the bytes in slices and stores them without decoding them. That takes one copy, of up to 12.8 MiB, on each of the two nodes.

My first form stored six hours and then stuck, since the period above them could not be read either. Such a period, or block, only saves readers work, and is now left out.

## Test

`EveryHourIsKeptTest.anHourThatIsTooLargeForThePublishersHeapIsLeftToAnotherNode` failed without the fix.
