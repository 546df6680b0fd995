# Rationed results with events took the last room before anything had expired

Status: fixed in 0.6. On spent disks a result with events is followed by a pause three times as long, and results expire with one entry instead of two.

Found by the full test run.

## How it showed

`SmallDiskScenariosTest.overdueResultsLeaveRoomForTheNextExpiry` began to fail: the simulated disks were full to the last byte, and results stopped.

The first guess was that entries had grown in format 11. They barely have: the first 38 results take 115 KB, and 114 KB in 0.5.0. The commits between the last pass and the first failure change no format, and
0.5.0 fails too, with 1 of 12 salts. The build of that day failed with 5 of the same 12. Without a salt, 0.5.0 passes but comes to 295 KB of 300 KB.
So the margin was two results or so, and any small change of sizes or timing could take it.

## Cause

A trace of each log's segments showed this, in seconds of the run:

| When | What happens |
|---|---|
| 201 | The first expiry gives room. About 135 results are overdue, and new events are taken for a few seconds. |
| 218 | The backlog has filled the disks again. They are spent, with 55 KB left. |
| 220 to 265 | Nine of the rationed results are those of the windows with new events. Each takes 4 KB, and an empty one 1.3 KB. |
| 352 | The oldest segment has been kept for its retention. |
| 363 | The next result does not fit. It would only have begun the search for what has expired, and the one after it would have freed the room. |

[The rationing](../../open/reserve-used-up.md) counted entries, as if all were empty. That is so in a first spell, since events are refused long before it. It is not so in a second one.

## Fix

- The pause after a result with events is three quarters of the spell, not one quarter (`Ration.noteLargeEntry`).
- On spent disks the publisher looks for what has expired between results too (`ResultExpiry.tick`). The next result records both the finding and the time served, so nothing is deleted early.

No stored byte changes. These are the scenario's salts 0 to 5, on disks of 300 KB:

| Design | Passed | Fullest disk, KB | Results by the end of the third retention |
|---|---|---|---|
| Before | 3 of 6 | full where it failed | not recorded |
| The search between results alone | 6 of 6 | 289 to 300 | 213 to 440 |
| The threefold pause alone | 6 of 6 | 281 to 287 | 202 to 330 |
| The search, and a twofold pause | 6 of 6 | 283 to 295 | 315 to 352 |
| The search, and a threefold pause (chosen) | 6 of 6 | 279 to 289 | 313 to 435 |

The search alone passes by luck, as the full disks show. The pause gives the margin, and the search wins back the time that the pause costs. The chosen design passed all of salts 0 to 19, with at most 291 KB.

Two others were dropped on paper. Longer pauses for all entries would slow the common case, a first spell, for no gain. Refusing events during any backlog would keep them out for ever on disks that only just hold a retention of results.

## Cost

After a result with events, the next expiry can be late by three quarters of the spell. After an empty one it is late by a quarter, where it was over half.

## What remains

The factor is fixed, so results that are far larger than three empty ones can still use the last room up. A new owner waits out only the shorter pause, since the log does not record the longer one.

## Test

The scenario is unchanged. `RationedResultsTest` holds the lengths of the pauses.
