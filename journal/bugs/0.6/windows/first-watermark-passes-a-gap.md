# A session's first watermark ended a window although an earlier batch was missing

Status: fixed in 0.6.

Found by `FailoverScenariosTest.machinesThatStallInTurnsLoseNoLog` with one of 41 salts, in the set-up that most of that class shares: a group sealed a window 30 ms before its grace, without a sender.

The sender had just begun to send watermarks, and its second such batch overtook the first. Without watermarks, a missing batch is put down to the window in which the batch before it began.
That is good enough for a mark, but the window then also closed early on it, though the missing batch could have older events. They would have been redated. The client libraries never change over within a session.

At a session's first watermark, its missing batches now count for every open window. `SenderProgressTest.aFirstWatermarkEndsNoWindow...` shows it.
