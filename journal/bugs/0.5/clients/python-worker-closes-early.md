# A Python worker closed its client while its threads still recorded

Status: fixed. Found by two outside tests, of the clients and of the documents' promises.

The target of a `multiprocessing` worker started a thread and returned. Of 300 events, 7 to 10 were saved. If the thread's first event came after the return, its events vanished without a log line.

Such a worker does not run `atexit`, so the client closed in one of its finalizers. Up to Python 3.12 those run before the worker waits for its threads, and one that is registered later never runs.

The finalizer now starts a thread that joins all others but daemons, and then closes. A client that is first used after the finalizers starts that thread itself. Two simpler ways were rejected by reasoning:

- Joining in the finalizer would hang on an idle `ThreadPoolExecutor`, whose threads are told to end only later.
- Starting that thread at the first event would hang a target that joins all threads of its process.

The cost is one thread. A thread that outlives the target, and itself joins every other thread, would wait for it for ever.

In `test_processes.py`, the case of a thread that goes on failed before with all three start methods, and that of a late first event with `fork` and `forkserver`.
