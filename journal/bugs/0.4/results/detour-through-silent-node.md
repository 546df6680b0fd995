# A publisher with two bad links lost its log for detours that led nowhere

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

Seed 1 of `FailoverScenariosTest.anOwnerThatOneOfFiveNodesCanStillReachForItsStandbyKeepsItsLogs` began to fail after unrelated changes, and so did 8 of its first 60 seeds. The results log was taken over once without need. Results stayed complete.

## Cause

When an owner does not answer, the publisher asks by way of another node, and chose that by the window's number alone. It could be the other node that it did not reach.
After that one detour the publisher reported that no parts arrive, which is a stall.

## Fix

The first attempt passed over nodes that had not replied for this window. It left 2 of 300 seeds. In seed 48 the links were cut just after every node had replied, so nothing marked the bad way.

Now a request that gets no reply is followed by two detours, and the ways take turns, with the silent ones last. The publisher blames itself only when the owner and both ways are silent, which two cut links cannot bring about among five nodes.

## Cost

A publisher to which no parts get through at all loses its log 0.8 s later than before.

## Test

`FailoverScenariosTest.aPublisherWithTwoCutLinksFindsAWayToEachOwner` runs seed 153, which fails with the first attempt since other changes shifted the seeds. A further shift can make it pass either way. Seeds 1 to 400 of the scenario passed with the second.

## Review

A second engineer traced what the first attempt left, and wrote the second. Nobody else has examined that.

A third has since read the second attempt, without running it, and found no fault. The old test's body moved into a helper, with the same seeds and assertions.
