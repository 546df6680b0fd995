# A node never took its logs back while results were slow

Status: fixed. It was in no release.

**Who found it:** an outside check of the promises under faults. The fix had been made some minutes before.

**How it showed:** with windows of 5 s, one span made every result wait for exporters. A node that had shed logs then kept its limit for good.

**The cause:** room was judged in the middle of the next window without a result. If each result takes over three quarters of a window, that moment never comes.

**The fix:** [it goes by the clock](../../../decisions/failover/knowing-the-backlog.md#what-went-wrong-on-the-way). That costs nothing.

**The test:** `LateOwnerScenariosTest.logsAlsoReturnWhileEachResultTakesMostOfAWindow`.
