# Clients that failed to close marked every later window

Status: fixed in 0.6. A silent session counts for a minute without faults, which later faults pause and do not renew.

In an outside stress test of 0.5.0, `close()` of three clients timed out in an outage. Each later fault renewed the doubt about them, so complete windows were marked for over four minutes.

Such a client looks like one that is stranded, so it must mark windows while a node is away. But now the windows without a fault are added up, and after a minute of them the session is gone for good.
We did not let the minute run on through later faults, since a sender that is really stranded twice in a row would then leave short windows unmarked.

`RosterTest.laterFaultsPauseASilentSessionsMinuteAndDoNotRenewIt` and `CutShortScenariosTest.aSessionThatEndsWithoutAFarWatermarkCeasesToMarkWindowsThoughFaultsKeepComing` show it.
Until an upgrade is finalized, a takeover begins that minute again, within a limit of eleven minutes.
