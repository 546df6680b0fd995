# The spool's disk and the application held each other up

Status: fixed in 0.7. Node uses the disk through a process of its own, and gevent through a real thread.

Outside tests found three things. Sixteen password hashes at a time made a kill of Node lose 8 s of events. A gevent application that patched after making its client hung for good. And as the guide admitted, each sync stopped a gevent application, and a disk that hung kept Node from exiting.

## Cause

Node's calls and gzip queued in the application's pool of four threads, and Node joins those threads at its exit. Python made a queue that does not yield before it knew that its thread would be a greenlet.

## Fix

Node sends each call to a child process, and compresses in place; [the decision](../../../decisions/clients/spool-ownership.md) has the options. Python makes its queue and locks with the thread, and under gevent runs the disk's calls in a pool of one thread.
The first version never used that pool, since an empty one is false. Its test found that.

## Cost

One more process for each Node process with a spool.

## Tests

Node's `a busy pool of threads holds up no write`, Python's `test_under_gevent_the_application_runs_while_the_disk_syncs`, and `SpoolRulesIT.aDiskThatHangsCostsNoEventAndKeepsNoProcessFromEnding`.
