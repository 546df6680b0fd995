# The start of an outage of the results log put a partial result off twice

Status: fixed.

Found by a scenario, after the random numbers had shifted.

## How it showed

After an outage of 2 s, a partial result that is due after 8 s came after 11,004 ms. The test allows 11,000.

## Cause

The publisher excuses the second before it notices an outage. But its wait may have stood still for a part of that second already, for an unanswered trial write.

That is the smaller part. In about a third of the runs the result takes 0.4 to 1.0 s more than the wait and the outage together. By reading, that is the pause of up to a second before a failed trial write is repeated.

## Fix

Only the part of that second in which the wait ran is excused. Over 31 salts the result came 7 to 203 ms sooner, and after 10,997 ms at worst. So the test has next to no margin.

## Cost

None.

## Test

`ResultsLogOutageScenariosTest.aShortOutageOfTheResultsLogPutsNoPartialResultOffForLong`.
