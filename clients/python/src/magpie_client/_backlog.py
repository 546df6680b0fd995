"""The thread that sends the spooled batches that are not in memory: one at a time, paced, and only while live events flow."""

import os
import random
import secrets
import threading
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from . import _wire
from ._clock import Dating, now_ms
from ._coded import encode_coded
from ._folder import FileGone, Folder
from ._keeper import Keeper, start_thread
from ._link import Link, end_if_forked
from ._log import Log
from ._nodes import ClusterPin, Nodes
from ._outbox import Batch, Outbox, detail_count, remainder
from ._settings import Address, Settings
from ._spool_file import STORED_FRAME, BatchName, Content, DamagedFile, SpoolFile

_CONNECT_TIMEOUT_MS = 3_200
_STUCK_MS = 20_000
_MIN_PAUSE_MS = 20
_EVENTS_PER_MS = 20
# A fleet that returns together begins spread over this time.
_MAX_PAUSE_MS = 2_000
_MAX_QUIET_MS = 1_000

_RANDOM = random.SystemRandom()


class Entry(NamedTuple):
    file: SpoolFile
    position: int | None = None  # that of its batch, if this process has recorded its events
    dating: Dating | None = None


class Backlog:
    """Other threads use only what is public."""

    def __init__(self, settings: Settings, pin: ClusterPin, folder: Folder, keeper: Keeper, outbox: Outbox, log: Log, wake_sender: Callable[[], None]) -> None:
        self.must_wait = False
        self.live_node: Address | None = None
        # When the last try failed, and when the next is due after the last answer.
        self.failed_at_ms = self.due_at_ms = 0
        self._settings = settings
        self._pin = pin
        self._folder = folder
        self._keeper = keeper
        self._outbox = outbox
        self._log = log
        self._wake_sender = wake_sender
        self._nodes = Nodes(settings)
        self._pid = os.getpid()
        # Those that may have been sent go first, since the cluster remembers their names only for a time. Then a flush may wait for its own.
        self._queues: tuple[deque[Entry], ...] = deque(), deque(), deque()
        self._is_sending = self._is_hurried = self._is_stopped = False
        self._woken: threading.Event | None = None
        self._session = secrets.token_hex(8)
        self._sequence = 0
        self._link: Link | None = None
        self._link_session = ""

    def start(self) -> None:
        """Along with the keeper, so that under gevent both are greenlets or neither."""
        self._woken = threading.Event()
        start_thread(self._run)

    def add(self, entry: Entry) -> None:
        self._queue_of(entry).append(entry)

    def _queue_of(self, entry: Entry) -> deque[Entry]:
        return self._queues[0 if entry.file.sent_as else 1 if entry.position is not None else 2]

    def has_work(self) -> bool:
        return any(self._queues) or self._is_sending or self._keeper.leftovers.need_cluster

    def hurry(self) -> None:
        """A process that is closing cannot wait for a better moment."""
        self._is_hurried = True
        self._wake()

    def stop(self) -> None:
        self._is_stopped = True
        self._wake()

    def _wake(self) -> None:
        if self._woken:
            self._woken.set()

    def _run(self) -> None:
        pause_ms = _RANDOM.randint(0, _MAX_PAUSE_MS)
        while self._sleep(pause_ms):
            if queue := next(filter(None, self._queues), None):
                self._is_sending = True
                pause_ms = self._deliver(queue.popleft())
                self._is_sending = False
            else:
                self._learn_cluster()
                pause_ms = self._rest()
        self._hang_up()

    def _sleep(self, pause_ms: int) -> bool:
        assert self._woken
        if not self._is_stopped and self._woken.wait(pause_ms / 1000):
            self._woken.clear()
        end_if_forked(self._pid)
        return not self._is_stopped

    def _rest(self) -> int:
        self._hang_up()
        return _MIN_PAUSE_MS if self._is_hurried else _RANDOM.randint(_MAX_PAUSE_MS // 2, _MAX_PAUSE_MS)

    def _fail(self, message: str, failure: Exception) -> int:
        """Returns how long to pause."""
        self.failed_at_ms = now_ms()
        if not self._is_stopped:
            self._log.warn(message, failure)
        self._hang_up()
        return _RANDOM.randint(_MAX_PAUSE_MS // 2, _MAX_PAUSE_MS)

    def _learn_cluster(self) -> None:
        """A process that records nothing has no other link."""
        if self._keeper.leftovers.need_cluster:
            try:
                if not self._pin.cluster:
                    self._link_for(self._session)
                self._keeper.look_now()
            except Exception as failure:
                self._nodes.failed()
                self._fail("finds spooled events, and no node that says whether they are for its cluster: %s", failure)

    def _deliver(self, entry: Entry) -> int:
        """Returns how long to pause."""
        file = entry.file
        try:
            return self._send_until_answered(entry, self._keeper.on_disk(self._folder.read, file))
        except DamagedFile as fault:
            self._keeper.submit(lambda: self._keeper.on_disk(self._folder.remove, file))
            self._outbox.settle_spooled(entry.position, file.events, "unknown" if file.sent_as else "dropped", fault)
        except FileGone as fault:
            self._note_gone(entry, file.events, fault)
        except Exception as failure:
            self._queues[-1].append(entry)
            return self._fail("cannot use its spool: %s", failure)
        return 0

    def _note_gone(self, entry: Entry, events: int, reason: FileGone) -> None:
        if entry.file.left_in:
            self._outbox.adopt(-events)
        else:
            self._outbox.settle_spooled(entry.position, events, "unknown", reason)
        # If it had got a number, a later batch of that session would call it settled.
        self._session, self._sequence = secrets.token_hex(8), 0

    def _send_until_answered(self, entry: Entry, content: Content) -> int:
        file, on_disk = entry.file, self._keeper.on_disk
        attempts = 1 if file.sent_as else 0
        pause_ms = 0
        while self._sleep(pause_ms):
            if self.must_wait:
                pause_ms = self._rest()
                continue
            try:
                link = self._link_for(file.sent_as.session if file.sent_as else self._session)
                if not self._is_hurried and (pause_ms := quiet_for_ms(now_ms() + link.clock.offset_ms, link.greeting.window_ms)):
                    continue
                if not file.sent_as and (corrected := content.corrected_by(entry.dating)):
                    self._requeue(entry, [corrected], on_disk(self._folder.replace, file, [corrected]))
                    return 0
                file = on_disk(self._folder.take, file) if file.left_in else file
                file = file if file.sent_as else self._give_name(file, content, link)
                on_disk(self._folder.sync)
                frame = self._frame(file, content)
                attempts += 1
                sent_at_ms = now_ms()
                answer = self._exchange(link, file, frame)
                pause_ms = max(_MIN_PAUSE_MS, 2 * (now_ms() - sent_at_ms), file.events // _EVENTS_PER_MS, answer.interval_ms)
                self._settle(entry._replace(file=file), content, attempts, answer)
                self.due_at_ms = now_ms() + pause_ms
                return pause_ms
            except FileGone:
                raise
            except Exception as failure:
                self._nodes.failed()
                pause_ms = self._fail("holds its spooled events and keeps trying: %s", failure)
        return 0

    def _link_for(self, session: str) -> Link:
        """All batches of a connection belong to one session."""
        if not self._link or self._link_session != session or self._link.clock.is_stale():
            self._hang_up()
            self._link = Link(self.live_node or self._nodes.pick(), self._settings.credentials, _CONNECT_TIMEOUT_MS, None)
            self._link_session = session
            self._pin.check(self._link.greeting)
            self._nodes.greeted(self._link.greeting.nodes)
        return self._link

    def _hang_up(self) -> None:
        if self._link:
            self._link.close()
        self._link = None

    def _give_name(self, file: SpoolFile, content: Content, link: Link) -> SpoolFile:
        form = _wire.CODED_FORM if link.greeting.takes_coded else _wire.ROWS_FORM
        named = self._keeper.on_disk(self._folder.rename, file, BatchName(self._session, self._sequence, now_ms() + link.clock.offset_ms, form))
        self._sequence += 1
        if form == _wire.ROWS_FORM and (fields := detail_count(content.events)):
            self._outbox.ignore(fields, "the cluster's upgrade is not finalized")
        return named

    def _frame(self, file: SpoolFile, content: Content) -> bytes:
        assert file.sent_as
        session, sequence, stamp_ms, form = file.sent_as
        if form == STORED_FRAME:
            form, body = _wire.form_and_body(content.frame)
        else:
            body = encode_coded(content.events, 0, None) if form == _wire.CODED_FORM else _wire.encode_rows(content.events, 0)
        settled_below = sequence if session == self._session else 0
        return _wire.encode_batch(
            self._settings.source.encode(), _wire.SPOOL_SESSION + session.encode(), sequence, settled_below, stamp_ms, _wire.FROM_SPOOL, 0, form, body)

    def _exchange(self, link: Link, file: SpoolFile, frame: bytes) -> _wire.Answer:
        """Returns the final answer, or raises."""
        assert file.sent_as
        link.unwritten.append(memoryview(frame))
        until_ms = now_ms() + _STUCK_MS
        while now_ms() < until_ms:
            link.write()
            link.await_ready(until_ms)
            for reply in link.replies():
                if isinstance(reply, _wire.Greeting):
                    self._pin.check(reply)
                elif reply.status in (403, 421, 429, 503) or (reply.sequence == _wire.NO_SEQUENCE and reply.status != 200):
                    raise ConnectionError(reply.detail)
                elif reply.sequence == file.sent_as.sequence:
                    return reply
        raise TimeoutError("it gave no receipt")

    def _settle(self, entry: Entry, content: Content, attempts: int, answer: _wire.Answer) -> None:
        """The next batch calls this one settled, so what is left of it must have new files by then."""
        events, fate = remainder(content.events, attempts, answer)
        parts, left_over = [Content(part) for part in events], sum(map(len, events))
        try:
            self._requeue(entry, parts, self._keeper.on_disk(self._folder.settle, entry.file, parts))
        except FileGone as failure:
            self._note_gone(entry, left_over, failure)
        self._outbox.settle_spooled(entry.position, entry.file.events - answer.saved - left_over, fate, answer.detail)
        self._outbox.save_spooled(entry.position, answer)
        if answer.field == "stamp":
            self._hang_up()

    def _requeue(self, entry: Entry, parts: list[Content], files: list[SpoolFile | None]) -> None:
        for part, file in zip(parts, files, strict=True):
            if file:
                self._queue_of(successor := Entry(file, entry.position)).appendleft(successor)
            else:
                self._outbox.unspool(entry.position, Batch(part.events, part.offset_ms, entry.position or 0))
                self._wake_sender()


def quiet_for_ms(time_ms: int, window_ms: int) -> int:
    """The backlog pauses around a window's end, while the cluster makes its result. Senders resume at different times."""
    quiet_ms = min(_MAX_QUIET_MS, window_ms // 10)
    left_ms = 2 * quiet_ms - (time_ms + quiet_ms) % window_ms
    return left_ms + _RANDOM.randint(0, quiet_ms) if left_ms > 0 else 0
