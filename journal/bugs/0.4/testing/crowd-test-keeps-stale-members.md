# A test waited for connections to members that the writer had left

Status: fixed.

## How it showed

Found by a full run of the tests at commit 8fdb9e89. `CrowdTest.aWriterIsConnectedToItsMembersAloneAndOneThatBreaksButStaysPresentIsReplaced` waited a minute in vain for the writer to be connected to its members alone.

## Cause

The test was wrong. It noted the members once, and then waited for the other connections to close, which takes five seconds. If a member is silent for a second meanwhile, the writer rightly moves to other members, and is never again connected to just the first ones.

With one member's link held for 1.5 or 3 s, that happened in four runs of four, and the writer was then connected to exactly its new members. With 0.7 s or less it happened in none of eight.
The failed run did not record the members, so that it had this cause is an inference.

## Fix

The test still demands connections to the first members alone, unless it has seen one of them be unfit. Only then do the members of the moment count. Its limits and its load are unchanged, and a failure now names the members and the connections.

## Cost

None.

## Test

That one.

## Review

Someone who did not write the change read a first replacement, which allowed any move. That reader found the old test wrong and the replacement less strict, and proposed the present rule, but has not seen it.
The reader also named another possible cause, which nobody has reproduced: `Health` hangs up only on nodes that it has probed since, so a request that comes just after that could leave a connection open.
The present form passed twelve runs, in ten of which a link was held for 0.9 to 3 s. It looks every 10 ms, so on a starved machine it could miss a short spell of unfitness.

## It failed again

In a full run at d8a60954 the writer had moved from a, b, e to b, c, d and was connected to just those, but the test had seen no member unfit. That fits the gap named above: a silence of just over a second makes a member unfit for only a moment.
It did not show in 24 runs side by side, nor in 60 with the whole process stopped for 1.2 s again and again. With twelve at a time on one core, one run moved without the test seeing a reason, and every roll-over there had an unfit member. That the full run had this cause is again an inference.
The test now also measures the silence itself. It allows a move once a member has not been seen answering for 850 ms, which is the second less the 150 ms for which an answer counts as fresh.
That is slightly weaker, as its reviewer noted: a stall of the test's own thread for so long now excuses any move. Nor does it cover a member that was unfit before the test began to look.

## And a third time

It failed in the same way on four overloaded cores. Reading then showed a cause that needs no unfit member. The fixture waited until each node took itself to be up, and in a crowd that is presumed at once.
So the writer could choose a bookie that had not begun its run yet. That one then refuses the older ledger, and the writer rightly moves. The fixture now waits until each bookie runs. The test is unchanged, and that the failed runs had this cause is once more an inference.
