# `--since now` skips oddly dated records that come while the bridge starts

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md) since 0.6.

In 0.5.0 it was: partly fixed. Found while [a wider gap](../0.5/clients/bridge-late-ends-skip-records.md) was fixed.

Kafka cannot say where a partition ended when the bridge started. So for records that came before Kafka's first answer, a group's first bridge goes by their timestamps. It took each for history whose timestamp lay before the start, or well after the answer. Behind a record that was dated ahead, it skipped up to two seconds of rightly dated ones.

## Fix

`StartByTime` also goes by the order of the log.

- If no record is dated ahead, the partition is read whole from its first record that is dated after the start. So it is by a second bridge that starts with `--since now` too.
- Otherwise some clock is fast, and such a record may be old. Each is then judged by its timestamp, however soon Kafka answered.
- The first bridge looks back by at most 1,000 records for each millisecond that the answer took, so one odd record does not make it read a long history.
- It logs from which offset each partition is read whole, and that only timestamps decided below that.

## Cost

One more request for each partition. Behind a record that is dated ahead, about a million records may be read and dropped, which was not timed.
If the only record that was dated ahead happens to name the moment of the start, up to as many records of history count.

## What remains

Take a record with an old date that is the first after the start. Had it come just before the start, Kafka would give the same answers to every question, and it would be history. So no bridge can treat both rightly.
Beside a clock that is ahead, that holds for each oddly dated record before Kafka's answer. A topic with `LogAppendTime` has none, if the clocks agree.

End offsets cannot replace the dates, since the first that a bridge can learn is already later than its start. These were weighed, and not built:

| Option | Why not |
|---|---|
| Begin at that end | It skips every record of the gap, also the rightly dated ones. |
| Ask twice, and go back by the rate between the answers | A burst in the gap is still skipped, and a pause makes history count. |
| Stop if the record before the first new one has an old date | That holds for every topic with a history. |

A last attempt looked for the time of a write anywhere else in Kafka's API, on a real broker of version 4.4. Two topics got the same record with an old date, one 3 s before a given start and the other 3 s after it.
Every answer was the same for both: `listOffsets` for the earliest, the latest, the greatest timestamp and the start's time, `describeProducers`, `describeLogDirs`, and the fetched records.
A producer's `lastTimestamp` had been the hope, but it is the record's own date. So a bridge that stopped for the second topic would also stop for the first, which is an ordinary history.

## Test

In `BeginningTest`, `aRecordWithAnOldDateThatCameAfterTheStartIsRead`, `aRecordThatIsDatedAheadHidesNothingThatCameBeforePromptEnds` and `itDoesNotMakeTheBridgeReadALongHistory` failed before.
`aRecordWithAnOldDateThatIsTheFirstAfterTheStartIsRead` is expected to fail.
