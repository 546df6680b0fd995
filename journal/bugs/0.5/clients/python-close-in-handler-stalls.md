# Python's `close()` in a signal handler could stall, and drop what was pending

Status: fixed. Found by an outside test of the clients.

A loop over `record` and `stats()` was closed from a handler of SIGALRM. One run of six waited ten seconds, and dropped 2,990 events in a healthy cluster.

The handler had interrupted its own thread inside the outbox's lock. `close` then waited for the sending thread, which needs that lock. It now waits on the lock's own condition, and that releases every hold of the thread. That costs nothing.

A check of that fix found the same with the lock of the application's log. The sending thread now writes each warning through a thread of its own, and waits only 0.1 s for that.

`test_close_in_a_signal_handler_does_not_hold_up_the_sending_thread` failed before.
