# The bridge read a history, missed a partition, stalled, or left TLS off

Status: fixed.

Someone tried the bridge as a new user would, with a real broker.

| Input | 0.3.0 | Cause | Now |
|---|---|---|---|
| `--since now` on 1,000 old records, of which the second is dated ahead | 999 saved | Kafka finds the first record with a late enough timestamp, and all after it were read | 0 saved |
| A partition is added | Found after five minutes, with 270 of 330 events redated | The consumer's default `metadata.max.age.ms` | Found within 3 s |
| A missing dead-letter topic | No word in 400 s | Each copy waited a minute for the topic, and failures were looked at only after the last | Status 2 at the start |
| Properties with a byte order mark | Plain text in place of TLS | The mark became part of the first name, and Kafka ignores names that it does not know | TLS |
| JSON behind a schema registry's five bytes | 20 of 20 set aside as invalid | | 20 saved |

## Where a group begins

| Option | Verdict |
|---|---|
| The end offsets when a partition is opened | Skips what comes between the start and the join, [as it once did](bridge-since-now-skips-records.md). |
| All end offsets in each mark | A mark has 4,096 characters. |
| The first bridge commits every partition | It could overwrite another bridge's plan. |
| The end offsets at the bridge's start, in its memory | Chosen for `now`. It is exact, but only for the partitions that this bridge opens. |
| Begin by the time, and pass over the older records that were there already | Chosen for the rest, and for a given time, which had the same fault. The mark notes where that history ends, so every bridge plans the same records. It still reads the history, and saves the records that are dated ahead. |

## Names of properties

The byte order mark is one of many ways to lose a name. So a name with any odd character is refused, as are spellings such as `SECURITY_PROTOCOL`. Other unknown names get a warning, since plugins have their own.

## Cost

Each bridge asks for the topic's metadata once a second. That was not measured.

## Test

`KafkaBridgeIT.aNewGroupSkipsItsHistoryAndReadsAnAddedPartitionAtOnce`, `BeginningTest.nowIsWhereAPartitionEndedWhateverItsRecordsTimesAre`, `KafkaBridgeTest.aNameThatWouldLeaveTlsOffIsRefused` and `EventFormatTest`.
