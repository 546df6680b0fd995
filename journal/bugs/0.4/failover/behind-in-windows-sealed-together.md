# Windows that were sealed together miscounted the sources behind them

Status: fixed.

## How it showed

Found by a tester of the core, by reading: an empty window that was made again from the log had a `sources.behind` of 0 (P38).
The test for that showed a second error. A source that was done with a window was counted as behind it.

## Cause

After an outage, one entry seals many windows, and it held one count: that of the last of them. The earlier windows got that count if they had a recorder at the seal or were replayed, and 0 otherwise.

## Fix

The entry now holds a count for each of its windows, as the steps at which the count rises (`SourcesBehind`). The owner, a standby and a rebuild all read a window's count from there.

## Cost

The head of a group's entry changes, within format 6. An ordinary seal grows by about six bytes if any source is behind. Other entries keep their size.

## Test

`FollowerTest.windowsThatAreSealedTogetherEachCountTheSourcesBehindThem`, for the owner that seals and for a later one. Without the fix it counts 2 sources where 1 is behind.
`GroupEntryTest` pins the new bytes, and the simulation's model reads them.

## Review

A tester who did not write the fix gave eight sources watermarks in eight successive windows on three real nodes, and then killed all nodes, and in a second try paused all. Each window of the outage had the exact count, which rose from 0 to 8.
The changed tests are as strict as before: `GroupEntryTest` still pins every byte, and the model skips the field, as it did. The pinned entry has only one step.
