# A new owner spent half of its time on a list that it already had

Status: fixed in 0.7. An inherited list is trusted until a window closes promptly, and for four windows at most.

A developer found it in a profile of a restart of all nodes. While a result waited for the backlog, `ListTrial` took 45% of the groups' threads.

**Cause.** Only the lists are logged, and not when they were last tried. So to every new owner, also after one machine's failure, a trial was due at once.

**Fix.** A list that came from the log counts as tried. [Later trials](../../../decisions/ingest/first-lists.md) also spread their sample over a window.

**Cost.** If the traffic shifts just as the owner changes, a better list comes up to four windows later.

**Test.** `ListTrialTest.aNewOwnerSavesItsBacklogBeforeItTriesForABetterList`.
