# A node whose group thread hangs goes on taking batches, and answers none

Status: fixed in 0.7, as the last section tells.

Found by a sweep of the scenarios with other random numbers. In `FailoverScenariosTest.anOwnerWhoseGroupsHangBrieflyKeepsThemButNotIfThatLasts`, a result took 3.5 s, half a minute after the logs had moved. It has not been tried on real processes.

## Cause

A term ends on its own thread. If that hangs, the node still puts batches into the deposed owner's inbox. They get no answer, and keep their credit.
Once that is used up, further batches wait for credit. The node reports this as backpressure, and the heirs hold their windows for up to 3 s.

## A failed attempt

We closed the inbox and forgot the owner on the controller's thread, if the term's own had not come round for 800 ms. The tests still failed. `BatchForwarder`, `OwnerRoutes` and `HeldBatches` run on the group threads too.
A fix must also move those, or refuse batches at the port while a thread hangs.

## Fix

If a term is told to end while its thread is over 800 ms late, the controller's thread waits until the log has an heir. It then forgets the owner, and answers its waiting batches with "moved".
The forwarders of the hung thread hand their pieces to stand-ins on the controller's thread, until it comes round. A piece may so be sent twice, which its group recognises.

Unlike the attempt, this leaves the batches in the inbox. An owner that woke before it was fenced might otherwise seal a window without them.

A thread that runs no group loses no log, so its hang went unnoticed at first. The controller's thread now looks at the forwarders of such threads at each heartbeat, and stands in for one whose pieces have waited for 800 ms and three looks.
The three looks tell a hang from a pause of the whole process. A thread that runs a group is left to the takeover, since it may only be busy, and its work would then slow the heartbeats.

## What remains

- A hung thread whose group no other node can take still holds the pieces that it should forward.
- Batches in an entry that was being written keep their credit.
- While the first group thread hangs, the node announces no held batches and looks for no relay.

Threads of their own for forwarding would mend the first and the last. That changes the path of every batch, and was not tried.

## Cost

During such a hang the controller's thread forwards pieces, as many as the node has credit for. That was not measured.

## Test

In `HungThreadScenariosTest`, `aBatchThatWaitedForTheThreadGoesToTheHeir` and `soDoesOneThatComesAfterTheTakeover` failed without the fix. So did `soDoesOneAtANodeThatHadNoGroupWhenItsThreadsHung` without the second part.
With the first part, 300 seeds of the simulation passed, and so did `anOwnerWhoseGroupsHangBrieflyKeepsThemButNotIfThatLasts` with the salt 321.

## The fix of 0.7

Forwarders, announcements and the search for relays have threads of their own, one for every four of the groups'. The stand-ins are gone. Nothing watches those threads, which run only short tasks.

An inbox now knows all its unanswered batches, so those in an unfinished entry go to the heir too. Without an heir, a thread that has missed 40 looks, or ten seconds, has its batches answered with 503 until it comes round. They stay in the inbox, as before. That group still saves nothing while it hangs.

The cost in speed was not measured. `HungThreadScenariosTest` keeps its three cases, and has `aBatchIsAnsweredWhereverTheHangCatchesIt` and `withoutAnHeirBatchesAreRefusedUntilTheThreadComesRound`.
