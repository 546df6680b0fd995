# A slow source was no suspect in windows that were cut short

Status: four causes are fixed. Found by [the outside check of 0.4.0](../../../../audit/checks/2027-01-09-release.md), and again by recorded fault runs.

## How it showed

In four windows that were cut short, over 97% of one source's requests were slow, and no result named it. Ten later runs had 102 such complaints among 2,553 cases.
In one, a region with a median of 326 ms had a `slow_us` of 104 for 14 windows. In another, five whole results after a crash of all nodes omitted a source with 40 slow requests of 65.

The first records were not kept, so we do not know which cause they had. Each of these was found by reading, and then shown by a test.

## Causes and fixes

1. **A first limit stuck.** A new region took its limit from its first window, and learnt nothing more until a whole one came. With senders that cut every window short, none does.
   Nearly all the region's events then counted as slow. That raised the share which any name must triple, and excused everybody, since a name's events may lie in any region.
   Now such a region averages all its windows until it has a whole one. A whole first window that is followed by four times as many events does not count.
2. **A rough limit excused three times too much.** [To blame nobody for a rough limit](first-limit-blames-innocent.md), a name needed three times its region's real share.
   So a server with over a third of a small region's events could never be named. The reference promises only to spare who is as fast as the rest of the region.
   Now it is enough to exceed the worst region's real share by more than luck explains. The Poisson bound is too weak for that: 63 of 65 against a share of a half gives e^-12. The binomial one gives e^-36.
3. **An outdated limit counted as unknown,** even if it was 6% below the plan. The latency summary says how many events lie between the two limits, so only those are added to the usual share.
4. **After a stop of all nodes, a group had no limit** until a publisher worked, and counted nothing as slow. An owner whose node has heard of no limits now goes on with those that it replayed from its own log (`LoggedLimits`).
   Waiting for the publisher would hold up receipts. Putting the limits into checkpoints would need a new format, and would add only the regions without an event in the replayed windows.

A wrong guess: we expected a restart of all nodes in the simulation to show the fourth. It did not in three tries, so `SuspectScenariosTest.aSlowServerIsNamedInEveryWindowAroundAStopOfAllNodes` passes without the fix.

## What remains

The summaries do not say in which region a name's events lie. While one region's limit is far too low, a name with fewer events than that region is not listed as slow.
That now lasts for the three windows by which limits are planned ahead, and the reference states it.

## Cost

Until a region has had a whole window, an incident raises its limit, as it does in any region's first three windows.

## Tests

These failed before: `BaselineTest.aFirstLimitFromFewEventsDoesNotStickWhileWindowsAreCutShort`, `aSlowServerOfASmallRegionIsNamedThoughNoWindowWasWhole`, `aLimitThatIsALittleOutOfDateExcusesOnlyALittle`,
and `CheckpointTest.anOwnerThatHasHeardOfNoResultGoesOnWithTheLoggedLimitForSlowEvents`. The tests that an innocent source is spared are unchanged.

## The recorded runs again

Three runs of three minutes each, with three nodes on two cores, had one complaint among 950 cases. They had the seeds of the stuck limit and of the vanished suspects, and five crashes of all nodes.
The complaint was about a region's fourth window, whose limit of 102 µs came from the one event of its first. All 77 requests of its only source counted as slow, and the checker wanted it named.
That source was as fast as ever, so we hold that it was rightly spared. The next window had the right limit.
