# A node that had just restarted took its logs back while results were late

Status: fixed.

## How it showed

Found by a tester of the promises, on four real nodes with windows of 2 s. One node was killed and started again at once, and a result took 13.3 s, where 11 s are promised (P60).

## Cause

The node was silent while it started, so windows waited up to 8 s for a punctual sender that was behind. Just after one such result the node was offered its logs, although the next window was already 7 s overdue.
A new owner takes that time for an outage, and waits for the senders afresh. [The deadline of a result](../../../../docs/design/failover.md#the-deadline-of-a-result) would end that wait, but a node that has just started does not apply it.

## Fix

A node that is not calm declines a planned move while a result is over 3 s overdue. A calm one still takes it, since such a move may be what relieves a slow owner.

## Cost

While results are that late, a node gets no planned log for up to 14 s after its start or its last trouble. The logs of an owner that is going away move as before.

## Test

`StutterScenariosTest.aNodeThatRestartsAtOnceTakesNoLogBackWhileResultsAreLate`.

## Review

A tester who did not write the fix repeated the run on four real nodes three times, with seeds that had shown the delay. The latest results took 8.2 to 8.3 s. The delay used to show in about one run of three, so this supports the fix but does not prove it.
