"""The end of a process whose other exit handlers may still record."""

import atexit
import sys
from collections.abc import Callable


class _Release:
    """CPython lets go of the handlers' arguments once all handlers have run, and while threads still do."""

    action: Callable[[], None] | None = None

    def __del__(self) -> None:
        if self.action:
            self.action()


def at_exit(begin: Callable[[], Callable[[], None]]) -> None:
    """Runs `begin` as an exit handler, and what it returns after those that were registered earlier, and so run later."""
    def handle(release: _Release) -> None:
        end = begin()
        if sys.implementation.name == "cpython":
            release.action = end
        else:
            end()

    atexit.register(handle, _Release())
