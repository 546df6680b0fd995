# Nested spans without flags, in separate exports, both counted as sure

Status: fixed in 0.7. The bounds are true once a source is known to nest.

A reading of 0.6.0's known limits found it. If two nested server spans name a merchant, have no `flags` and come in separate exports, the request was twice in `lower`. That held even after other exports of that source had shown it to nest.

## Cause

A span was doubtful only by its own flags or its own export.

## Fix

A group remembers the sources that nest. See [the decision](../../../decisions/spans/sources-that-nest.md).

## Cost

16 bytes on the way to the group for each span that has a parent and no flags, and in the log only for an export that shows a nest. A source that nests can have a `lower` near 0. It needs format 12.

## Tests

Four tests in `NestedSpansTest`, from `onceASourceIsKnownToNest...` on, `RequestTreesTest`, and `DoubtfulSpansIT.everyGroupDoubtsAProcessThatOneExportHasShownToNest`.
