# Seals and results could use up the reserve

Status: partly fixed.

## How it showed

Three nodes had disks of 12 MB, windows of 100 ms and the default retention. No events were taken any more, but seals and empty results went on at about 4 KB a window, until
the disks refused them too and results stopped. A restart with a shorter retention helped in one run and not in another. By arithmetic, a reserve of 2 GB lasts
two months at the default window, which is longer than results are kept. So it takes a small disk, short windows or a very long retention.

## Cause

Data ages only while its log has an owner, and expires only through a new entry. Seals and results took the last room, after which no log had an owner. So nothing ever expired,
not even events that were a minute short of their retention.

## Fix

A disk that has only a sixteenth of its reserve left, and 12 MB at most, says that it is *spent*. The owners of logs that need it stay, so the time served goes on, but they ration their seals and results:
each pause is a quarter of the time for which the disks have been spent. The number of entries then grows only with the logarithm of that time, and the last room outlasts any retention. As soon as something has expired, they catch up.

Only closed segments can be trimmed, so each writer rolls over once when its disks become spent, and then no more. The publisher trims after each rationed result. A member that is spent gets no entries while two others can take them.

Other designs were dropped. Room that is kept for takeovers would be used up too, since a writer that gets no room is replaced every ten seconds. A trim without a writer frees nothing in a log that is all one segment.

## Cost

Results become late a little sooner than they used to stop: with 8 MB left of a reserve of 64 MB, and 16 MB of one of 2 GB. Room that an expiry frees comes back late by up to a quarter of the time that the disks were spent, and by over half for results, which take two entries to expire. A bookie's report has a new field.

Each takeover still costs two new files and starts the pauses anew. So very many of them on spent disks can use up the last room, as another program can.

## Why no fix is possible

No fix can keep results on time on disks that cannot hold a retention's worth of them, since every window has a result and none may expire early. They then come as fast as old ones expire, until an operator shortens the retention or adds room.

## Test

`SmallDiskScenariosTest` fills simulated disks, and waits for results with new events, once without any help and once after a shorter retention. `SpentReserveTest` shows that a real store still has room when it calls itself spent.
`SmallDiskScenariosTest.resultsStayOnTimeOnDisksThatCannotHoldTheirRetention` shows what remains, and is expected to fail.

## Review

A reviewer ran the scenario in its first form, and worked out the thresholds for large disks. That showed two faults of this fix, both mended since: [a burst of overdue results](bug-catch-up-takes-last-room.md) could stop the cluster for good, and [the ballast's room](bug-ballast-counts-as-spent.md) was rationed.
By reading, one spent disk changes nothing while the two other members are up.
