"""uWSGI without threads, its default before 2.0.27. An idle worker then keeps the interpreter's lock, and the sending thread stands still.

So a worker lets that thread run before it falls idle: in the server's hook after each request, or else in `record`.
"""

import select
import sys
import time
from collections.abc import Callable
from typing import Any, Protocol

_POLL_MS = 1
_YIELD_S = 0.0001
_IN_REQUEST_S = 0.25
_AFTER_REQUEST_S = 1.0
_AFTER_REQUEST_IN_OUTAGE_S = 0.1


class _Sender(Protocol):
    def send_now(self) -> None: ...
    def has_written_all(self) -> bool: ...
    def has_pending(self) -> bool: ...
    def is_in_trouble(self) -> bool: ...
    def is_in_outage(self) -> bool: ...


_server: Any = sys.modules.get("uwsgi")
_hook_runs = False

# With an event loop in Python, a worker idles without the lock.
STOPS_THREADS: bool = hasattr(_server, "opt") and not _server.has_threads and not {"gevent", "asyncio", "tornado"} & _server.opt.keys()


def after_each_request(senders: Callable[[], list[_Sender]]) -> None:
    """The server reads its hook once, when the application has loaded. So this may come too late, or be overwritten."""
    former = getattr(_server, "after_req_hook", None)

    def hook() -> None:
        global _hook_runs
        _hook_runs = True
        try:
            if former:
                former()
        finally:
            _send_while_idle([sender for sender in senders() if sender.has_pending()])

    _server.after_req_hook = hook


def after_record(sender: _Sender) -> None:
    """Where the hook does not run, the request waits until its event has left. It does not wait for a receipt, or for a cluster in trouble."""
    if not _hook_runs:
        sender.send_now()
        deadline = time.monotonic() + _IN_REQUEST_S
        time.sleep(_YIELD_S)
        while not _has_done_its_best(sender) and time.monotonic() < deadline:
            time.sleep(_YIELD_S)


def _send_while_idle(senders: list[_Sender]) -> None:
    """The response is complete. The events must leave, but their receipts are awaited only until the next connection comes."""
    if not senders:
        return
    listeners = select.poll()
    for listener in _server.sockets:
        listeners.register(listener, select.POLLIN)
    for sender in senders:
        sender.send_now()
    deadline = time.monotonic() + (_AFTER_REQUEST_IN_OUTAGE_S if all(sender.is_in_outage() for sender in senders) else _AFTER_REQUEST_S)
    while any(sender.has_pending() for sender in senders) and time.monotonic() < deadline:
        if listeners.poll(_POLL_MS):
            time.sleep(_YIELD_S)
            if all(map(_has_done_its_best, senders)):
                return


def _has_done_its_best(sender: _Sender) -> bool:
    return sender.has_written_all() or sender.is_in_trouble()
