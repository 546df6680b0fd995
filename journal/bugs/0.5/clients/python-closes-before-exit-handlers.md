# The Python client closed before other exit handlers had recorded

Status: fixed. Found by a developer who looked for [the Node client's mistake](node-closes-at-before-exit.md) in the other clients. The Java client does not close by itself.

## How it showed

On a real node, with each of Python 3.10 to 3.14, an event was dropped with "it is closed" if it came from:

- an `atexit` handler that was registered before `magpie_client` was imported;
- any `atexit` handler of a spawned worker;
- a worker's finalizer of priority 0 that was older than the client's first use.

## Cause

The client closed in a handler or finalizer of its own, and others run after that.

## Fix

Its `atexit` handler only flushes, which also serves a later handler that calls `os._exit`. It closes when CPython releases the handlers' arguments, which is after the last handler and before threads are stopped. Other interpreters close in the handler, as before.
A spawned worker is left to `atexit`, and a forked one closes in the finalizer with the lowest priority.

## Cost

One more round trip at the exit. The flush and the closing share the ten seconds. The last warning comes after `logging.shutdown`, so a handler that cannot reopen its file misses it. [An earlier one](python-exit-loss-unlogged.md) now comes in time.

## Test

In `test_processes.py`, `test_an_exit_handler_that_is_older_than_the_import_can_still_record`, `test_so_can_those_of_a_spawned_worker` and `test_a_worker_closes_only_after_its_finalizers` failed before. Run again on a real node, all five versions saved every event.
