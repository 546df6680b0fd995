# What the retention counts

Status: in force. Time served since a window was sealed and published, as stamped in the log.

## The problem

In 0.2 a window's events expired when its end was a retention ago by the date, and a result when it was a retention's worth of windows
behind the latest. Both count time in which nobody could read the data. A group that came back from a long outage
lost the events that partial results lacked within three seconds. A window that was published late had expired on arrival, and a leap of the clock expired everything.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Trim nothing for a retention after each takeover or leap | A log whose owner changes more often than that is never trimmed, and the disks fill. |
| Record each leap and outage in the metadata, and subtract them | It is one more thing to keep consistent with the logs, and it has a separate rule for each cause. |
| Count seals, as sessions do | It needs no new field, but at half speed it would keep twice the data, and it says nothing of when a window was published. |
| **Stamp each entry with the time served so far, and with the windows that are sealed and published** | Chosen. |

The stamp takes about ten bytes an entry, and nothing for each event. To learn what has expired, an owner searches its log for the last
entry that is a retention older than the newest, and reads from its stamp which windows were settled then. A new owner goes on from the last
stamp, so nothing is kept outside the log. Searches are paced in served time too: 0.2 waited up to 30 s after each takeover before its first trim.

The publisher does the same for results and summaries. It writes the outcome into the next result's entry, and nodes learn it with the latest
window, so all give 410 for the same windows. The price is that a new publisher reads one entry before it begins.

Sessions and OpenTelemetry fingerprints still age by seals, of which an outage or a leap makes only one.

## The price

Data goes later than before: up to two windows and one pause between searches (an eighth of the retention, 30 s at most).
A log that no owner can write does not age at all, so the reserve on the disks must last for a retention's worth of seals.
