"""The end of a forked child of multiprocessing, which does not run atexit."""

import contextlib
import sys
import threading
from collections.abc import Callable

_THREAD_NAME = "magpie-client-exit"


def at_worker_exit(action: Callable[[], None]) -> None:
    """In such a child, runs the action once the target, the finalizers and all threads but daemons have ended."""
    util = sys.modules.get("multiprocessing.util")
    if util and sys.modules["multiprocessing"].parent_process():
        if _is_spawned():
            return
        util.Finalize(None, _finalize, (action,), exitpriority=-sys.maxsize)
        if util.is_exiting():
            _start_waiting(action)
    elif util:
        # A child that is still importing its main module does not know its parent yet.
        util.register_after_fork(action, at_worker_exit)


def _is_spawned() -> bool:
    """Such a child ends as any program does. A forked one may have changed the method since, or have inherited the argument."""
    multiprocessing = sys.modules["multiprocessing"]
    method: object = getattr(multiprocessing.current_process(), "_start_method", None) or multiprocessing.get_start_method(allow_none=True)
    return method == "spawn" and "--multiprocessing-fork" in sys.orig_argv


def _finalize(action: Callable[[], None]) -> None:
    """Up to Python 3.12 threads may still run. It cannot join them, since those of a pool are told to end only later."""
    if not (_working_threads() and _start_waiting(action)):
        action()


def _start_waiting(action: Callable[[], None]) -> bool:
    try:
        threading.Thread(target=_run_last, args=(action,), name=_THREAD_NAME, daemon=False).start()
    except RuntimeError:
        return False
    return True


def _run_last(action: Callable[[], None]) -> None:
    threads = [threading.main_thread()]
    while threads:
        # One that is only just starting cannot be joined yet.
        with contextlib.suppress(RuntimeError):
            threads[0].join()
        threads = _working_threads()
    action()


def _working_threads() -> list[threading.Thread]:
    return [thread for thread in threading.enumerate() if not thread.daemon and thread is not threading.main_thread() and thread.name != _THREAD_NAME]
