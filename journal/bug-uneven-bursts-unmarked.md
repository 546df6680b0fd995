# A window that lacks an irregular sender's burst is not marked

Status: open. Found by a check of [the fix for rare senders](bug-rare-sender-forgotten.md).

Two senders had 1,000 events every 40 s, and knew only a node that was then killed. Each lost burst's window had half of its events, and no mark, in 2 of 2 runs.

- One also sent a single event in each window between its bursts. `Progress.noteSeal` lets the count of a burst fade only through windows without any event.
- The other had skipped one turn. `Coverage.rest` expects a sender only after nine tenths of its longest pause.

No fix was tried. The count could fade in the same way through any smaller window, and a sender could be expected from its shortest recent pause on. Both would mark more whole windows, which must be measured first.

`RosterTest.aClientWithAnEventBetweenItsBurstsOwesWhatItSentBefore` is expected to fail.
