# A node that had returned since it was given up was still not waited for

Status: fixed.

## How it showed

Found by a tester of the core promises, on seven real nodes. All crashed, and two of a log's three members stayed away. One of them was given up, and then came back with its disk intact. It was paused while the operator gave up the other, as `status` asked.
The takeover recorded a gap. The receipted events of the open windows were intact on two disks, but their replay and their results answered 410 for good (P2, P73).

## Cause

When a node that was given up returns, its write-off is lowered, so that it still covers the ledgers from before. That is needed, since an operator also gives up a running node for its damaged entries.
But `Recovery` took that lowered write-off as an excuse for silence too. With two members excused, it had to assume that they had held the end of the log.

## Fix

In a takeover, silence is excused only for a node that has not returned since it was given up. A lowered write-off still excuses damage that the node itself reports. The repair of closed segments already made that distinction.
In the same way, a last entry that a returned node has not taken a copy of no longer counts as durable without it.

## Cost

If a node returns and then goes away for good, the operator has to give it up a second time. A node whose storage runs, but cannot be reached, ends its own write-off at once, so it has to be stopped first.

## Test

`BadDiskTest.aNodeThatHasReturnedSinceItWasGivenUpIsAwaitedAgain` fails without the fix. In the tester's case on real nodes, the logs now waited for the paused node, and nothing was lost.

## Review

A tester who did not write the fix ran five real nodes through 89 steps of faults and healing: give-ups, kills, power cuts, pauses, cuts, drains and bad disks. The cluster was well within 25 s after each burst, and none of 31,058 events was lost or doubled.
In four further runs a node with an emptied disk was given up while it ran, together with two that were away, and the logs went on. The first case was not repeated, and reading the change showed no fault.
