# In three zones, two old disks cost events that the third copy had

Status: fixed.

## How it showed

An outside tester of the core killed five real nodes in three zones. Two came back with disks that were 25 s old. The logs waited, and `status` advised `give-up`.
After that, 651 of an open window's 744 events with receipts were gone, and 49 results. The loss was reported, but needless: the third member had everything.

## Cause

Receipts took all three copies, but the manifest did not say so. We had thought the takeover's rule for two of three [only more careful](../../../decisions/storage/resumes-by-deployment.md#three-zones).
But it takes two bad disks for a quorum that may have held further entries. So it waits, and after `give-up` ends the log with a gap, which discards the open windows. Giving up two lost machines did the same.

## Fix

A segment now records `allThree`. `Witnesses` accepts the end that a recovery has found in such a segment, without a wait or a gap, if all of this holds:

1. Each member has answered without the next entry, or is given up.
2. One that answered is *sound*: it is not given up, knows of no damage, has found nothing missing at its start, and its marks record no entry beyond that end.
3. The node has heard of no receipt beyond that end.

Otherwise the old rule applies. The search for the end is unchanged, so a takeover still never goes on beside two silent members unless an operator says so.

## Why that is safe

The writer acknowledged an entry only once all three had synced it. Each answer fences its member, so no receipt follows. By 1, no disk that is left has the next entry.
So if it had a receipt, all three disks have lost it or are given up. Conditions 2 and 3 are not needed for that. They keep the report wherever a third loss shows.

| What could give a receipt without the sound member | Why it does not |
|---|---|
| The fall-back to two of three | A ledger's quorum is settled before its id is taken, and never changes. The fall-back begins another segment, which lacks the flag. |
| A roll-over | An entry counts only when it is durable in both ledgers, each by its own quorum. |
| The witness | It is awaited beside a quorum, and never counts towards one. |
| A takeover's write-back, which takes two | Nobody is told of such an entry until the compare-and-set has closed the segment. The rule is only for open segments, and a closed one has its end in the manifest. |
| 0.4.0, and the time before `upgrade --finalize` | 0.4.0 writes no flag, and drops it when it rewrites a manifest. Both lead to the old rule. It reads past the flag, which is true whichever format the cluster has. |
| An old manifest | Its flag is still true of that ledger. If it calls a closed segment open, the marks and the tails show that, as before: the checks of both come on top of this rule. A tombstone turns the rule off. |
| A sound-looking member that was resumed | If its marks do not show it, it is one bad disk. By 1 the others have been heard, and one of them has the entry unless both are bad too. Without 1, two resumed members could have ended the log before the third had answered. |

## Cost

Format 10, which is unreleased, now includes the flag. Segments that were open before the upgrade keep the old rule until they roll over.

If two disks are old or given up, and the third has lost only what no mark and no standby knows of, the loss is now silent. It used to be reported, because every case of two was. That takes three bad disks of three.

Two members that say "damaged" still make the log wait for `give-up`. That now costs nothing, unless they hold damaged entries beyond the sound member's end.

## Test

`OneSoundMemberTest` has real bookies. Three of its cases failed before, and four show that the old rule stays where it must. `models/three-zones.pml` now lets members be given up. It holds with two bad disks, and fails with three.

The tester's script then went on without an operator, and lost no event or result, in both of two runs.
