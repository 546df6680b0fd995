# A Python client that was passed to a worker was never closed there

Status: fixed. Found by an outside test of the clients.

With the client as an argument of a pool's tasks, 10 or 20 of 100 events were saved, and nothing was logged. Each task also left a thread and a session behind.

Unpickling skipped `__init__`, which alone registered a client for the exit. A client now has a random key, and `__reduce__` finds or registers the process's one open client with that key.
Refusing to be pickled would have been shorter, but would have broken programs that close their copy. Now a task that closes the client closes it for its whole worker, until the next task brings it again.

`test_a_worker_has_one_copy_of_a_passed_client_and_closes_it` failed before with all three start methods.
