# One replay made its node late

Status: fixed in 0.7. Readers give way to saving and to a result that is due.

A study of nodes near their limit found it, when the benchmark read windows back through one node. That node reached 99% of its core and gave logs away, and results took up to 4 s where they had taken 0.3.

**Cause.** A replay decoded on the threads that fold and wrote its text on the port's workers, as fast as its reader took it. It paused only for a result that was already beyond its grace. Ranges never paused, and queries only for a close.

**Fix.** All three take their steps through `ResultsFirst` and `SavingFirst`. [The decision](../../../decisions/history/readers-give-way.md) has the options and the figures.

**Cost.** A replay on a busy one-core node was up to 23% slower. A range that is not cached waits for a result that is due, for at most 2 s.

**Tests.** `QueryScenariosTest.aReplayAndARangeLeaveTheProcessorsToAResultThatIsDue`, and `SavingFirstTest`.
