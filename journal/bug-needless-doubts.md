# Spans were doubtful without need, and some retries counted again

Status: fixed. Found by a check of [the new pairing](pairing-by-proof.md), before its release.

| How it showed | Cause | Fix |
|---|---|---|
| Two services without a source or `flags` called each other, and one had `lower` 0 for 100 requests. | All processes without a source were one to the rule of doubt. | A span's details have 11 bits of its `service.name`. Other services raise no doubt, unless a parent is stated to be local. |
| After an upgrade from 0.4.0, a regrouped retry counted 200 for 100. | Those entries are not in the index, and none was read once there were over 16. | Those within five seconds of a batch's spans are always read. |

## Cost

If a Collector renames a service between two nested spans without `flags` or a source, they count twice without doubt.

## Test

In `NestingMarksTest`, these failed before: `onlyAnotherServiceIsSurelyAnotherProcess`, `anInnerSpanFindsItsOuterOneAmongManyEntriesOfTheLastRelease`.
