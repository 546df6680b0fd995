# With two copies of three, a resumed writer lost entries beside a link that had been cut

Status: what remains is in [the terms of the guarantees](../../../docs/guide/guarantees.md) since 0.6.

In 0.5.0 it was: partly fixed. It is fixed for cuts and pauses of over five seconds. [Other cases remain](../../decisions/storage/resumes-by-deployment.md#what-remains).

Known since [the first fix](resumed-writer.md), whose proof does not cover it. A review of the known bugs pointed that out.

## How it showed

Three real nodes, and one that is resumed with CRIU. Another's storage port had been shut for 7 s since the snapshot. 224 of 2,236 events with a receipt were in no replay, and seven results differed from it.

## Cause

A member that has missed everything since the snapshot takes the writer's new entries under the old ids. It refused only after 30 s without *any* contact, and reaching the voters counted as that.

A resumed publisher likewise confirmed its old result as the latest on the word of that member, if the third was silent.

## Fix

A member takes no more of a ledger once the connection of its last append has been silent for five seconds (`LinkSpell`). The first entry had guessed that each append would have to prove its age.
It need not: a writer probes its members several times a second on that connection, so the member can time it alone, and no message changes.
A member that has never heard of the ledger has nothing to time. The writer gives that one up after the same five seconds.

The writer must then roll over, which reads the manifest and the marks, and [asks the members](../0.5/storage/resumed-writer-rolls-over.md).

A publisher that has heard only two members now also reads the latest manifest and the marks, and answers 503 if it cannot.

## Cost

A pause or cut of over five seconds, of a writer or a member, costs a roll-over. If the third member is down too, receipts wait for that, and so for the voters. They used to go on.
A bookie does not know how many members a ledger has, so four copies roll over too, without need. While a member of three is down, each confirmation of the latest result reads four documents. None of this was measured.

## Test

In `ResumedWriterTest`: `itAcknowledgesNothingThroughAMemberWhoseLinkWasCut`, `theMarksOfASilentMemberKeepItFromConfirmingItsOldEnd` and `itConfirmsNoEndInASegmentThatOnlyASilentMemberKnowsToBeClosed`. All failed before.
The run with CRIU then kept all 1,868 events.

`oneOfThreeMembersKeepsItFromConfirmingItsOldEnd` had expected a confirmation from two members without the metadata. Its writer now has the metadata, and its member leaves no marks, so it still shows what it did.

## Review

A tester who wrote none of this broke it on three real nodes. One disk fell below its reserve, and a snapshot of 20 s was resumed in 0.3 s: 540 of 6,204 events were lost, and 36 doubled.
We had taken probes as proof that a member misses nothing. But a writer withholds entries from a member that is full or too far behind, and goes on probing it.

The writer now sends such a member an announcement at each tick in which more has become durable, with a rising count. That is the message of a roll-over, which needs no disk and which 0.4.0 knows.
A resumed writer counts too few, and is fenced. The live one can still feed that member when another fails. It costs up to twenty small requests a second for each log and such member.
`ResumedWriterTest.aFullMemberThatWasLeftOutRefusesOnlyAWriterThatHasForgottenThat` failed before, and the tester's script then kept all 6,108 events.
