# One late span can mark a whole window of a healthy cluster

Status: open. Found by a check of the fixes to [`cut_short`](cut-short-by-one-rule.md).

Short jobs without watermarks came and went. In a window's grace, a punctual exporter sent one span that was 15 s old. That marked 4 of 6 such windows, which were whole.

Since [exporters can be punctual](bug-exporters-backlog-redated.md), such a span passes for a backlog. That puts all senders in doubt, and the jobs that have ended then owe. No fix was tried.

It has no test.
