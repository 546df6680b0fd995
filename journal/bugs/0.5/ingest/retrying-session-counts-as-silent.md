# A retry just before a takeover does not end a session's silence

Status: fixed.

## How it showed

Found by a tester of the clients, on real nodes. A sender repeated a saved batch every 5 s. After 15 minutes it got 409, "too old to tell", although it had never been silent (P17, P18). Nothing was lost or counted twice.
By reading, it matters where a source spans groups and one of them refuses for over 15 minutes. The others then forget the batch that the sender keeps retrying, and it can be neither completed nor withdrawn.

## Cause

A session's age was counted from its last new batch. A retry is answered from the table of sessions and leaves no trace in the log, from which that table is made.

## Fix

The owner notes a retry in its table, which ends the session's silence. Checkpoints carry that to the next owner. A large table is written rarely, so a retry makes a checkpoint due five minutes after the last.
An owner that has missed a retry only forgets sooner, which is always safe. A sender that keeps retrying now keeps its receipt, also through takeovers.
A try with other events under a used number does not count. The first version counted it, and `RegionScenariosTest` objected. The bridge sends such tries, but its timed sessions keep their last batch anyway.

That left a takeover between a retry and the next checkpoint, which forgot the retry. From format 10 on, a retry that ends a silence gets an entry of the kind `RETRIES` before it is answered. The early checkpoint remains for format 9, and for disks without room.
A checkpoint at every seal would only have shortened the gap, and let a sender multiply what is written. Restarting all silences at a takeover would let frequent takeovers keep sessions for ever.

## Cost

A session's names are logged at most once in a window, which is less than an empty batch takes. A session that keeps retrying does not expire.

## Test

`RetryScenariosTest.aSessionThatKeepsRetryingIsNotSilent` and `CheckpointTest.retriesReachTheNextOwnerHoweverLargeTheTableIs` failed before the fix. `CheckpointTest.aRetryJustBeforeATakeoverCountsToo` and `RetryScenariosTest.theNextOwnerKnowsOfARetryThatNoSealHasFollowed` fail unless retries get their entry.
`RetryScenariosTest.aReceiptRepeatsForFifteenMinutesAndThenTheRetryIsRefused` expected a refusal half a minute after a retry, which was this bug. It now checks the same two moments with two sessions.

## Review

A tester who did not write the fix ran three real nodes for 16 minutes, and killed each once. Sessions that sent only retries or withdrawals of a saved batch kept their receipt, and so did one with a single retry after two minutes.
A silent session and one that sent other events got 409, and each event counted once. The table was small, so the checkpoint after five minutes was only read.
The changed `aReceiptRepeatsForFifteenMinutesAndThenTheRetryIsRefused` is as strict as before. It checks the same two moments, and the refusal still comes from the next owner.
