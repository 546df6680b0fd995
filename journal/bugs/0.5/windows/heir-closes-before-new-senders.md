# An heir closed a window before the nodes had sent it new senders' batches

Status: fixed.

Found by a developer, with a new scenario.

## How it showed

A group's owner crashed just before a window's end, while a healthy node held a new sender's first batch. In 1 of 30 runs the window lacked that batch, and was not `cut_short`.

## Cause

Nodes hold pieces through a takeover, and each sends them on when it learns of the heir. The heir closed the window as soon as the known senders were done, so the first node to reach it could be enough.

## Fix

No window closes within 150 ms after an outage of its group, unless the limits on waiting demand it. By then nodes have sent their pieces again, and repeated their reports.

## Cost

A result that a takeover or a pause has held up can be 150 ms later. A node that learns of the heir later than that is still not awaited.

## Test

`NewSenderFaultScenariosTest`, with `CRASH`. `ClosingRuleTest.aNewOwnerClosesAWindowAtOnceIfItsSendersAreDone` demanded the cause. It is now `aNewOwnerWhoseSendersAreDoneWaitsOnlyUntilNodesCanHaveToldItOfNewOnes`, and demands exactly the 150 ms.
