# In a large cluster, the roll call can take a dead node for a silent one

Status: fixed.

## How it showed

Found by a reviewer. In a simulation of nine nodes, one crashed together with four punctual senders. Results came 5.0 s after their windows, where the documents give 3.5 s for a dead node. With five nodes they took 3.5 s.
They were complete and within the 11 s of P60. The wait for a silent node is bounded by 8 s.

## Cause

A question can be lost with the connection to a dead process, so the roll call repeats it every 100 ms. [The tree](../windows/roll-call-asks-every-node.md) does that only for a node that is asked about itself alone.
A relay is asked once, and if that question is lost, it counts as silent. When the simulation was made to refuse every question to a dead node, the nine took 3.5 s too. It loses half of them, which is probably far more than a real network does.

## Fix

While a relay has not answered, it is asked every 100 ms about itself alone. If its port is closed, the next node takes its place at once.
We did not repeat the whole question, because above a silent node each level of the tree would then multiply it by ten.

That left ten questions in a call, and the simulation loses all ten about once in a thousand calls. The test still failed for one or two of 40 seeds, which the author found when another fix changed the course of the runs.
So after the first repeat, a node is now asked every 50 ms. That makes such a loss about 500 times rarer, but does not rule it out.

## Cost

A node whose answer takes over 100 ms gets up to 18 more small questions in each call.

## Test

`RollCallScenariosTest.sendersThatDiedWithARelayHoldAWindowForThreeSecondsAtMost` and `sendersThatDiedWithARelayHoldAWindowOnlyBrieflyThoughManyQuestionsInARowAreLost`.

## Review

A tester who did not write the fix killed three of nine real nodes in turn, each with two punctual senders, 0.6 s before a window's end. Each result was complete after 3.6 s. With a paused node it took 8.0 s, as documented. Whether a killed node was a relay was not checked.

Another tester who did not write the fix repeated that with the more frequent questions. The three kills gave 3.6 to 3.7 s, and the pause 8.1 s. No questions were dropped on purpose. By reading, the first test has kept its seed and limit.
