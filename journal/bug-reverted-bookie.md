# A bookie that was put back with its memory denied entries that it had taken

Status: partly fixed.

## How it showed

It was found by reading, beside the same fault in the voters. A virtual machine that resumes from a snapshot is still in the same run, so it says "never had it" of entries that it acknowledged after the snapshot.

## Cause

The bookie's guard assumes that a disk goes back only while its process is down.

## Fix

The bookie [leaves a mark](../docs/storage.md#storage-does-not-trust-the-metadata) in the metadata every second. A takeover does not believe a bookie whose mark is behind the recorded one,
and a bookie that finds such a mark begins a new run.

A takeover also compares the end that it finds with [what the members have recorded](../docs/storage.md#disks-that-have-gone-back), and with what its node has heard as a standby. If entries are missing, it asks again,
believes nobody who says "never had it", and waits for the member that has them.

A machine that is put back by under two marks is still not noticed if neither of those sources knows of the entries. That is two seconds only while the node reaches the voters, and longer above 32 nodes.
Until it next tries to leave a mark, it may also [take appends](bug-resumed-writer.md) for a ledger whose fence it has forgotten.

## Why no fix is possible

Take two runs in which the writer has died and member b is silent. In the first, a and b have acknowledged an entry that c never got, and a is put back with its memory to just before it, with no mark in between. In the second,
only b got the entry, and it was never acknowledged. The members a and c, the metadata and the node that takes over are in the same state in both runs. To go on loses the entry in the first run. To wait for b stops the log in the
second, in which only b's machine has failed, with the writer on it, and receipts must go on. Only an outside record of every acknowledgement could tell them apart, and with one of three machines down nothing is left to hold it.

## Cost

None beyond [the marks](bug-second-line.md).

## Test

`OldMetadataTest.aBookieThatIsBehindItsOwnMarksIsNotBelievedAndStartsAfresh` moves the recorded mark ahead, which is what such a machine sees. `BadDiskTest.aStandbyWaitsForTheMemberWhoseEntryARevertedMachineDenies` builds the state
after a shorter step back. `BadDiskTest.aMachineThatIsPutBackBetweenTwoMarksLosesNothingEither` shows what remains, and is expected to fail. No machine is really put back in these tests.

## Review

With real nodes and CRIU, the resumed bookie noticed its forgotten marks as soon as the voters were back, and takeovers waited for the good copy. The events that those runs lost were lost by [the writer](bug-resumed-writer.md), which this fix had overlooked.
The argument above holds for a denied entry. It does not cover the forgotten fence, for which a fix is left to try.
