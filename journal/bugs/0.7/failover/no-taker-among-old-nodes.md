# During an upgrade, a slow new node gave no logs to nodes of 0.6.0

Status: fixed.

**Who found it:** an outside check of the promises under faults. It came with [the new shedding](../../../decisions/failover/knowing-the-backlog.md), and was in no release.

**How it showed:** one of three nodes was upgraded, and then ran for a sixth of the time. It logged that it was behind, and still had its five groups after 40 s.

**The cause:** 0.6.0 states no idle time, which read as none, and a taker must have a third of its processors idle.

**The fix:** a node that offers to take logs and states no idle time is taken at its word. No node of this release can say both. Beside a majority of old nodes, a node still sheds only once it is behind, and not when it is merely crowded.

**The cost:** none was seen.

**The test:** `ReportsTest` checks the rule. No test in the project runs this case beside a real 0.6.0.
