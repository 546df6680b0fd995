# After a gap of 15 minutes the Kafka bridge stopped, and the way on lost or doubled records

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Four partitions had a batch under way, two of them saved. After 16 minutes the bridge exited and named one partition. `--in-doubt skip` then lost two batches, and `resend` doubled two. A bridge that had all its receipts also stopped when Kafka came back from such a gap.

## Cause

A group forgot an idle session's last batch after 15 minutes. It refused even the withdrawal of an old batch that it could prove unsaved. And `--in-doubt` applied to every partition, though the operator had examined one.

## Fix

A group keeps the outcome of a timed session's last batch, also in its tombstone. It takes the withdrawal of an old batch if it can prove that it never saved it, and the bridge then sends the events under a new number. The bridge's advice is now a decision for one partition, such as `--in-doubt 3=skip`.

Doubt is still possible once 4,096 later sessions of the group have expired. A group cannot keep every session for ever in bounded memory. The bridge then stops, as it promises.

## Cost

A tombstone in a checkpoint has one more field, and takes 52 bytes more for a timed session.

## Test

In `SessionsTest`, `theOutcomeOfATimedSessionsLastBatchIsKnownAtAnyAge` and `anUntimelyBatchIsRefusedButCanBeWithdrawn`. In `KafkaBridgeIT`, `anUnsentPlanIsNeverInDoubtHoweverFarItsNumberIsFromNow` and `aBatchInDoubtStopsTheBridgeUntilAnOperatorDecides`.

## Review

A reviewer read the tombstones for a retry that counts twice or gets a false receipt: after the session begins again, after eviction, in another group of the row, and under a colliding name. None was found, since a tombstone only repeats what the live session would have said for that one number.
