"""The end of a `with multiprocessing.Pool()` block, which kills the workers although their work is done."""

import contextlib
import functools
import multiprocessing.pool
import time
from typing import Any

# A job is struck off just after its result has been handed over.
_LAST_JOB_S = 0.1


def let_idle_workers_exit(timeout: float) -> None:
    """Gives the workers of a pool without jobs so long to end by themselves, before `terminate` signals them."""
    terminate = multiprocessing.pool.Pool.terminate

    @functools.wraps(terminate)
    def end_and_terminate(pool: multiprocessing.pool.Pool) -> None:
        try:
            # The pool's fields are private, and only its own process may join its workers.
            with contextlib.suppress(AttributeError, AssertionError):
                if not isinstance(pool, multiprocessing.pool.ThreadPool):
                    _end_if_idle(pool, timeout)
        finally:
            terminate(pool)

    setattr(multiprocessing.pool.Pool, "terminate", end_and_terminate)


def _end_if_idle(pool: Any, timeout: float) -> None:
    began = time.monotonic()
    workers = [worker for worker in list(pool._pool) if worker.is_alive()]
    while workers and pool._cache:
        if time.monotonic() > began + _LAST_JOB_S:
            return
        time.sleep(0.001)
    pool.close()
    for worker in workers:
        worker.join(max(0, began + timeout - time.monotonic()))
