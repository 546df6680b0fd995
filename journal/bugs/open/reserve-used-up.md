# Seals and results could use up the reserve

Status: partly fixed.

Found by the checks from outside of commit d1b29dd.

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

Four ways were left in which results could still stop for good:

- **Takeovers.** Each new owner began with short pauses, so thirty restarts used up the last room in the simulation. Now each entry records for how long its log has been rationed, and a new owner first waits out the pause that had begun.
  A segment that stays empty is deleted after the next takeover, so takeovers take no room at all. A shorter retention begins the pauses anew, so that an operator's remedy works at once.
- **A segment that was never closed.** One that was begun on spent disks stayed open, even after a spell of room had filled it with results. Now it rolls over when the disks are spent again.
- **A new owner's backlog** came in one burst, and took the last room before the disks could say so. On disks below their reserve, any backlog is now paced.
- **New events took the room that a backlog needed.** They expire only after their results, so they piled up until no result fitted. After a spell of rationing, events are now refused while results are over two retentions behind.

[The voters' own log](../0.4/voters/voter-log-takes-last-room.md) was a fifth.

## Cost

Results become late a little sooner than they used to stop: with 8 MB left of a reserve of 64 MB, and 16 MB of one of 2 GB. Room that an expiry frees comes back late by up to a quarter of the time that the disks were spent, and by over half for results, which take two entries to expire. A bookie's report has a new field.

A takeover loses the time served since the last entry, which on spent disks can be a whole pause, so data then expires later. On full disks, a backlog is worked off at ten results a second. Each entry of a group's log and of the results log is a byte longer, and about 15 while it is rationed.

## What remains

P64 says that results go on while a disk is full, and they now do, for as long as it stays so. But they are late, and on disks that cannot hold a retention's worth of them they fall ever further behind, until an operator shortens the retention or adds room.
The promises of punctuality, P59 and P60, are for faults that have stopped or that touch one node, so they do not cover this. It is still less than a reader would take "go on" to mean.

While each result is an entry, nothing better can be done. Every window has a result (P8), which is stored before it is shown (P7) and kept for its retention (P56). So a disk that holds N results gives at most N in each retention.
The results of such a time are all empty, and one entry could stand for a run of them. But it would have to be written before those windows have ended, and be revocable for the case that room returns, by both the groups and the publisher. That changes how every reader finds a window, and was not attempted.

## Test

`SmallDiskScenariosTest` fills simulated disks, and waits for results with new events, once without any help and once after a shorter retention. Its `takeoversDoNotUseUpTheLastRoom` covers the four later fixes. `SpentReserveTest` shows that a real store still has room when it calls itself spent.
`SmallDiskScenariosTest.resultsStayOnTimeOnDisksThatCannotHoldTheirRetention` shows what remains, and is expected to fail.

## Review

A reviewer ran the scenario in its first form, and worked out the thresholds for large disks. That showed two faults of this fix, both mended since: [a burst of overdue results](../0.4/results/catch-up-takes-last-room.md) could stop the cluster for good, and [the ballast's room](../0.4/storage/ballast-counts-as-spent.md) was rationed.
By reading, one spent disk changes nothing while the two other members are up.

A second reviewer read the record of the rationing in each entry, and found no state in which events stay refused or seals stay away once there is room. But [results caught up too slowly](../0.4/storage/slow-catch-up-with-room.md), which is mended.
The scenario with a retention of 150 s is tight because 150 results take about 210 KB, and its disks are spent at 240 KB. It passed on 64 seeds, and the scenario of takeovers on 13. The pinned bytes in `GroupEntryTest` gained the new byte and are as strict as before.

A later reviewer tried to break the argument under "What remains". It holds for any design, once results are not empty: a disk that holds N of them can give more than N in a retention only by deleting some early, and those were confirmed.
For empty results it holds only for this design, as it says. `status` names the cause, as "has spent its reserve, so results that need it come ever more rarely".
