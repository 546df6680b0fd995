# A node that woke from a pause called a missed objective `met`

Status: fixed in 0.7. An objective needs the confirmed latest window.

An outside test of earlier leads found it. The answer ended four or five windows before one that another node had already given.

**Cause.** The period ended at the latest window that the node had heard of. Other ranges trusted that for a second after the next was due, and for ever if they were over a day old.

**Fix.** Every answer about an objective first confirms the latest window, or gets 503. Other ranges confirm it as soon as the next window has ended, whatever their age. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** One message to the publisher for each such answer. Without a publisher, old ranges are now listed as cut short too.

**Test.** `StaleNodeTest.anObjectivesPeriodEndsWithTheClustersLatestWindow`.
