# A bookie that was put back with its memory denied entries that it had taken

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md) since 0.6.

In 0.5.0 it was: partly fixed. It remains where a receipt takes two copies, and [no fix exists there](../../decisions/storage/resumes-by-deployment.md#the-proof-for-each-default).

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was found by reading, beside the same fault in the voters. A virtual machine that resumes from a snapshot is still in the same run, so it says "never had it" of entries that it acknowledged after the snapshot.

## Cause

The bookie's guard assumes that a disk goes back only while its process is down.

## Fix

The bookie [leaves a mark](../../../docs/design/storage.md#storage-does-not-trust-the-metadata) in the metadata every second. A takeover does not believe a bookie whose mark is behind the recorded one,
and a bookie that finds such a mark begins a new run.

A takeover also compares the end that it finds with [what the members have recorded](../../../docs/design/storage.md#disks-that-have-gone-back), and with what its node has heard as a standby. If entries are missing, it asks again,
believes nobody who says "never had it", and waits for the member that has them.

A machine that is put back by under two marks is still not noticed if neither of those sources knows of the entries. That is two seconds only while the node reaches the voters, and longer above 32 nodes.
Until it next tries to leave a mark, it may also [take appends](resumed-writer.md) for a ledger whose fence it has forgotten.

## Why no fix is possible

Take machines a, b and c, with the writer on b. In the first run, b crashes at some moment t. That is one fault, so a and c must take the log over, and publish complete results within 11 s (P60).

In the second run, a's snapshot is taken at t, and c is paused together with its clocks. That too is one fault, so a and b must give a receipt for an event e (P60). Then b crashes, a is resumed from the snapshot, and c wakes.
Now a and c, with their voters, have the same memory, disks and clocks as in the first run, and get the same messages. So they do the same, and e is lost (P2). This holds for any protocol.

| Another choice | What it breaks |
|---|---|
| A takeover waits for all members, or for b whenever it may have more | P60 in the first run, where b may always have more. Every crash of an owner would stop its logs until it returns. |
| A receipt waits for all three members | P60 in the second run, and P12 for a slow member. |
| A receipt that lacks c waits until the metadata has recorded that | Nothing, but it does not help. With c away, that record is on a and b alone, and goes back with a. |
| A member distrusts itself when a clock has jumped | Nothing, but it does not help either, since no clock jumps in the second run. |

Only a record on a third running machine could tell the runs apart, and with one of three away there is none.

## Cost

None beyond [the marks](../0.4/storage/second-line.md).

## Test

`OldMetadataTest.aBookieThatIsBehindItsOwnMarksIsNotBelievedAndStartsAfresh` moves the recorded mark ahead, which is what such a machine sees. `BadDiskTest.aStandbyWaitsForTheMemberWhoseEntryARevertedMachineDenies` builds the state
after a shorter step back. `BadDiskTest.aMachineThatIsPutBackBetweenTwoMarksLosesNothingEither` shows what remains, and is expected to fail. No machine is really put back in these tests.

## Review

With real nodes and CRIU, the resumed bookie noticed its forgotten marks as soon as the voters were back, and takeovers waited for the good copy. The events that those runs lost were lost by [the writer](resumed-writer.md), which this fix had overlooked.
The forgotten fence is treated with [the writer](resumed-writer.md#why-no-fix-is-possible).

## With four copies

The proof above is about three machines, and stands for three copies, as does the test that is expected to fail. [Four copies](../../decisions/storage/four-copies.md) end the bug, and `TwoVersionsTest.aResumedMemberCannotDenyAnEntry` tells the same story with them.
In 0.4.0, the deployment that removed it was storage on five or more machines that do not lie in exactly three zones, or `copies = 4` on four or more.
