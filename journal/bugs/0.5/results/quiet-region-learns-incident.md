# A quiet region's incident became its baseline at once

Status: fixed. Found by an outside test of what readers get. Version 0.4.0 did not have it.

A region had three requests a window, and then a storm of 300 that all failed after seconds. `region_slow` was listed in none of 12 windows. `region_failing` came three windows late, and said that 15.6% usually fail, though none ever had.

[The fix for standby regions](standby-region-hides-slow-sources.md) made an outgrown region begin afresh before its window was judged. It mixed up two things: the limit for suspects, which must fit the present traffic, and the baseline for changes, which must not.

That rule is deleted. Such a window now [lends the region a limit](quiet-start-limit-sticks.md#fix), as one that is cut short does, and the baseline stays.

The cost is that a standby region whose real traffic is slower than its health checks is listed as slow again, as in 0.4.0.

`BaselineTest.aStormInAQuietRegionStaysAChange` failed before.
On real nodes, all 12 windows now list both changes.
