"""The sockets of the sending thread."""

import contextlib
import os
import selectors
import socket
import ssl
from collections import deque
from collections.abc import Iterator

from . import _wire
from ._clock import ClusterClock, now_ms
from ._settings import Address, Credentials

# Not epoll, whose state a forked child would share.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)
_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)


class Link:
    """A connection to a node that has greeted. Only making it blocks, and each step of that for at most the timeout."""

    def __init__(self, node: Address, credentials: Credentials | None, timeout_ms: int) -> None:
        self._pid = os.getpid()
        self._received = bytearray()
        self.unwritten: deque[memoryview] = deque()
        self.socket = socket.create_connection((node.host, node.port), timeout_ms / 1000)
        try:
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if credentials:
                self.socket = credentials.context().wrap_socket(self.socket, server_hostname=node.host)
            opening = _wire.opening(credentials.token() if credentials else None)
            asked_at_ms = now_ms()
            self.socket.sendall(opening)
            first = next(self.replies())
            if isinstance(first, _wire.Answer):
                raise ConnectionError(first.detail)
            self.greeting = first
            self.round_trip_ms = now_ms() - asked_at_ms
            self.clock = ClusterClock(first.time_ms, asked_at_ms, now_ms())
            self.socket.setblocking(False)
        except BaseException:
            self.close()
            raise

    def write(self) -> None:
        """Writes as much as the socket takes now."""
        with contextlib.suppress(*_WOULD_BLOCK):
            while self.unwritten:
                _end_if_forked(self._pid)
                self.unwritten[0] = self.unwritten[0][self.socket.send(self.unwritten[0]):]
                if not self.unwritten[0]:
                    self.unwritten.popleft()

    def replies(self) -> Iterator[_wire.Greeting | _wire.Answer]:
        """Those that have come."""
        while True:
            while reply := _wire.take_reply(self._received):
                yield reply
            try:
                data = self.socket.recv(1 << 16)
            except _WOULD_BLOCK:
                return
            if not data:
                raise ConnectionError("it closed the connection")
            self._received += data

    def close(self) -> None:
        # A forked child may hold the socket too, so closing it would not end the connection.
        if os.getpid() == self._pid:
            with contextlib.suppress(OSError):
                self.socket.shutdown(socket.SHUT_RDWR)
        self.socket.close()


class Waiter:
    """Lets the sending thread sleep until its link is ready, or another thread wakes it."""

    def __init__(self) -> None:
        self._pid = os.getpid()
        self._reader, self._writer = socket.socketpair()
        self._reader.setblocking(False)
        self._writer.setblocking(False)

    def wake(self) -> None:
        with contextlib.suppress(OSError):
            self._writer.send(b"\0")

    def wait(self, until_ms: int, link: Link | None) -> None:
        with _Selector() as selector:
            selector.register(self._reader, selectors.EVENT_READ)
            if link:
                selector.register(link.socket, selectors.EVENT_READ | (selectors.EVENT_WRITE if link.unwritten else 0))
            ready = selector.select((until_ms - now_ms()) / 1000)
        _end_if_forked(self._pid)
        if any(key.fileobj is self._reader for key, _ in ready):
            self._reader.recv(4096)

    def close(self) -> None:
        self._writer.close()
        self._reader.close()


def _end_if_forked(pid: int) -> None:
    """Under gevent the sending thread is a greenlet, which lives on in a forked child."""
    if os.getpid() != pid:
        raise SystemExit
