"""Warnings, each kind at most once in ten seconds."""

import contextlib
import logging

from ._clock import now_ms

_LOGGER = logging.getLogger("magpie_client")
_GAP_MS = 10_000


class Log:
    def __init__(self, source: str) -> None:
        self._source = source
        self._next_ms: dict[str, int] = {}

    def warn(self, message: str, *values: object) -> None:
        now = now_ms()
        if now >= self._next_ms.get(message, now):
            self._next_ms[message] = now + _GAP_MS
            # A faulty handler must not reach a request, or stop the sender.
            with contextlib.suppress(Exception):
                _LOGGER.warning("Magpie source %s " + message, self._source, *values)
