"""The sockets of the sending thread."""

import codecs
import contextlib
import os
import selectors
import socket
import ssl
from collections import deque
from collections.abc import Callable, Iterator

from . import _wire
from ._clock import ClusterClock, now_ms
from ._fork import no_fork
from ._settings import Address, Credentials

# Not epoll, whose state a forked child would share.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)
_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)

# Or the sending thread would import it at its first lookup, and a fork could copy the half-made module.
codecs.lookup("idna")


class Link:
    """A connection to a node that has greeted. Only making it blocks, and each step of that for at most the timeout."""

    def __init__(self, node: Address, credentials: Credentials | None, timeout_ms: int, last_clock: ClusterClock | None) -> None:
        self._pid = os.getpid()
        self._received = bytearray()
        self.quiet_ms = 0
        self.unwritten: deque[memoryview] = deque()
        self.socket = _dial(node, timeout_ms)
        try:
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.socket.setblocking(False)
            if credentials:
                with no_fork():
                    self.socket = secured = credentials.context().wrap_socket(self.socket, server_hostname=node.host, do_handshake_on_connect=False)
                self._complete(secured.do_handshake, now_ms() + timeout_ms)
            self.unwritten.append(memoryview(_wire.opening(credentials.token() if credentials else None)))
            asked_at_ms = now_ms()
            while self.unwritten:
                self._complete(self._send, now_ms() + timeout_ms)
            while not (first := _wire.take_reply(self._received)):
                self._complete(self._receive, now_ms() + timeout_ms)
            if isinstance(first, _wire.Answer):
                raise ConnectionError(first.detail)
            self.greeting = first
            self.round_trip_ms = now_ms() - asked_at_ms
            self.clock = ClusterClock(first.time_ms, asked_at_ms, now_ms(), last_clock)
        except BaseException:
            self.close()
            raise

    def write(self) -> None:
        """Writes as much as the socket takes now."""
        with contextlib.suppress(*_WOULD_BLOCK):
            while self.unwritten:
                with no_fork():
                    self._send()

    def replies(self) -> Iterator[_wire.Greeting | _wire.Answer]:
        """Those that have come."""
        while True:
            while reply := _wire.take_reply(self._received):
                yield reply
            try:
                with no_fork():
                    self._receive()
            except _WOULD_BLOCK:
                return

    def await_ready(self, until_ms: int) -> None:
        """Until there is something to read, or room to write."""
        with _Selector() as selector:
            selector.register(self.socket, selectors.EVENT_READ | (selectors.EVENT_WRITE if self.unwritten else 0))
            selector.select((until_ms - now_ms()) / 1000)
        end_if_forked(self._pid)

    def _send(self) -> None:
        end_if_forked(self._pid)
        self.unwritten[0] = self.unwritten[0][self.socket.send(self.unwritten[0]):]
        if not self.unwritten[0]:
            self.unwritten.popleft()

    def _receive(self) -> None:
        data = self.socket.recv(1 << 16)
        if not data:
            raise ConnectionError("it closed the connection")
        self._received += data

    def _complete(self, step: Callable[[], None], until_ms: int) -> None:
        """Tries until the step succeeds. No fork is held up while it waits for the node."""
        while True:
            try:
                with no_fork():
                    return step()
            except _WOULD_BLOCK as blocked:
                writes = self.unwritten or isinstance(blocked, ssl.SSLWantWriteError)
            with _Selector() as selector:
                selector.register(self.socket, selectors.EVENT_WRITE if writes else selectors.EVENT_READ)
                if not selector.select((until_ms - now_ms()) / 1000):
                    raise TimeoutError("it did not greet")
            end_if_forked(self._pid)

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
        end_if_forked(self._pid)
        if any(key.fileobj is self._reader for key, _ in ready):
            self._reader.recv(4096)

    def close(self) -> None:
        self._writer.close()
        self._reader.close()


def _dial(node: Address, timeout_ms: int) -> socket.socket:
    """Tries each of the node's addresses. Only the lookup holds up a fork."""
    with no_fork():
        addresses = socket.getaddrinfo(node.host, node.port, socket.AF_UNSPEC, socket.SOCK_STREAM)
    failure = OSError("it has no address")
    for family, kind, protocol, _, address in addresses:
        try:
            with contextlib.ExitStack() as unless_connected:
                connection = unless_connected.enter_context(socket.socket(family, kind, protocol))
                connection.settimeout(timeout_ms / 1000)
                connection.connect(address)
                unless_connected.pop_all()
                return connection
        except OSError as error:
            failure = error
    raise failure


def end_if_forked(pid: int) -> None:
    """Under gevent the sending thread is a greenlet, which lives on in a forked child."""
    if os.getpid() != pid:
        raise SystemExit
