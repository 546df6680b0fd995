"""A process that sends for a uWSGI worker in which no thread can run. See journal/bugs/0.6/clients/uwsgi-holds-events.md."""

import contextlib
import pickle
import signal
import socket
import subprocess
import sys
import threading
from dataclasses import astuple, replace
from pathlib import Path
from typing import Any

from ._nodes import ClusterPin
from ._outbox import Stats
from ._sender import Sender
from ._settings import Settings
from ._wire import Event

# For an answer that waits for nothing. The first includes the start of an interpreter.
_ANSWER_S = 10.0
# For the last receipts, if the worker has ended without closing.
_ORPHAN_S = 10.0


class Courier:
    """Stands in front of the worker's own sender, which takes over if the process cannot start, or ends."""

    def __init__(self, own: Sender, settings: Settings, pin: ClusterPin) -> None:
        self._own = own
        self._calling = threading.Lock()
        self._stats = Stats()
        self._running = True
        self._socket, theirs = socket.socketpair()
        self._stream = self._socket.makefile("rwb")
        # Under uWSGI `sys.executable` is the server, and a second interpreter of a worker cannot fork.
        python = Path(sys.base_prefix, "bin", "python%d.%d" % sys.version_info[:2])
        program = f"import sys; sys.path.append({str(Path(__file__).parents[1])!r}); from {__name__} import serve; serve()"
        with theirs, contextlib.suppress(OSError):
            # Kept, since one that is collected while it runs gives a warning.
            self._process = subprocess.Popen([python, "-I", "-S", "-B", "-c", program], stdin=theirs.fileno(), start_new_session=True)
        self._call("start", (settings, pin), 0)

    def add(self, event: Event) -> bool:
        if not self._running:
            return self._own.add(event)
        taken = self._call("add", event, 0)
        if taken is None:
            self._own.outbox.count("unknown")
        return bool(taken)

    def flush(self, timeout: float | None) -> None:
        self._call("flush", timeout, timeout)

    def close(self, timeout: float | None) -> None:
        self._call("close", timeout, timeout)
        with self._calling:
            self._hang_up()

    def stats_with(self, own: Stats) -> Stats:
        self._call("stats", None, 0)
        return Stats(*map(sum, zip(astuple(own), astuple(self._stats))))

    def _call(self, name: str, argument: object, wait: float | None) -> Any:
        """None if the process has ended."""
        with self._calling:
            if not self._running:
                return None
            try:
                self._socket.settimeout(None if wait is None else max(0, wait) + _ANSWER_S)
                pickle.dump((name, argument), self._stream)
                self._stream.flush()
                answer, self._stats = pickle.load(self._stream)
                return answer
            except (OSError, EOFError, pickle.PickleError) as failure:
                self._own.log.warn("has no process to send for it, so an outage holds its events until the next one: %r", failure)
                self._hang_up()
                return None

    def _hang_up(self) -> None:
        self._running = False
        self._stats = replace(self._stats, pending=0, unknown=self._stats.unknown + self._stats.pending)
        with contextlib.suppress(OSError):
            self._stream.close()
        self._socket.close()


def serve() -> None:
    """The process's main function. It ends with its worker, so a signal to all must not end it first."""
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    stream = socket.socket(fileno=0).makefile("rwb")
    _, (settings, pin) = pickle.load(stream)
    sender = Sender(settings, pin)
    taken = False
    with contextlib.suppress(OSError, EOFError, pickle.PickleError):
        while True:
            pickle.dump((taken, sender.outbox.stats()), stream)
            stream.flush()
            name, argument = pickle.load(stream)
            if name == "add":
                taken = sender.add(argument)
            elif name == "flush":
                sender.send_now()
                sender.outbox.await_settled(argument)
            elif name == "close":
                sender.begin_close()
                sender.finish_close(argument)
    sender.begin_close()
    sender.finish_close(_ORPHAN_S)
