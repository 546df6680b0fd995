# One late event cost a sender its whole backlog

Status: fixed.

Found by an outside test of ingest.

## How it showed

All nodes were paused for 40 s. Six senders with timely watermarks then caught up at four times their rate. One of their events in 1,000 was 12 s old, like a long request that is dated by its start.
In three runs, 23,050 to 34,800 timely events were redated while the backlog was still arriving. Without the old events, none was.

## Cause

Only a punctual sender's backlog keeps a window open, and a session ceased to be punctual if any one of its events had been redated since the last seal.

## Fix

A session stays punctual while at most a tenth of its events are redated. A batch's head has only its earliest and latest time. So a batch counts in full if both are outside the open windows, and as one event if only one is.

Judging by watermarks alone was the other option. It would have left senders without watermarks as they were, and let one with timely watermarks and only late events pass as punctual.

## Cost

A sender that is always late by up to about a tenth of a window now counts as punctual. After trouble it can hold a window for that much longer. The checkpoint's form is unchanged.

## Test

`BacklogScenariosTest.aStragglerInEachWindowDoesNotCostItsSenderTheBacklog`. Without the fix, five windows held 81, 0, 0, 0 and 0 of their 99 timely events.
