# A backup with large summaries, or many runs, could not be restored

Status: fixed.

## How it showed

A tester who followed up leads sent 11 million events in 4,000 regions. No summary in the folder exceeded 1.6 MB, but the six hours that `restore` folds took 4.4 MB, and it failed in 2 of 2 runs.
A review had seen the same for a single hour. By calculation, windows of 32 s also exceeded a plan's 10,000 runs after 417 days, since their hours differ in length.

## Cause

A piece had to fit one request and one log entry, of 4 MiB. A small node takes requests of only 1.2 MB.

## Fix

A run of the plan can have *slices*. Each of its pieces is then cut into so many entries, of at most 512 KiB, so a lookup is still arithmetic. That holds for results too.
The publisher joins and checks a piece before it stores the last slice. A plan may have 100,000 runs, and is compressed above 10,000. Both need format 10.

| Turned down | Why |
|---|---|
| Leave a coarse piece out if it is too large | It does nothing for an hour or a window, and a year would take 8,760 reads where 1,024 are allowed. |
| Send the piece whole, and let the publisher cut it | Requests have a limit too. |
| Put the plan into the log | It would have no limit, but every reader would need a second step. 100,000 runs hold ten years of the worst window. |

## Cost

`restore` makes every piece once to measure it, and again to send it unless an eighth of its heap still holds it. So it may fold twice as much. One large piece slices its whole run.

## Test

`RestoreCommandTest.summariesAndResultsThatExceedAnEntryAreRestored`, which failed with the command of 0.4.0. `RestoreStepsTest` has wrong slices and the ten years. The tester's script now gets all 10,944,000 events.
