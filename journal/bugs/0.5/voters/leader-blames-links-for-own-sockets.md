# A leader with busy socket threads resigned for poor links

Status: fixed.

**How it showed.** Three nodes and their load shared three cores. After a restart of all, two leaders in turn logged that their links were poor, on loopback. Each election ended the recoveries that were under way.
Five nodes of two cores did it once in three restarts at the reference load.

**The likely cause.** A late probe was excused only by [the lateness of a timer](../../0.4/voters/voters-churn-under-load.md). That thread mostly sleeps, so the scheduler runs it promptly. The probe's answer waits for a socket's thread, which is then busy with forwarded batches. We did not measure those two delays.

**The fix.** While a probe is late, the voter also times an empty task on each of the sockets' threads, and counts that as its own stall. It costs nothing while probes are prompt.
`LeaderFitnessTest.aLeaderWhoseSocketThreadsAreBehindDoesNotBlameItsLinks` shows it.

**It is narrowed, not gone.** In three more restarts of five nodes, a leader resigned once, in the run whose [compilers were starved on purpose](../../../measurements/compilers.md). The delay may be at the other end, which a voter cannot see.
