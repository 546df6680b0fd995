# Spans were doubtful without need, and some retries counted again

Status: fixed in 0.6, which [judges each span alone](../../../decisions/spans/each-span-alone.md).

In 0.5.0 it was: partly fixed. Found by a check of [the new pairing](../../../superseded/pairing-by-proof.md), before its release.

| How it showed | Cause | Fix |
|---|---|---|
| Two services without a source or `flags` called each other, and one had `lower` 0 for 100 requests. | All processes without a source were one to the rule of doubt. | A span's details have 11 bits of its `service.name`. Other services raise no doubt, unless a parent is stated to be local. |
| After an upgrade from 0.4.0, a regrouped retry counted 200 for 100. | Those entries are not in the index, and none was read once there were over 16. | Those within five seconds of a batch's spans are always read. |
| One host without a source was ten minutes ahead. After six, all other hosts' spans were doubtful. | Its runs outlive their keys in the index, and every span began before their time. | Such runs put only requests of over a minute in doubt. |
| In a trace of over 32 entries, a regrouped retry counted 69 for 60. | Only its latest 16 entries were read. | Those near the batch's time are read too. |

## Cost

The first and the third fix let pairs count twice without doubt, so both were taken back. A true answer comes before a tight one.

- A Collector that renames a service between two nested spans gives the same bytes as two services. So services without a source or `flags` that share a trace are doubtful again. Either of the two makes them exact.
- A short pair escaped if it came apart for longer than the index reached, beside a clock that was ahead. The index now keeps its keys for as long as their runs, which is up to 21 minutes. If they do not fit, the spans are doubtful.

In a long trace without a source, a regrouped retry can still count again, with doubt, if the hosts' clocks are over a minute apart.

## Test

In `NestingMarksTest`, these failed before: `anInnerSpanFindsItsOuterOneAmongManyEntriesOfTheLastRelease`, `aHostThatIsAheadPutsNoOtherHostsRequestsInDoubt` and `aRegroupedRetryIsKnownInALongTrace`.
`withoutASourceNoAttributeProvesAnotherProcess` and `aPairFromAClockThatIsAheadCountsOnceThoughItComesMinutesApart` failed with the two fixes that were taken back. The former replaces a test that asserted no doubt for the same bytes.
`twoServicesWithoutASourceOrFlagsThatShareATraceAreSure` sends those bytes too, and is expected to fail. No rule can pass both.
