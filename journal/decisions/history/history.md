# A year of history

Status: partly overturned. A log of UTC hours and four longer periods, which expires 370 days after the results. Later: An hour can now be stored again.

## The problem

Summaries lasted 25 hours. Nobody could compare with last week, or write a month by merchant and day.

## Options

| Option | Why not, or why |
|---|---|
| Keep the high [blocks](rollup.md) for longer | They are powers of 8 from the cluster's first window, so no day is made of them. And their log is trimmed from its start. |
| Hours for a month, days for a year | It takes about an eighth of the space, but two logs, and old ranges could only be UTC days. |
| Hours and days in one log | A year is 366 reads. A series of 398 days took 0.47 s from memory, which leaves little for storage. |
| **Hours, 6 hours, days, 8 days and 64 days in one log** | Chosen. Any range is under 50 periods, and 400 days fold in 54 ms. |

On generated traffic with 16 regions, the 11,656 entries of 400 days took 0.93 GB, and the largest 191 KB. Its hours had only 10,000 events each, so expect up to 2 GB at the reference load. That was not measured.

A period has a fixed index, as a block has, so nothing needs to be looked up, and a new publisher goes on where the log ends. A cluster that comes from 0.3.0 writes a tiny entry for each hour of its past,
and whatever it still has of the last 25 hours, also of the hour that has partly expired. The log is opened only when the first hour has ended.

## Expiry

By the date, one wrong leap of the clock would delete a year that cannot be replaced. A stamp of served time in each entry would work, but each node would have to learn the outcome.
All nodes know the oldest result already, and that follows served time. So the history ends 370 days before it, and needs no state of its own.
An operator who has shortened `results_retention` asked for less data, and gets no more of it. That also spared a setting; one may yet be wanted.

## Ends that are not on the hour

`from=-7d` falls within an hour. To widen it in the API would count events that a program did not ask for, so the API lists those windows as `expired`.
That makes nearly every range that a person types partial, so the commands widen it, and print what they used.

## Limits

- Only the publisher knows how long the log is. A node that cannot ask it answers 503 for hours that it has not heard of, and never calls them missing.
- An hour that could not be stored for a whole day, as with full disks, lacks the windows that expired meanwhile. It names them.
- A window that was `lost` when its hour was stored stays lost in the history, even if its disk comes back.
