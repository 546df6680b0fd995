"""A file that shows whether a process lives. The kernel ends the lock with the process, and no stall does."""

import contextlib
import os
import sys
from pathlib import Path

if sys.platform != "win32":
    import fcntl

_descriptors: set[int] = set()
_forks = 0


class Lock:
    def __init__(self, path: Path, draft: Path) -> None:
        """It is locked as the draft, so a lock that is found free under its own name stays free. It raises if another process comes between."""
        self.path = path
        first = path if sys.platform == "win32" else draft
        forks = _forks
        self._descriptor = os.open(first, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
        _descriptors.add(self._descriptor)
        try:
            if forks != _forks:
                raise BlockingIOError("a forked child may share the lock")
            self.user = os.fstat(self._descriptor).st_uid
            if sys.platform != "win32":
                fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                os.rename(draft, path)
        except OSError:
            self._close(first)
            raise

    def release(self) -> None:
        self._close(self.path)

    def _close(self, path: Path) -> None:
        _descriptors.discard(self._descriptor)
        os.close(self._descriptor)
        with contextlib.suppress(OSError):
            os.unlink(path)


def is_held(path: Path) -> bool:
    """It removes one that is not."""
    with contextlib.suppress(FileNotFoundError):
        if sys.platform == "win32":
            try:
                # There an open file cannot be removed.
                os.unlink(path)
            except PermissionError:
                return True
        else:
            with open(path, "rb", buffering=0) as file:
                try:
                    fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                except BlockingIOError:
                    return True
                os.unlink(path)
    return False


def _count_fork() -> None:
    global _forks
    _forks += 1


def _close_inherited() -> None:
    """Or a parent that is killed would seem to live for as long as its child does."""
    while _descriptors:
        with contextlib.suppress(OSError):
            os.close(_descriptors.pop())


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_parent=_count_fork, after_in_child=_close_inherited)
