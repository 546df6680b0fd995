# A worker that stalled for five seconds lost spooled events

Status: fixed in 0.7. The kernel says who owns a spool's files.

An outside test of the clients paused one of two workers for 8 s in an outage. Once its list had retired, it lost every batch that was on its way: 720 events in Python and Node, and up to 7,200 in Java. A barred region did the same.
A review found that in Java one sync of 8 s was enough. The counts were wrong too, since both workers counted the same events.

## Cause

A folder that was untouched for five seconds passed to another worker, with no fence. The woken worker could not send the rest of a withdrawn batch, but called its number settled, and the other then got 409.

## Fix

A lock that ends with the process replaces the lease; see [the decision](../../../decisions/clients/spool-ownership.md).

The first version lost 8,220 events in Java when the outside case was run again. To count the spool's bytes it listed every entry, which opened its own lock, and the close of that channel ended the lock. No test of one process could see that.

## Cost

A stopped process keeps its files for as long as it is stopped. Clients of 0.6.0 do not see the new folders.

## Tests

`SpoolRulesIT.aWorkerThatIsStoppedKeepsItsFiles`, `aStoppedWorkerOfTheLastReleaseLosesNothingToThisOne`, `aSpoolOfRelease060IsDrained`, and `SpoolInterleavingsIT`.
