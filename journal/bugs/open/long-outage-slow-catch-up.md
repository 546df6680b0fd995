# After an outage of days, results take minutes to catch up

Status: open.

## How it showed

Found by a tester of the core promises. Three real nodes on three cores were killed, and started again with their clocks ten days ahead. After 93 s the results were 58,251 windows behind, and they were current after 203 s, where 90 s are promised (P59).
No event was lost and no result was partial. After an outage of one hour the results were current within 20 s.

## Cause

Every window has a result, even an empty one (P8), and a start of the whole cluster may skip 100,000 windows (P58). The publisher gathers at most eight of them at once, and folds and appends one at a time.
That gave 200 windows a second at first, and 500 to 700 later. On those machines the limit is therefore passed from about 35,000 windows on. That is four days by default, or ten hours with windows of 1 s.

## Fix

None yet. We tried to gather 64 windows at once instead of eight. The simulated publisher then worked off 306 windows a second instead of 274, where ten days need about 1,000. So the limit is that each window is folded by itself.
A second reading of the publisher found no timer in that path while the disks have room: each arrival and each append starts the next step at once. No profile was taken.

A run of windows that all groups know to be empty could be gathered in one request, and its results appended together.
That changes the messages between publisher and owners, and the pace at which results use up the reserve of full disks. It has not been tried.

## Cost

None.

## Test

`NewPublisherScenariosTest.resultsAreOnTimeWithin90SecondsAfterAnOutageOfTenDays`, which is expected to fail. The simulated publisher works off about 300 windows a second.
