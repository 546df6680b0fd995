# A machine was seconds behind, and kept its logs

Status: fixed. A node now measures the age of its batches, and the room on its processors.

**Found by** a study of [forty machines](../../../measurements/forty-with-light-senders.md).

**How it showed.** One server was the last in three windows in a row, by 9 to 13 s, and kept its seven logs while others had two cores idle. Others gave logs away only as their late result came out.

**Cause.** A node judged itself by probes through its threads. A backlog in sockets, in the network or in the line for credit does not delay those. And a nearly full machine has no backlog at all until a window closes.

**Fix.** [Two signals and two state machines](../../../decisions/failover/knowing-the-backlog.md) replace the probes.

**Cost.** One lock for each stamped batch, four more readings of `/proc/stat` a second, and 50 wake-ups a second on a node that has work. None of that was measured by itself. The report that nodes exchange has one more field, which 0.6.0 ignores.

**Tests.** `aPublisherWhoseBacklogLiesInItsSocketsGivesLogsUpBeforeTheClose` and `aNearlyFullMachineGivesLogsUpBeforeTheCloseAndTakesThemBackAtOnce` in `LateOwnerScenariosTest`. `FailoverRulesTest` shows that each fails without its signal.
