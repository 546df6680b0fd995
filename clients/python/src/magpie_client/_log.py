"""Warnings, each kind at most once in ten seconds."""

import contextlib
import logging
import threading

from ._clock import now_ms

_LOGGER = logging.getLogger("magpie_client")
_GAP_MS = 10_000
_PATIENCE_S = 0.1

SENDING_THREAD = "magpie-client"


class Log:
    def __init__(self, source: str) -> None:
        self._source = source
        self._next_ms: dict[str, int] = {}

    def warn(self, message: str, *values: object) -> bool:
        """Returns whether it was this warning's turn."""
        now = now_ms()
        if now < self._next_ms.get(message, now):
            return False
        self._next_ms[message] = now + _GAP_MS
        if threading.current_thread().name != SENDING_THREAD or not self._write_aside(message, values):
            self._write(message, values)
        return True

    def _write_aside(self, message: str, values: tuple[object, ...]) -> bool:
        """A signal handler that waits for the sending thread may have interrupted the holder of the log's lock."""
        writer = threading.Thread(target=self._write, args=(message, values), name="magpie-client-log", daemon=True)
        try:
            writer.start()
        except RuntimeError:
            return False
        writer.join(_PATIENCE_S)
        return True

    def _write(self, message: str, values: tuple[object, ...]) -> None:
        # A faulty handler must not reach a request, or stop the sender.
        with contextlib.suppress(Exception):
            _LOGGER.warning("Magpie source %s " + message, self._source, *values)
