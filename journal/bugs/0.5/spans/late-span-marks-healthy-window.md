# One late span can mark a whole window of a healthy cluster

Status: fixed. Found by a check of the fixes to [`cut_short`](../../../superseded/cut-short-by-one-rule.md).

Short jobs without watermarks came and went. In a window's grace, a punctual exporter sent one span that was 15 s old. That marked 4 of 6 such windows, which were whole.

Since [exporters can be punctual](exporters-backlog-redated.md), such a span passes for a backlog. That puts all senders in doubt, and the jobs that have ended then owe.

## Fix

Late events no longer put anyone in doubt. A sender that is in doubt already stays so while its own backlog arrives.

## Cost

None known.

## Test

`UnevenSendersScenariosTest.oneLateSpanPutsNoOtherSenderInDoubt` failed before.
