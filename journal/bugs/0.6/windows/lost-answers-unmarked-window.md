# When answers to senders were lost, a window was published empty and unmarked

Status: fixed in 0.6, where [`cut_short` follows from facts](../../../decisions/windows/cut-short-from-facts.md).

In 0.5.0 it was: partly fixed.

Found by the outside check of 0.4.0, and traced by an outside test with recorded fault runs.

## How it showed

For 35 s, all that 24 clients sent reached the nodes, but no answer came back. Two windows were marked. The third had none of its 2,400 events, and was not.

## Cause

A client that hears nothing connects again, and sends no batch until it is greeted. An HTTP sender repeats a saved batch, which leaves no entry. Either way the groups heard nothing, and after two windows took the senders to have ended.

## Fix

A connection that was greeted and ends without a batch is reported like a request that was refused unread, and puts all senders in doubt. A sender that only repeats batches puts itself in doubt.

With windows of a second or two, the two marked windows can be over before a client gives its first greeting up. No node can tell it from a dead one until then, so the windows in between are still unmarked. Marking them would break the promise that a dying sender marks two.

A sender that had been taken to have ended did not owe even when it then repeated a batch. Now it does.

This is part of [the one rule](../../../superseded/cut-short-by-one-rule.md), where the costs and the failed attempts are.

## Why no rule marks the rest

Take a sender with watermarks that posts one batch at a time, and gives a request 10 s. A node saves a batch and writes the answer.

- In the first run the answer is lost beyond the node's own link, as in a proxy. The sender goes on recording, and tries again after 10 s.
- In the second the answer arrives, and the sender's machine then loses power.

In both, the connection stays open and silent, so all nodes see the same for 10 s. The second run is promised to mark two windows, and the first needs a mark on each. With windows of 5 s or more the two cover that time, and with shorter ones the promises conflict.
We looked at two ways out, and built neither. To mark for a fixed time gives up the second promise, and only moves the limit to senders with a longer timeout.
To report a greeted connection before it ends would help only the client libraries, which give a connection up within 4 s, and would put all senders in doubt for each client that connects before it has events.

## Test

`CutShortScenariosTest.sendersThatGetNoAnswersMarkWindowsForAsLongAsTheyTry`. The simulation has no sockets, so the port's part was checked by repeating the first case on real nodes.

In `UnevenSendersScenariosTest`, `aSenderThatSeemedToHaveEndedOwesAgainOnceItRepeatsABatch` failed before, and `shortWindowsAreMarkedUntilASenderWhoseAnswerWasLostTriesAgain` is expected to fail.
