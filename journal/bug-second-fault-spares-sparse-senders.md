# While one node is down, the loss of another leaves windows half empty and unmarked

Status: open. Found by a check of the fixes to [`cut_short`](cut-short-by-one-rule.md).

Forty senders each posted one event every 2 s. An unused node was killed, and 75 s later the ingest node of half of them. All six later windows lacked 25 to 50%, without a mark, in 2 of 2 runs.

It came with [the fix for sparse senders](bug-quiet-senders-mark-windows.md). `Roster.owedBy` spares one that was heard at any time since the doubt began, and allows it twelve events in each window anew.
No fix was tried. The twelve could count against its whole silence.

`RosterTest.aSparseSenderThatASecondFaultSilencesOwes` is expected to fail.
