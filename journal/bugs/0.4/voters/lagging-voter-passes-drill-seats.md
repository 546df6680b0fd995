# A lagging voter passed on the seats of a drill

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

One voter got the disk of a drill in which a seat had passed on. Another had been down since before the copy, so it conflicted with neither side. It believed the drill's handover and told the good voter, which gave up its seat.
The other two and the empty heir then served without 20 committed writes.

## Cause

Seats were judged by the history of whoever told them last, although that voter had only heard of the handover.

## Fix

Each question and answer says which handover the sender's database holds. A handover beyond that is hearsay, and is believed only if the hearer's own database holds it.

## Cost

The lagging voter still believes the drill's disk, so it looks for the wrong voter until its file `voters` is deleted. News of a handover no longer travels through a voter that lacks it.

## Test

`BranchTest.aLaggingVoterDoesNotPassOnTheSeatsOfADrill`.

## Review

Another engineer read the fix, and found no way round it. A lagging voter that the drill has seen in a later epoch [no longer believes its disk](drill-beside-stopped-cluster.md) at all.
