# Nested spans counted twice in results that said `certain`

Status: fixed. Found by outside tests of OpenTelemetry, and by reading.

| Shape | Cause | Now |
|---|---|---|
| Over 32 spans between the two, or beside the one between them | `Nesting` had two limits of 32. | once |
| The two lie in separate entries of one export | Each entry was nested by itself. | once, as the outer span |
| Three server spans, with an internal one in an export of its own | No internal span was remembered, and a root with an inner span sought nothing by time. | once |
| The span between them never comes, under a connection's span or without `flags` | Nothing can prove it. | twice, in doubt |
| Two inner spans precede the outer one | The same. | twice, in doubt |
| No source, no `flags`, and resources that differ | The same. | twice, in doubt |
| The outer span comes over six minutes later | The inner one is forgotten. | twice, in doubt |
| The host's clock was stepped | The search went by time after a minute. | twice, in doubt |

## Fix

[The new pairing](../../../superseded/pairing-by-proof.md) follows ids without limit, and flags what it cannot prove. Results, ranges and queries widen their bounds by those flags. That entry has the options and the costs.

The outside test's script for the first and the fourth row now gets 20 and 40 for 20 requests each. It reads only `upper`, and so still reports the second.

## Test

`RequestTreesTest` found a second count without doubt in 1,300 of 2,400 seeds before. `NestingMarksTest.aLongRequestIsInDoubtOnlyIfALooseSpanOfItsTimeIsForgotten` failed too.
`DoubtfulSpansIT` reads the bounds of a result, a rollup, a query, a merchant's history and a report.
