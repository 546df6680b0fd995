# Windows lacked a third of their events unmarked, if a sender was cut off again just after its backlog

Status: fixed.

Found by an outside test of the core, on real nodes.

## How it showed

With windows of 2 s and a node down, three senders with watermarks lost their link for 14 s, delivered their backlog, and lost it again. Two windows were marked. The next three lacked 300 of 900 events, and were not.

## Cause

After two windows only the roster speaks for a session, and it called one overdue only after its usual delay. It follows a session with watermarks only while that lags, so it had seen no prompt batch, and allowed 10 s.

## Fix

A session with watermarks is allowed no delay, only its usual pause.

## Cost

None known.

## Test

`RosterTest.aSessionThatIsCutOffAgainJustAfterItsBacklogOwesEveryShortWindow`. The first case no longer shows on real nodes.
