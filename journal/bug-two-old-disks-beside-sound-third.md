# In three zones, two old disks cost events although the third copy had them all

Status: fixed. It came with receipts at all three copies, which no release had.

## How it showed

A tester of the core killed five machines in three zones, and brought two back with disks that were 25 s old. The logs waited, and `status` advised `give-up`.
After that, 651 of the open window's 744 events with receipts were gone in one run, and so were 49 results. The loss was reported.

## Cause

A segment did not record that its receipts took all three members. So `Witnesses.review` assumed that the two old disks alone might have held further entries. After `give-up` it ended the log with a gap.

## Fix

The manifest records it, as `Segment.allThree`. For such a segment, a takeover believes the end that it found if all three members have answered without the next entry, none calls that damaged, and one is not known to have lost anything.
Each receipt took that one too. If the metadata or a writer's word puts the end later, the old rule applies.

## Cost

One more field in a manifest's segments, which is written only in three zones and in format 10.
If the third disk has silently lost its last writes as well, the takeover no longer stops for the other two. That takes three bad disks, and only what the metadata had not yet recorded goes unnoticed.

## Test

`AllThreeTest.twoOldDisksThatKnowOfTheirLossNeedNoOperatorBesideASoundThird` failed without the fix. `theyDoIfReceiptsTookOnlyTwo` shows that other segments still wait. In the tester's case, the cluster went on by itself and lost nothing, in one run.
