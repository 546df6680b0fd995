# An hour is read back before its windows expire

Status: in force. Once its hour has been read back from the history, and stored again if it lacked windows.

## The problem

The history keeps one summary for each UTC hour for 400 days. The summaries of its windows went after 25 hours, whatever had become of the hour.
The hour was folded once, just after its end, and anything that went wrong then was final:

| What went wrong | The bug |
|---|---|
| Its parts were too heavy for one fold, or the publisher's heap was small | [An hour is never stored](../../bugs/0.5/history/hour-never-stored.md) |
| The summary was larger than a log's entry | [Large summaries are not stored](../../bugs/0.5/history/large-summary-not-stored.md) |
| Windows were lost just then, and came back | [Returned windows stay lost](../../bugs/0.4/failover/returned-windows-stay-lost.md) |
| The disks were nearly full, or the history's log was away, for a day | listed as a limit in [history](history.md) |

All four have one cause. Expiry assumed that the history had the hour, and did not look.

## The rule

When an hour's first window is due to expire, the publisher reads that hour back from storage. If the hour has every window, the summaries may go.
Otherwise it folds the windows again. If they now give more, it stores a revision, and reads that back too. Until then nothing expires.

`SummaryHold` carries the two numbers between `ResultExpiry` and `HistoryWriter`. Neither is stored: a new publisher begins with nothing released, and looks again.

## Options

**Where does a second version of an hour go?** The history's log has a fixed index for each period, so an entry cannot be replaced.

| Option | Verdict |
|---|---|
| Store each hour only after 24 hours, when it is final | Needs no new format. But steps of an hour would be folded from blocks for a whole day, and an hour that 0.4.0 left out could not be mended. Not built. |
| A new log with an index of its own | Replaces a format that works, and needs a migration. Not built. |
| Chunks in a second log, and a small document in the metadata that points at them | Chosen. Large summaries need those chunks anyway. Readers ask for the document only if an entry is empty, lost, or names a loss. |

The first design also revised the four longer periods above the hour. That proved needless. A reader now passes over any stored period that names a loss while it has children.

**How does a summary over 4 MiB get stored?** A larger entry would have grown every buffer of the storage protocol. So the summary goes into a second log in chunks of 1 MiB, and its entry points at them.
Results already did that, and both now share `Chunks`. The three logs of chunks are created only when first needed.

**What if the publisher cannot fold the hour at all?** It folds as few as two parts at a time, so this takes an hour's summary of over 4 MiB, and a heap under about 100 times that.
It then waits, warns each minute, and keeps the windows' summaries for as long as their results. To give the hour up would keep the disks small, but data comes first.

## Cost

- One more read of each hour, a day after its end. An hour's first summaries expire one check later, which is up to a minute.
- Each new publisher asks the metadata whether four logs exist.
- A result whose summary is over 3 MiB waits for the chunks. The first one also waits for their log to be created, which needs a quorum of voters.
- The history is written even when the disks are nearly full, since nothing would be freed otherwise.
- A range over an old hour with a loss needs a quorum of voters.
- Chunks and revisions belong to format 10. Until an upgrade is finalized, an hour that needs them is waited for, and a window's summary over 3 MiB is left out as before.

None of these was timed.

## What remains

A window that is still lost when its hour's first window is due stays lost, since its summary is then deleted wherever it lies.
Windows that have come back while others are lost are [folded into the stored hour](../../bugs/0.5/history/history-drops-returned-set.md).

## Two tests that were replaced

- `RangeMergerTest.aBlockThatCanBeFoldedFurtherIsAlsoStored` called a helper method that is gone. The test of that name in `EveryHourIsKeptTest` stores such a block and reads it back, and a larger one too.
- The new reads of the metadata shifted the simulation's random numbers, and `NoQuorumReadsTest.everyNodeDoesIfItIsNotTheFirstSuchResult` then failed in its set-up.
  It sent events for the next window 3 ms into the present one. One group had not opened that window yet, and rightly redated 1,000 of them, so the result was not large enough. It now sends 200 ms into the window.
