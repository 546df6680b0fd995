"""Keeps a fork from copying a lock of the resolver or of OpenSSL while a sending thread holds it. No thread of the child would release it."""

import contextlib
import os
import threading
from collections.abc import Iterator

_LONGEST_WAIT = 10.0

_changed = threading.Condition()
_busy_threads: set[int] = set()


@contextlib.contextmanager
def no_fork() -> Iterator[None]:
    """A fork by another thread waits for the end of this block."""
    with _changed:
        _busy_threads.add(threading.get_ident())
    try:
        yield
    finally:
        with _changed:
            _busy_threads.discard(threading.get_ident())
            _changed.notify_all()


def _before() -> None:
    _changed.acquire()
    _changed.wait_for(lambda: _busy_threads <= {threading.get_ident()}, _LONGEST_WAIT)


def _after_in_child() -> None:
    global _changed
    _changed = threading.Condition()
    _busy_threads.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before, after_in_parent=lambda: _changed.release(), after_in_child=_after_in_child)
