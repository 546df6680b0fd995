"""The thread that sends the spooled batches that are not in memory: one at a time, paced, and only while live events flow."""

import os
import random
import secrets
import threading
from collections import deque

from . import _wire
from ._clock import now_ms
from ._coded import encode_coded
from ._folder import FileGone, Folder
from ._keeper import start_thread
from ._link import Link, end_if_forked
from ._log import Log
from ._nodes import ClusterPin, Nodes
from ._outbox import Outbox, detail_count, remainder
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


class Backlog:
    """Other threads use only `add`, `stop`, `must_wait` and `live_node`."""

    def __init__(self, settings: Settings, pin: ClusterPin, folder: Folder, outbox: Outbox, log: Log) -> None:
        self.must_wait = False
        self.live_node: Address | None = None
        self._settings = settings
        self._pin = pin
        self._folder = folder
        self._outbox = outbox
        self._log = log
        self._nodes = Nodes(settings)
        self._pid = os.getpid()
        self._files: deque[SpoolFile] = deque()
        self._has_thread = False
        self._stopped = threading.Event()
        self._session = secrets.token_hex(8)
        self._sequence = 0
        self._link: Link | None = None
        self._link_session = ""

    def add(self, file: SpoolFile) -> None:
        """One that may have been sent goes first, since the cluster remembers its name only for a time."""
        (self._files.appendleft if file.sent_as else self._files.append)(file)
        self._has_thread = self._has_thread or start_thread(self._run)

    def stop(self) -> None:
        self._stopped.set()

    def _run(self) -> None:
        pause_ms = _RANDOM.randint(0, _MAX_PAUSE_MS)
        while self._sleep(pause_ms):
            pause_ms = self._deliver(self._files.popleft()) if self._files else self._rest()
        self._hang_up()

    def _sleep(self, pause_ms: int) -> bool:
        is_stopped = self._stopped.wait(pause_ms / 1000)
        end_if_forked(self._pid)
        return not is_stopped

    def _rest(self) -> int:
        self._hang_up()
        return _RANDOM.randint(_MAX_PAUSE_MS // 2, _MAX_PAUSE_MS)

    def _deliver(self, file: SpoolFile) -> int:
        """Returns how long to pause."""
        try:
            return self._send_until_answered(file, self._folder.read(file))
        except DamagedFile as fault:
            self._folder.remove(file)
            self._outbox.settle_spooled(file.events, "unknown" if file.sent_as else "dropped", fault)
        except FileGone as fault:
            self._outbox.settle_spooled(file.events, "unknown", fault)
            # If it had got a number, a later batch of that session would call it settled.
            self._session, self._sequence = secrets.token_hex(8), 0
        except Exception as failure:
            self._log.warn("cannot use its spool: %s", failure)
            self._files.append(file)
            return self._rest()
        return 0

    def _send_until_answered(self, file: SpoolFile, content: Content) -> int:
        attempts = 1 if file.sent_as else 0
        pause_ms = 0
        while self._sleep(pause_ms):
            try:
                if not self.must_wait:
                    link = self._link_for(file.sent_as.session if file.sent_as else self._session)
                    if pause_ms := quiet_for_ms(now_ms() + link.clock.offset_ms, link.greeting.window_ms):
                        continue
                    file = file if file.sent_as else self._give_name(file, content, link)
                    self._folder.sync()
                    frame = self._frame(file, content)
                    attempts += 1
                    sent_at_ms = now_ms()
                    answer = self._exchange(link, file, frame)
                    took_ms = now_ms() - sent_at_ms
                    self._settle(file, content, attempts, answer)
                    return max(_MIN_PAUSE_MS, 2 * took_ms, file.events // _EVENTS_PER_MS, answer.interval_ms)
            except FileGone:
                raise
            except Exception as failure:
                self._nodes.failed()
                self._log.warn("holds its spooled events and keeps trying: %s", failure)
            pause_ms = self._rest()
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
        named = self._folder.rename(file, BatchName(self._session, self._sequence, now_ms() + link.clock.offset_ms, form))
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

    def _settle(self, file: SpoolFile, content: Content, attempts: int, answer: _wire.Answer) -> None:
        parts, fate = remainder(content.events, attempts, answer)
        left_over = sum(map(len, parts))
        try:
            for part, part_file in zip(parts, self._folder.replace(file, [Content(part) for part in parts]), strict=True):
                if part_file:
                    self._files.appendleft(part_file)
                else:
                    self._outbox.settle_spooled(len(part), "dropped", "a part of their batch cannot be written")
        except (FileGone, OSError) as failure:
            self._outbox.settle_spooled(left_over, "unknown", failure)
        self._outbox.settle_spooled(file.events - answer.saved - left_over, fate, answer.detail)
        self._outbox.save_spooled(answer)
        if answer.field == "stamp":
            self._hang_up()


def quiet_for_ms(time_ms: int, window_ms: int) -> int:
    """The backlog pauses around a window's end, while the cluster makes its result. Senders resume at different times."""
    quiet_ms = min(_MAX_QUIET_MS, window_ms // 10)
    left_ms = 2 * quiet_ms - (time_ms + quiet_ms) % window_ms
    return left_ms + _RANDOM.randint(0, quiet_ms) if left_ms > 0 else 0
