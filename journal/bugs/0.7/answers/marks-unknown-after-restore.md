# For two seconds after a restore, ranges lacked its marks

Status: fixed in 0.7. A read of a range asks the voters for a restore. [Most of the cost below has since been won back](../../../decisions/history/reading-speed.md).

A review of 0.6 found it. A node looked for a restore every two seconds, and in between passed the windows that the restore had marked.

**Cause.** Only ranges from before the cluster's first window asked the voters.

**Fix.** Each request whose answer lists marks asks them, until the node knows of a restore. Concurrent requests share one question. Without voters no restore can end, so it then goes on after 500 ms. It is part of [working out a range's doubt once](../../../decisions/history/doubt-once.md).

**Cost.** One read at the voters, and up to 20 ms of waiting for its turn, for each request. On three local nodes of a busy machine, the median of 80 cached rollups went from 1.7 to 24 ms back to back, and from 3.8 to 10 ms with 50 ms between them. An objective went from 24 to 27 ms, and from 12 to 23 ms. Each was measured once.

**Test.** `StaleNodeTest.aRestoresMarksShowAsSoonAsItHasEnded`.
