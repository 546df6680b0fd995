# The torture's judge of marks did not know a sender's own faults

Status: fixed in 0.6. The record now says when a sender without watermarks was refused or held up, and the judge allows a minute of marks after that.

`ReleaseIT` failed once on a crowded machine: four complete windows were `cut_short`, and the run had planned no fault. Receipts took up to 1.3 s.
The torture's HTTP senders use no watermarks, repeat batches on purpose, and end without notice. By the rule of 0.6, a repeat that comes over a second after the sender's last new batch is a fault for that sender, and marks a minute.
So does a second in which a group takes no events. The run kept no record of which of the two happened. The judge excused marks only after planned faults, which is stricter than the promise.

The recorder now writes `HeldUp` when such a sender gets 429 or 503, or is still trying a second after it began its last saved batch. Only that excuses more marks, and the rule for short windows is unchanged.
Excusing every repeat would have been simpler, but those senders repeat all the time, so the judge would have checked nothing.

## That was the wrong guess for this failure

`ReleaseIT` failed again with quick receipts: one complete window of 2,987 events was marked. One of four runs by hand did the same, and a trace named the senders that had not affirmed it.
They were the torture's own clients with slow clocks, which date their events three hours and half a window in the past. In 0.5.0 they affirmed each window falsely. Now their watermarks stay behind, as promised,
and at 2,000 events a second they have about 5% of the traffic. The judge usually excused that by chance, through other senders' misdated events. Since they are closed without a wait, they probably explain the first failure's empty windows too.

The recorder now states how many events those senders have in a window, and the judge counts them among the untimely ones. The limit of 0.5% and the rule for short windows are unchanged.
So below about 20,000 events a second, a torture with these senders no longer judges needless marks. The simulation and the audit still do.

A reviewer agreed that the old judge was wrong under the new promise, and found the new one looser than it need be. It excuses the sender that is half a window slow even where the grace lets that sender affirm.
It also does not demand the mark where the slow senders have over 2% of the events.

Both are mended. The record now has each slow sender's lag, and the windows into which its receipts put its events. It excuses a mark only if its lag comes within 500 ms of the grace, or a receipt shows that it missed the window.
And a window must be marked, also during faults, if over 2% of its events are those of slow senders that missed it. So a run at a low rate judges every window again: there the marks are needed, and no longer merely excused.
Between about 5,000 and 20,000 events a second these senders have 0.5% to 2% of the events, and either answer passes, as it does for any window that near the limit.
