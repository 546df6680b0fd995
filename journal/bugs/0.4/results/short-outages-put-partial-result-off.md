# Short outages of the results log that keep coming put a partial result off for as long

Status: fixed.

## How it showed

Found by a reviewer, in the simulation. A node died while the voters were down. The publisher was cut off from storage for 1.2 s in every 2.4 s, for 40 s. The first partial result came 43 s after its window, although the results log was within reach half of the time (P62).
Outages of 0.6 s at the same pace delayed no result beyond 8.7 s. The author then found by reading that pauses of the publisher of over a second did the same.

## Cause

[After a short outage](outage-puts-partial-result-off.md) groups get 2.5 s from the log's return, and each new outage begins that time again. By reading, it was no better before that change.

## Fix

The 2.5 s are an allowance (`OutageAllowance`), which runs only while the log is within reach. A silent group gets it once. It gets another only after it has shown progress, or after an outage of over 2.5 s.
A pause of the publisher, which used to begin the whole wait again, is now such an outage too.

## Cost

A group that has been silent since before one short outage, and has had its 2.5 s, can be given up just after a second one. If the log is within reach for only a small share of the time, the result is still late, as P53 allows.

## Test

`ResultsLogOutageScenariosTest.norDoShortOnesThatKeepComing` and `norDoPausesOfThePublisherThatKeepComing`.

## Review

A tester who did not write the fix read it, and found the changed test as strict as before. Short outages that keep coming were not tried on real nodes. [Long ones were](outage-puts-partial-result-off.md).
