# The first second of the publisher's outage counts against the groups

Status: fixed.

Found by a sweep of the scenarios with other random numbers. After an outage of the results log, missing groups were given up after about 7 s, where `partial_after` is 8 s.

## Cause

The wait stands still while the log is out of reach, but it takes a second to notice that. The test passed only if a group's last sign of progress happened to make up for it.

## Fix

The publisher gives that second back when it notices the outage. It does so once for each result, so that short outages cannot put one off for ever.

## Cost

A partial result that meets such an outage comes up to a second later.

## Test

`ResultsLogOutageScenariosTest.afterALongOutageGroupsGetAsMuchTimeAsThePromiseLeaves` failed with 10 of 30 salts, such as `-Dsalt=1`. Without a salt it passed before the fix too.
