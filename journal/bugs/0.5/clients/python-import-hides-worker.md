# A worker of `multiprocessing` lost its last events if its module used the client at import

Status: fixed. Found by an outside test of the clients.

With `forkserver` on Python 3.11 and 3.12, a worker whose module called `stats()` at import saved none of its 100 events, and ended with status 0.

The client arranges its closing at a process's first use. During the import, the child does not know yet that it has a parent, so nothing was arranged, and such a child does not run `atexit`.
The client now also asks `multiprocessing` to call it again when the child's own work begins. That costs nothing.

`test_a_worker_closes_a_client_that_its_module_used_at_import` failed before.
