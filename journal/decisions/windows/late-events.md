# The rule for late events

Status: partly overturned. Into the oldest open window, and its receipt says so. Later: The grace is no longer [given again](watermarks.md) after a takeover.

## The problem

A published window never changes, and saved events are never lost. An event that arrives after its
window is sealed has to go somewhere, and its sender has to be able to learn where.

## Options

| Rule | Why not |
|---|---|
| Refuse it | A sender with a wrong clock, or behind a long outage, loses everything. One late event would also need a receipt for part of a batch. |
| Save it, count it nowhere | "Every saved event of the window" would no longer be what a result covers. |
| Publish corrections | A published window would change. |
| Date events on arrival | Always fresh and always slightly wrong: a retry moves its events to another window. |
| Wait for every source | One idle or dead source among 6,000 stalls every window. |

## The choice

The event is redated to its group's oldest open window, its receipt says so, and the result counts
how many were. So is an event dated more than a window ahead, which would otherwise keep a window's
summaries in memory for hours.

## How it is recorded

Writing a window beside each event would cost bytes on every event for the sake of a few. Instead
each log entry names the range of open windows, and the window of each event follows from that.
The same range is all that a session must remember to repeat a receipt, because a retry carries the
same events; and only for batches in which something was redated.

It turned out that a seal then needs no record of its own: it is an entry whose oldest open window
is higher. That number never falls, so a window's entries are found by binary search, and there is
no index to keep right.

## After a takeover

Senders could not reach the group, so its overdue windows get their grace again. Two limits: a window
that is already published is sealed first, and at most six overdue windows stay open, since each
holds summaries in memory. ([Watermarks](watermarks.md) have since replaced this rule.)

## A session's age

The first plan aged sessions by the clock. After a 20-minute outage, the first seal would then have
shrunk every session, just as its sender was about to retry. Age is counted in seals instead.
