# A node whose group thread hangs goes on taking batches, and answers none

Status: open.

Found by a sweep of the scenarios with other random numbers. In `FailoverScenariosTest.anOwnerWhoseGroupsHangBrieflyKeepsThemButNotIfThatLasts`, a result took 3.5 s, half a minute after the logs had moved. It has not been tried on real processes.

## Cause

A term ends on its own thread. If that hangs, the node still puts batches into the deposed owner's inbox. They get no answer, and keep their credit.
Once that is used up, further batches wait for credit. The node reports this as backpressure, and the heirs hold their windows for up to 3 s.

## A failed attempt

We closed the inbox and forgot the owner on the controller's thread, if the term's own had not come round for 800 ms. The tests still failed. `BatchForwarder`, `OwnerRoutes` and `HeldBatches` run on the group threads too.
A fix must also move those, or refuse batches at the port while a thread hangs.

## Test

Both tests of `HungThreadScenariosTest` are expected to fail.
