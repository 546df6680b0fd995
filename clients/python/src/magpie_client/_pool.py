"""The end of a `with multiprocessing.Pool()` block, which kills the workers although their work is done."""

import contextlib
import functools
import sys
import time
from multiprocessing.process import BaseProcess
from typing import Any

# A job is struck off just after its result has been handed over.
_LAST_JOB_S = 0.1


def let_idle_workers_exit(timeout: float) -> None:
    """Gives the workers of a pool without jobs so long to end by themselves, before `terminate` signals them.

    This leaves the import of the pools' module to the application, since that sets the order of exit handlers.
    """
    start = BaseProcess.start

    @functools.wraps(start)
    def wrap_and_start(process: BaseProcess) -> None:
        _wrap_terminate(timeout)
        start(process)

    setattr(BaseProcess, "start", wrap_and_start)
    _wrap_terminate(timeout)


def _wrap_terminate(timeout: float) -> None:
    pools: Any = sys.modules.get("multiprocessing.pool")
    if not hasattr(pools, "ThreadPool") or hasattr(pools.Pool.terminate, "_ends_idle_workers"):
        return
    terminate = pools.Pool.terminate

    @functools.wraps(terminate)
    def end_and_terminate(pool: Any) -> None:
        try:
            # The pool's fields are private, and only its own process may join its workers.
            with contextlib.suppress(AttributeError, AssertionError):
                if not isinstance(pool, pools.ThreadPool):
                    _end_if_idle(pool, timeout)
        finally:
            terminate(pool)

    setattr(end_and_terminate, "_ends_idle_workers", True)
    pools.Pool.terminate = end_and_terminate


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
