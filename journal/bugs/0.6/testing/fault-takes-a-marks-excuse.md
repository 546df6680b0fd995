# A fault took away the torture's excuse for an earlier mark

Status: open. The change below was taken back, since it excuses more than the judge did. It is kept as [a patch](fault-takes-a-marks-excuse.patch), and the false alarm can recur.

`TortureIT.keepsEveryPromiseWithLargeEntriesOnBadDisks` failed once: a window of 81,993 events lacked none, and was `cut_short`. It was shown 0.3 s before a power cut.

The fourteen windows before it were marked too, and passed. The torture's HTTP senders have no watermarks and misdate events on purpose, and by the documented rule such a sender affirms nothing. They had about 2% of the events.
The judge excuses a mark if misdated events, with 200 for the slow clocks, are over 0.5% of the window, here 410. But those senders make a window's misdated events up to three windows after it, and the power cut stopped them. The earlier windows had 268 to 382, and this one 188.

If a fault begins in those three windows, the judge now takes the count of three windows earlier, if that is more. The record of the failed run then passes. `CheckerTest` has this case, and two in which the mark must still be found.

The margin stays thin: 468 against 410 in the closest ordinary window. It would be better to count all events of the senders that did not affirm a window, as the cluster does.
