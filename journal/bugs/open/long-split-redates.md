# Healthy groups give up on senders that another group or a long split holds up

Status: open again. For a while it was called stated behaviour, and its test asserted the bug. A review of the eased checks found that no settled conflict covers it.
The strict test is back as `HeldUpSendersScenariosTest.aWindowWaitsForSendersThatWaitForAGroupWithoutAnOwner`, and is expected to fail.

Found by a repeated check of the promises, by someone who wrote none of the code.

## How it showed

Five real nodes were split into two and three for 17 s, and clients reached all of them. Of 16 windows in a row, 23 to 49% were redated, in all groups (P36). That was before [the roll call](../0.4/windows/stranded-senders-redated.md), and it was not traced. With it, one of two shorter splits still redated 11% of a window.
The simulation shows what the roll call leaves: a group has no owner for 14 s, its senders wait for their receipts, and the other groups of those senders redate their backlog.

## Cause

The healthy groups wait for such senders only until the result is due, which is 8 s after the window's end by default. The same goes for senders that another group's stall holds up.
They also wait only for senders with watermarks: one without is given up at the grace while another group has no owner.

## Fix

The roll call now learns which groups are served. While one is not and all nodes answer, the others wait until `partial_after`. With `never`, the simulated case redates nothing.

A real attempt went further, and waited until `max_wait` whatever the deadline. The failing test then passed. But with an owner dead for 30 s and watermarks that lagged, no partial result came at all, and the first result took 33.5 s (P62). So it was taken back.

Another attempt awaited a punctual sender without watermarks that had not been heard since the window's end, like one whose watermark is behind. Its failing test then passed. But such a sender mostly just has nothing to send.
Results came a second late after a mere planned move, and three scenarios of one dead node missed their limits. When only faults of over 2 s counted, one of twelve seeds of a failover on full processors still took over 3 s.
That breaks no promise, so this may be the way. It was taken back because it had not been tested enough.

A third attempt awaited such a sender only if it was busy: the group usually gets at least eight of its events in the time from its newest one to the window's end. With senders of 100 events a second, three seeds of the slow takeover then redated nothing.
With the failing test's 20 a second, they still redated 112 to 121 events, and even with a limit of three events 3 to 34.
By reading, a sender that comes in bursts or has just ended looks the same as one that is held up. On busy processors it would hold windows for 3 s more, where results are [late already](../0.4/results/old-outage-holds-later-windows.md). So it was taken back.

## Why no fix is possible

This covers only a sender that sends nothing until it has its receipt, while the results log is in reach. A healthy group must seal within 3 s of the deadline, or the partial result is late (P62), or lacks a group that is making progress (P53).
The sender's events come after that seal, so they are redated (P36). A published window cannot take them later (P7).

It does not cover the rest, which could be narrowed: a split in which an owner is silent and there is no deadline, a results log that is out of reach too, and senders without watermarks.
The Java client could also get its backlog to the healthy groups sooner. After a move it sends only one old batch in each pause until a receipt comes.

## Cost

Nodes tell each other which groups they serve.

## Test

In `HeldUpSendersScenariosTest`, `aWindowWaitsForSendersThatWaitForAGroupWithoutAnOwner` and `aWindowWaitsForASenderWithoutWatermarksThatWaitsForASlowTakeover` are expected to fail. `withoutADeadlineAWindowWaitsForSendersThatWaitForAGroupWithoutAnOwner` and `aWindowWaitsForSendersThatWaitForASlowTakeover` pass.

## How it ended

[The closing rule](../../decisions/windows/closing-rule.md) was replaced. If a group has no owner for longer than `partial_after`, the other groups of its senders close their windows too, so that the partial result can come. It is `cut_short`, and the backlog is redated. The test is `HeldUpSendersScenariosTest.aWindowThatGivesUpOnSendersBehindAGroupWithoutAnOwnerSaysSo`.
The other half is fixed: senders without watermarks are awaited too while a group is unserved (`aWindowWaitsForASenderWithoutWatermarksThatWaitsForASlowTakeover`).

## A conflict of two promises

We looked again, and made no change. While a group has no owner, a sender that waits for its receipt sends nothing to the healthy groups. At `partial_after`, each of those can do three things.
It can seal, and the backlog is redated. It can wait, and the partial result is late by up to `max_wait`. Or the result can leave it out, and then lacks a group that works, and never gets the backlog either.
`sendersThatWaitForAGroupWhichCannotWriteDelayNoPartialResult` and the torture demand the first, and the strict test the second. Every client library stalls like that, so the second would take all meaning from `partial_after`.
