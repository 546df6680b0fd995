# The torture's judge of marks did not know a sender's own faults

Status: fixed in 0.6. The record now says when a sender without watermarks was refused or held up, and the judge allows a minute of marks after that.

`ReleaseIT` failed once on a crowded machine: four complete windows were `cut_short`, and the run had planned no fault. Receipts took up to 1.3 s.
The torture's HTTP senders use no watermarks, repeat batches on purpose, and end without notice. By the rule of 0.6, a repeat that comes over a second after the sender's last new batch is a fault for that sender, and marks a minute.
So does a second in which a group takes no events. The run kept no record of which of the two happened. The judge excused marks only after planned faults, which is stricter than the promise.

The recorder now writes `HeldUp` when such a sender gets 429 or 503, or is still trying a second after it began its last saved batch. Only that excuses more marks, and the rule for short windows is unchanged.
Excusing every repeat would have been simpler, but those senders repeat all the time, so the judge would have checked nothing.
