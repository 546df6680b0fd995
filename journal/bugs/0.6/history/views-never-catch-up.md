# Views of short windows never caught up

Status: fixed in 0.6, before its release. One pass over a group's log now replays the windows of four seconds.

Seeds 547 and 619 of the simulation failed with `VIEWS_CATCH_UP`. Both have windows of 500 ms. No answer was wrong: each stated its gap.

An owner that has no recorder for a window replays it from the log. That took about 110 ms to find the first entry and 80 ms to read on, all of it waiting for one read after another.
Such work gives way to results for up to half of each window. So the publisher folded at most about one window in a window's time. Once it was ten seconds behind, the owners had dropped every recorder that it asked for, and it stayed behind.

A replay now also records the next sealed windows, while all fit 2 MiB, and the owner keeps their parts for the next questions. If that pass fails, the first window is replayed alone, so a later window's lost entry costs it nothing.
Windows longer than two seconds are replayed one by one, as before. Folding several windows at once was not tried: each would still search the log, and a node allows only a few replays at a time.

Both seeds pass at the commit where they failed, with this change alone in the views' code.
`ViewScenariosTest.viewsOfShortWindowsCatchUpAfterAnOutage` holds the fold up for 45 s. Before the fix, 131 windows of 250 ms and 43 of 500 ms were still missing 20 s later.
Its first form stopped the whole cluster and passed without the fix, since empty windows need no replay.
