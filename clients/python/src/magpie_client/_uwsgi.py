"""uWSGI without threads, its default before 2.0.27. An idle process then keeps the interpreter's lock, and the sending thread stands still.

So the first event of a process does what `--enable-threads` does at the start. That takes private symbols of the server, but only
of releases that will never change again. Where it cannot be done, a `Courier` sends, and without that `record` lets the thread run.
See journal/bugs/0.6/clients/uwsgi-holds-events.md.
"""

import sys
import threading
import time
from typing import Any, Protocol

_YIELD_S = 0.0001
_IN_RECORD_S = 0.25
# The plugin's state has its functions for the lock among so many words.
_STATE_WORDS = 128


class _Sender(Protocol):
    def send_now(self) -> None: ...
    def has_written_all(self) -> bool: ...
    def is_in_trouble(self) -> bool: ...


_server: Any = sys.modules.get("uwsgi")
_switching = threading.Lock()

is_server = hasattr(_server, "opt")
# With an event loop in Python, a worker idles without the lock.
stops_threads: bool = is_server and not _server.has_threads and not {"gevent", "asyncio", "tornado"} & _server.opt.keys()


def let_threads_run() -> None:
    global stops_threads
    # A fork may copy this lock while it is held, so nobody waits for it.
    if _switching.acquire(blocking=False):
        try:
            stops_threads = not _enable_threads()
        except (AttributeError, ImportError, OSError):
            return  # This build hides its symbols. The lock stays held, so that nobody tries again.
        _switching.release()


def _enable_threads() -> bool:
    import ctypes

    class Option(ctypes.Structure):
        _fields_ = [("name", ctypes.c_char_p), ("type", ctypes.c_int), ("shortcut", ctypes.c_int), ("help", ctypes.c_char_p),
                    ("parse", ctypes.c_void_p), ("value", ctypes.POINTER(ctypes.c_int))]

    server: Any = ctypes.PyDLL(None)
    fake, real = (ctypes.cast(function, ctypes.c_void_p).value for function in (server.gil_fake_get, server.gil_real_get))
    state = ctypes.cast(server.up, ctypes.POINTER(ctypes.c_void_p))
    # Another interpreter of this process may have done it, and a second time would make forks hang.
    get_lock = next((state[i] for i in range(_STATE_WORDS) if state[i] in (fake, real)), None)
    if get_lock != fake:
        return get_lock == real

    enable_threads = server.uwsgi_python_enable_threads
    server.uwsgi_opt_get.restype = ctypes.POINTER(Option)
    threads, fork_hooks = map(server.uwsgi_opt_get, (b"enable-threads", b"py-call-uwsgi-fork-hooks"))
    if fork_hooks:
        # With the hooks on, the call would return without the lock. Without them, a later fork could copy the lock while our thread holds it.
        fork_hooks[0].value[0] = 0
        enable_threads()
        fork_hooks[0].value[0] = threads[0].value[0] = 1
    elif _server.worker_id():
        enable_threads()
    return bool(fork_hooks or _server.worker_id())


def await_written(sender: _Sender) -> None:
    """The caller waits until its event has left. It does not wait for a receipt, or for a cluster in trouble."""
    sender.send_now()
    deadline = time.monotonic() + _IN_RECORD_S
    time.sleep(_YIELD_S)
    while not (sender.has_written_all() or sender.is_in_trouble()) and time.monotonic() < deadline:
        time.sleep(_YIELD_S)
