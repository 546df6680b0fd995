# A new window made a node fold the same range twice

Status: fixed in 0.6. A question has one run at a time, and the next run reuses its answer unless late events have come.

Since answers count late events, readers share a run only if they ask at the same latest window. A reader that came one window later started a second fold beside the first.
A popular range whose fold takes longer than a window would so take both of a node's places for folds. The answers were right.

Letting the later reader join the run under way would be simpler, but its answer could miss late events that the node had already shown.
So it waits for that run, and then reads only the new windows.

`RollupScenariosTest.readersOfOneRangeShareOneAnswer` found it, and passes unchanged.
