"""The public client, and its life across forks and at exit."""

import contextlib
import functools
import os
import time
import uuid
from collections.abc import Callable, Iterable, Mapping

from . import _uwsgi
from ._courier import Courier
from ._exit import at_exit
from ._folder import stem_of
from ._labels import LabelCache, Labels, Value, checked_amount
from ._nodes import ClusterPin
from ._outbox import Stats
from ._pool import let_idle_workers_exit
from ._sender import Sender
from ._settings import Credentials, FilePath, Settings, parse_url
from ._signals import before_own_signal
from ._wire import LATENCY_LIMIT_US, MAX_NAME_BYTES, NO_LABELS, TIME_LIMIT_MS, Details, Event
from ._worker import at_worker_exit

_TIMEOUT = 10.0

_open_clients: "dict[uuid.UUID, Client]" = {}


class Client:
    """Sends one source's events to a Magpie cluster.

    Share it between threads. Each process that inherits it, or is passed it, gets a session, a buffer and counts of its own.
    A process that exits normally first closes its clients.

    Args:
        source: The name of this server.
        urls: Any nodes that take events. The client learns of the others from them.
        cluster: The id of the only cluster to send to, as `magpie status` prints it. By default, the first that greets.
        ca: For https, a PEM file of the authorities to trust. By default MAGPIE_CA, or else the system's.
        token: For https, a token with the ingest scope. By default MAGPIE_TOKEN.
        token_file: Or a file that holds it, which may be replaced later. By default MAGPIE_TOKEN_FILE.
        max_pending: While so many events have no receipt, new ones are dropped.
        batch_interval: The seconds between batches. One also goes at each window's end.
        discover_nodes: With False, only the given URLs are used, as behind a load balancer.
        labels: For every event, such as its version. As in `record`, a bad one is left out.
        spool: A folder for events that have no receipt after two seconds, or at the close. This process or a later one sends them. Processes may share it.
        spool_bytes: The most that this source's files there may take.

    Raises:
        ValueError: If a setting is wrong, or a file cannot be read.
    """

    def __init__(
        self,
        source: str,
        urls: str | Iterable[str],
        *,
        cluster: str | None = None,
        ca: FilePath | None = None,
        token: str | None = None,
        token_file: FilePath | None = None,
        max_pending: int = 200_000,
        batch_interval: float = 0.5,
        discover_nodes: bool = True,
        labels: Mapping[str, Value] | Labels | None = None,
        spool: FilePath | None = None,
        spool_bytes: int = 1 << 30,
    ) -> None:
        _name("source", source)
        nodes = [parse_url(url) for url in ([urls] if isinstance(urls, str) else urls)]
        if len({node.scheme for node in nodes}) != 1:
            raise ValueError("a client needs the URL of at least one node, and all must be http or all https")
        if not isinstance(max_pending, int) or max_pending < 1:
            raise ValueError("max_pending must be a whole number above zero")
        if not isinstance(batch_interval, (int, float)) or not 0.001 <= batch_interval <= 86_400:
            raise ValueError("batch_interval must be 0.001 to 86400 seconds")
        if not isinstance(spool_bytes, int) or spool_bytes < 1:
            raise ValueError("spool_bytes must be a whole number above zero")
        credentials = Credentials(ca, token, token_file) if nodes[0].scheme == "https" else None
        settings = Settings(
            source, nodes, credentials, max_pending, round(batch_interval * 1000), discover_nodes, LabelCache(labels),
            stem_of(spool, source) if spool else None, spool_bytes)
        self._register(uuid.uuid4(), settings, ClusterPin(cluster), False)
        # uWSGI forks without Python's hooks, so there the first event starts all threads.
        if spool and not _uwsgi.is_server and (own := self._sender().spool):
            own.check()

    def _register(self, key: uuid.UUID, settings: Settings, pin: ClusterPin, closed: bool) -> "Client":
        """Returns the client that this process has under the key, which may be an earlier one."""
        self._key = key
        self._settings = settings
        self._has_labels = settings.labels.common != (NO_LABELS, ())
        self._pin = pin
        self._closed = closed
        # By process id, since servers such as uWSGI fork without telling Python.
        self._senders: dict[int, Sender] = {}
        self._couriers: dict[Sender, Courier] = {}
        return self if closed else _open_clients.setdefault(key, self)

    def __reduce__(self) -> "tuple[Callable[..., Client], tuple[object, ...]]":
        """However often a process is passed this client, it has one copy, which its exit closes."""
        return _unpickle, (self._key, self._settings, self._pin, self._closed)

    def record(
        self,
        merchant: str,
        region: str,
        latency_us: float,
        failed: bool = False,
        *,
        time_ms: float | None = None,
        labels: Mapping[str, Value] | Labels | None = None,
        amount: int | None = None,
        unit: str | None = None,
    ) -> bool:
        """Buffers a request that ended just now, or at `time_ms` since 1970. It never raises, and never waits for a receipt or for room.

        The event has the client's labels and these, eight at most. A bad label or amount is left out, and counted as `ignored`.

        Returns False if the event will not be sent: it is invalid, the buffer is full, or the client is closed.
        """
        sender = self._senders.get(os.getpid()) or self._sender()
        try:
            event = (
                time.monotonic_ns() // 1_000_000,
                None if time_ms is None else _number("time_ms", time_ms, 1 - TIME_LIMIT_MS, TIME_LIMIT_MS),
                _name("merchant", merchant),
                _name("region", region),
                _number("latency_us", latency_us, 0, LATENCY_LIMIT_US),
                failed if type(failed) is bool else _flag(failed),
                time.time_ns() // 1_000_000,
                None if labels is None and amount is None and unit is None and not self._has_labels else self._details(sender, labels, amount, unit))
        except Exception as fault:
            sender.outbox.count("invalid")
            sender.log.warn("drops an event: %s", fault)
            return False
        return self._add_without_threads(sender, event) if _uwsgi.stops_threads else sender.add(event)

    def _details(self, sender: Sender, labels: Mapping[str, Value] | Labels | None, amount: int | None, unit: str | None) -> Details:
        spelt, faults = self._settings.labels.common if labels is None else self._settings.labels.check(labels)
        if faults:
            sender.outbox.ignore(len(faults), faults[0])
        if amount is not None or unit not in (None, ""):
            try:
                return spelt, *checked_amount(amount, unit)
            except ValueError as fault:
                sender.outbox.ignore(1, fault)
        return spelt, 0, None

    def _add_without_threads(self, sender: Sender, event: Event) -> bool:
        _uwsgi.let_threads_run()
        if _uwsgi.stops_threads and not self._closed and sender not in self._couriers:
            with contextlib.suppress(OSError):
                self._couriers.setdefault(sender, Courier(sender, self._settings, self._pin))
        return self._couriers.get(sender, sender).add(event)

    def flush(self, timeout: float | None = _TIMEOUT) -> Stats:
        """Sends at once, and waits up to `timeout` seconds until all earlier events are settled."""
        sender = self._sender()
        sender.send_now()
        if courier := self._couriers.get(sender):
            courier.flush(timeout)
        sender.outbox.await_settled(timeout)
        return self.stats()

    def stats(self) -> Stats:
        sender = self._sender()
        courier = self._couriers.get(sender)
        return courier.stats_with(sender.outbox.stats()) if courier else sender.outbox.stats()

    def close(self, timeout: float | None = _TIMEOUT) -> Stats:
        """Takes no more events, and waits up to `timeout` seconds for receipts. What has none by then is `dropped` or `unknown`.

        With a spool it gives up after two seconds without a receipt, and leaves the rest `spooled`. What earlier processes have left gets two seconds.
        """
        self._closed = True
        sender = self._sender()
        sender.begin_close()
        if courier := self._couriers.get(sender):
            courier.close(timeout)
        sender.finish_close(timeout)
        if _open_clients.get(self._key) is self:
            _open_clients.pop(self._key, None)
        return self.stats()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()

    def _sender(self) -> Sender:
        """This process's own. What it has inherited is for the parent to send."""
        pid = os.getpid()
        if pid not in self._senders:
            sender = Sender(self._settings, self._pin)
            sender.outbox.closed = self._closed
            self._senders.setdefault(pid, sender)
            if not self._closed:
                at_worker_exit(_close_all)
        return self._senders[pid]


def _unpickle(key: uuid.UUID, settings: Settings, pin: ClusterPin, closed: bool) -> Client:
    return Client.__new__(Client)._register(key, settings, pin, closed)


def _name(field: str, name: str) -> bytes:
    try:
        encoded = str.encode(name)
        if 0 < len(encoded) <= MAX_NAME_BYTES:
            return encoded
    except (TypeError, UnicodeError):
        pass
    raise ValueError(f"{field} must be a str with 1 to {MAX_NAME_BYTES} bytes of UTF-8")


def _number(field: str, number: float, least: int, limit: int) -> int:
    try:
        whole = number if type(number) is int else int(round(number))
        if least <= whole < limit:
            return whole
    except (TypeError, ValueError, OverflowError):
        pass
    raise ValueError(f"{field} must be a number in [{least}, {limit})")


def _flag(failed: object) -> bool:
    """Labels in its place would pass for a failure."""
    if isinstance(failed, (Mapping, Labels)):
        raise ValueError("failed must be True or False")
    return bool(failed)


def _flush_all() -> Callable[[], None]:
    """Returns what closes them in the rest of the time."""
    senders = [client._sender() for client in list(_open_clients.values())]
    for sender in senders:
        if sender.spool:
            sender.spool.expect_end()
        sender.send_now()
    deadline = time.monotonic() + _TIMEOUT
    for sender in filter(Sender.has_thread, senders):
        wait = sender.outbox.await_settled_or_spooled if sender.spool else sender.outbox.await_settled
        wait(max(0, deadline - time.monotonic()))
        # Logging has shut down by the time that they close.
        if time.monotonic() >= deadline and (pending := sender.outbox.stats().pending):
            sender.log.warn("has run out of time at the exit, with %d events that have no receipt", pending)
    return functools.partial(_close_all, deadline - time.monotonic())


def _close_all(timeout: float = _TIMEOUT) -> None:
    clients = list(_open_clients.values())
    for client in clients:
        client._closed = True
        client._sender().begin_close()
    deadline = time.monotonic() + timeout
    for client in clients:
        client.close(max(0, deadline - time.monotonic()))


def _forget_inherited_senders() -> None:
    """A later descendant may get the id of a process that has ended."""
    for client in list(_open_clients.values()):
        client._senders = {}


at_exit(_flush_all)
before_own_signal(_close_all)
let_idle_workers_exit(_TIMEOUT + 1)
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_inherited_senders)
