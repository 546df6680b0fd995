# After add-voters, one old disk made all five voters wait

Status: fixed.

## How it showed

A tester stopped three voters, put an old disk into one, ran `add-voters` and started five. All waited "because more than one voter has a bad disk", until `give-up`. Nothing was lost.

## Cause

Once a cluster has served, only one voter that is empty or has gone back counts towards a quorum plus one. The two new voters are empty, so that made three.

## Fix

The empty voters do not count as bad if all the earlier voters answer, each says that it has not served since the seats were added, and at most one has gone back. One voter that becomes three had this exception already, and it is now one rule.

With one bad disk any four of five voters are safe, so the count only guards against more than one. It still does: if the five had served, it would take a reverted disk and an erased one to hide that.

## Test

`SeatGrowthTest.threeBecomeFiveBesideOneOldDisk`.
