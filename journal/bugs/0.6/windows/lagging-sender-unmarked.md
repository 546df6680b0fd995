# A window lacked half of its events behind false watermarks, and was not marked

Status: fixed in 0.6. Events that undercut their session's own watermark now count as unaffirmed.

An outside stress test of 0.5.0 restarted all nodes while new senders fell up to 12 s behind their watermarks. Complete, unmarked windows lacked 51 to 86% of their events.

Only a fall below the sender's usual count could overrule a watermark, and that count was taken from the sliver of a window in which the sender began.

[The new rule](../../../decisions/windows/cut-short-from-facts.md) needs no usual count and no fault. In one run of the tester's script, all three short windows were marked, and so was the one in which the senders caught up.
`ProgressTest.eventsThatUndercutTheSessionsOwnWatermarkAreUnaffirmed` and `CutShortScenariosTest.aSenderThatTurnsLateBehindItsWatermarksMarksEveryWindowFromItsFirstLateEventOn` show it.
