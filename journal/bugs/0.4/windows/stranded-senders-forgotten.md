# Windows that lacked stranded senders were not marked as cut short

Status: fixed.

## How it showed

`HeldUpSendersScenariosTest.aWindowThatGivesUpOnSendersBehindAGroupWithoutAnOwnerSaysSo` failed after an unrelated change had shifted the simulation, and at first it looked like a fragile test.
We printed each window's events for seeds 1 to 12. In nine, two windows had under half of their 740 events, and were complete and not `cut_short`. The test had passed by the luck of its seed.

## Cause

A group had no owner for 14 s, and its senders waited. Their other groups closed without them for the partial results, and after two windows took them to have ended.
When the group came back, it waited for its own backlog and lacked nothing. The others had closed the same windows with no sender left to miss. So no group knew of a shortfall.

## Fix

| Option | Verdict |
|---|---|
| Mark all windows of a long outage at the group that had it | No. After an outage of all nodes those windows do get their events, and senders at a silent node need no unserved group |
| Keep the sessions live during an outage elsewhere | No. That changes when windows close, and a replay would have to know of the outage |
| Remember whom a window closed without | Chosen |

`StrandedSenders` keeps the senders with watermarks that a window closed without while the roll call showed an outage. Each counts for its usual events until its watermark has reached the open windows,
or until 4.5 s after the outage, by when a client has tried twice. All twelve seeds now mark exactly the windows that lack events.

Our first fix kept the list in memory only, so a group whose log also moved forgot these senders again. It is now part of the checkpoint, and a new owner takes the outage to have lasted until its takeover.

## Cost

A seal that adds to the list or clears it writes a checkpoint. The list has at most 4,097 names, which no budget is charged for. While it has such senders, a node calls the roll once a second. A large sender that dies during an outage marks windows until that is over, where it marked two.

## Test

The one above, unchanged, and `theNextOwnersOfTheOtherGroupsStillMarkWindowsForStrandedSenders`, which fails if the checkpoint lacks the list.
