# Voters that start with fast clocks publish windows of the future

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md) since 0.6.

In 0.5.0 it was: partly fixed. Known from reading the code of 0.4.0. Who first saw it was not recorded.

If most voters start with clocks that are ahead, and reach no node that has kept the time, the cluster takes the difference for an outage. It publishes the skipped windows as complete and empty, up to 100,000 of them, or 11 days by default. Events that later belong to those windows are redated.

The voters have the same files and read the same clocks as after a real outage of that length. [The limits](../../../docs/reference/limits.md#clocks) give the rules that bound the harm.

## Fix

**Other machines have a say.** Before the time starts, a voter asks up to eight machines without a voter for their clocks. If half of all have not come as far as the voters chose, it starts there. A start that is behind is mended by a leap, and one that is ahead by nothing.

**Senders have a say in the mark.** A window that closes early loses its events to a later one, and gets redated ones instead. So the publisher sets `cut_short` (`EarlyWindows`):

- while any clock that it hears is over a second behind the time, if 1% of the window is redated;
- also if it is empty, while half of them are behind, or any one once the time has been set by a restart of all or a leap;
- for ten minutes after a start or a leap, if all of the window's events are redated.

The skipped windows were marked already, as those of an outage. In the simulation the marks ended about a minute after the start, while windows still came a minute early.

Two options were turned down by reasoning. If senders set the time, one hostile or slow sender could stop all results. If every window of only redated events were marked, each load of old events into an idle cluster would be.

## Cost

A start of all can take half a second longer if a machine without a voter is silent. The first version asked those machines only once the voters were ready, and that delay failed a scenario of takeovers after a crash of all. If half of all clocks are slow, the time starts behind. An idle cluster's windows are marked while half of the voters that answer have slow clocks, as a tester saw with one slow and one stopped, and so is a load of only old events just after a restart.

Once a cluster has restarted as a whole or leapt, one voter's slow clock marks every empty window until it is mended. Two fast clocks of three give the same readings.

## A cluster that was founded on fast clocks

One clock did not mark the empty windows of a time that had run since the founding, so that a clock which later goes wrong marks nothing. [A reviewer](../../reviews/review-of-the-rare-faults.md) noted that a clock which was behind all along can be told from that.
So one clock now marks them too until the publisher has once heard all voters, with no clock behind. `emptyEarlyWindowsAreMarkedInAClusterThatWasFoundedOnFastClocks` failed before. It was run only in the simulation.

Only memory holds that. So a publisher that starts while one voter's clock is slow marks empty windows until that clock is mended.

## What remains

| Deployment | The time starts ahead if these clocks are fast |
|---|---|
| Three machines | two |
| Four | three, or two voters' while the fourth machine is down |
| Five or more, also in three zones | most voters', and over half of all that are asked and up |

The machines then read what they would after a longer outage with the other clocks slow, and there they must go on. If all voters' clocks are fast and stay so, the time also leaps to them after five minutes.

While one voter's clock is right, and that voter answers, such a window lacks the mark only if its senders go by the cluster's time and so lose nothing. While all are wrong, it also does if it is empty, holds an event dated within it, or comes over ten minutes after the start. The cluster then sees what it would if its time were right and the senders were late or idle. `redated_events` shows it.

A reviewer noted that the first rule ignored a single right clock. With two fast clocks of three, the simulation then published windows a minute early and unmarked from the tenth minute on. `earlyWindowsStayMarkedForAsLongAsOneClockIsRight` failed for that, and now one clock and the senders together are enough.
So while one voter's clock is slow, windows that are 1% redated are marked too.

The start itself still does not follow the earliest clock. Two fast clocks and one slow clock give the same readings, and the second is one fault where the first is two. A start behind would last, since the time leaps only when all voters agree.

Marking every empty window after a start, until an event comes in time, would also cover clocks that are all wrong. It was not built: every idle cluster would then raise an alert after a plain restart, for as long as it stays idle.
`CutShortScenariosTest.anIdleClusterMarksItsOutageSinceItsFirstSendersMayHaveBegunMeanwhile` demands that those marks end, and the nodes read the same in both cases.

## Test

`EarlyWindowScenariosTest`. Without the rule for empty windows, its `emptyEarlyWindowsAreMarkedWhileOneClockIsRight` finds unmarked ones that came 59 s early. `SuspensionScenariosTest.votersThatAllStartWithFastClocksPublishNoWindowOfTheFuture` is still expected to fail.
