# Short outages of the results log that keep coming put a partial result off for as long

Status: open.

## How it showed

In the simulation a node died while the voters were down. The publisher was cut off from storage for 1.2 s in every 2.4 s, for 40 s. The first partial result came 43 s after its window, although the results log was within reach half of the time (P62).
Outages of 0.6 s at the same pace delayed no result beyond 8.7 s.

## Cause

[After a short outage](bug-outage-puts-partial-result-off.md) groups get 2.5 s from the log's return, and each new outage begins that time again. By reading, it was no better before that change.

## Fix

None has been tried. The 2.5 s could count all time within reach since the first outage, or be given once for each window.

## Cost

None.

## Test

`ResultsLogOutageScenariosTest.norDoShortOnesThatKeepComing`, which is expected to fail.
