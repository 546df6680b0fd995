# Spans were doubtful without need, and some retries counted again

Status: fixed. Found by a check of [the new pairing](pairing-by-proof.md), before its release.

| How it showed | Cause | Fix |
|---|---|---|
| Two services without a source or `flags` called each other, and one had `lower` 0 for 100 requests. | All processes without a source were one to the rule of doubt. | A span's details have 11 bits of its `service.name`. Other services raise no doubt, unless a parent is stated to be local. |
| After an upgrade from 0.4.0, a regrouped retry counted 200 for 100. | Those entries are not in the index, and none was read once there were over 16. | Those within five seconds of a batch's spans are always read. |
| One host without a source was ten minutes ahead. After six, all other hosts' spans were doubtful. | Its runs outlive their keys in the index, and every span began before their time. | Such runs put only requests of over a minute in doubt. |
| In a trace of over 32 entries, a regrouped retry counted 69 for 60. | Only its latest 16 entries were read. | Those near the batch's time are read too. |

## Cost

If a Collector renames a service between two nested spans without `flags` or a source, they count twice without doubt. So can a short pair that comes apart for longer than the index reaches, beside a clock that is ahead.
In a long trace without a source, a regrouped retry can still count again, with doubt, if the hosts' clocks are over a minute apart.

## Test

In `NestingMarksTest`, these failed before: `onlyAnotherServiceIsSurelyAnotherProcess`, `anInnerSpanFindsItsOuterOneAmongManyEntriesOfTheLastRelease`, `aHostThatIsAheadPutsNoOtherHostsRequestsInDoubt` and `aRegroupedRetryIsKnownInALongTrace`.
