# An idle bookie refused appends while the voters had no quorum

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

With the metadata out of reach, a bookie that got no append for 30 s refused all its ledgers, though every other bookie could be reached. So with windows longer than that, results and their stream would stop until the voters were back.
It came with [a guard against resumed writers](../../terms/resumed-writer.md), and was in no release.

## Cause

Only an append or an answer of the metadata store told a bookie that it was not cut off.

## Fix

It also counts as in touch while bookies on half of the storage machines answer its probes. One that is paused, alone, or on the smaller side of a split still notices.

## Cost

A bookie that reaches half of the machines, but neither the voters nor a writer, no longer refuses that writer's ledger. Where the voters have no quorum and most storage machines are away too, a log that is idle for 30 s still waits for the voters.

## Test

`ResumedWriterTest.anIdleMemberThatLacksOnlyTheVotersWasNotAway`. `aMemberThatWasCutOffForLongTakesNoMoreOfItsLedger` shows that the guard still works.

## Review

Someone else only read the fix. A bookie that was paused still finds that out before it counts any probe, but one on the smaller side of a split in a crowd [did not notice](../storage/split-bookie-seems-in-touch.md). Since that was fixed, it takes answers from more than half of the machines. The test cluster's new clock is the old one unless a test replaces it, so no existing test is weaker.
