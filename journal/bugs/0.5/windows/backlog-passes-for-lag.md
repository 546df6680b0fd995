# A lasting backlog passed for a sender's usual lag

Status: fixed.

Found by a simulated scenario of fast clocks.

## How it showed

After a restart, senders without watermarks stayed a minute behind. 35 windows in a row lacked their events, and were not marked.

## Cause

A sender owes only once its next batch is overdue by its usual lag, and that rises by an eighth with each batch. After some 12 s it was the whole minute. The senders were still in doubt, and owed nothing.

## Fix

A sender whose newest event was over 10 s old when it came is always overdue. A lower limit would charge sparse exporters, whose newest span can be 5 s old in health.

## Cost

A sender of only old events marks windows while it is in doubt. A lasting lag of under 10 s is still learnt.

## Test

`EarlyWindowScenariosTest.earlyWindowsAreMarkedAfterAStartWithFastClocksAndOnceThoseAreRight` failed before.
