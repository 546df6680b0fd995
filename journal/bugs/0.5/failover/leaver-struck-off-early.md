# A drained fourth member was struck off before the other three were whole

Status: fixed. Suspected by an outside test of the operator's tools, from reading.

## How it showed

With real bookies, one of four members missed ten entries and stayed down. Another was drained, so that the cluster kept three copies. It was struck off at once, although it had one of the three copies of those entries.
An operator may erase a drained node. That leaves two copies, or one beside a bad disk, where a drain promises that there are never too few. No loss was seen.

## Cause

Any staying member struck the leaver off as soon as its own copy was whole. It took the other two on trust.

## Fix

It first asks each of them. A bookie's answer about a ledger now says whether its repair has found that copy whole. The last entry's id alone would not do, since a copy can have gaps, or a version that was outvoted.
A node of 0.4.0 leaves the field out, and is judged by that id.

That rule alone would stall the drain of two dead members, since the first would wait for the second to be whole. So a segment now gets its heirs first, and loses its fourth member last.

## Cost

Three small requests for each segment and round, while a cluster goes from four copies to three. Such a drain now waits for a staying member that is down, and `status` names it.

## Test

`FourCopiesTest.aFourthMemberStaysUntilTheOtherThreeAreWhole` failed before. Its first form proved nothing: it counted the leaver's segments, and the open one still listed it.
