# With an external ZooKeeper, a cluster never started once most of its first members were gone

Status: fixed. The fix and its tests have since gone, with [the external ZooKeeper](../../../decisions/storage/external-stores.md).

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

On real nodes, three members were drained and removed in favour of three new ones, and ZooKeeper was then restored from before that. The old members were listed again.
Every node said for good that it waited for the voters to agree on the time (P59). No event could be read, and neither `remove` nor `give-up` could be given, since a node takes orders only once it knows the time.

## Cause

Without voters, the first few members by id keep the time, whether they are up or not, and it took a quorum of them to start it.

## Fix

A node that hears no such quorum takes the time from the members that are up. If none of those has it after 30 s, they start it. A single node may be all that is up,
so ZooKeeper's clock counts as one more. They take the median of three or more clocks, or two that agree within a second. No one wrong clock can therefore decide the time.

The first case then resumed 30 s after the restore, and all its 7,360 receipts were right.

## Cost

If only one node is up, and its clock disagrees with ZooKeeper's, it waits until one of them is mended or another node is up.
Two of three clocks that are wrong alike decide the time, as they do at any start of the whole cluster.

## Test

In `LastNodeTest`, `theTimeStartsWithoutThem`, `noSingleClockPutsItAheadOrBehind` and `aNodeThatStartsWithASlowClockWhileTheOthersAreCutOffDoesNotSetTheirTimeBack`.

## Review

The engineer who had found the bug ran the case again. The nodes start the time after 30 s, and `status` then shows the objections. Since [takeovers wait for absent machines](../storage/second-line.md), the logs then wait until the old members are given up, as the last steps of the restore say. After that all 6,384 receipts were right.

The first fix took the earlier of the nodes' median and ZooKeeper's clock. Another engineer showed that one slow clock then decided the time (P58): a node that started alone began a new timeline in the past,
and the nodes that had kept the time followed it back when they returned. That engineer changed the rule to the one above.

A third engineer checked the test that was replaced with it. Two of its old cases are gone, and fail now: in each, two of the three clocks are an hour fast, and the time starts an hour ahead.
To the nodes, each looks just like a new case in which the third clock alone is slow, so no rule can pass both. The new cases have one wrong clock where the old had two, and P58 lets a start trust the median. So the replacement is right, though it does not cover all that the old test did.

A fourth engineer only read the rule, with two, three and four clocks and with ZooKeeper silent, and found no way for one wrong clock to decide it.
