"""The thread that sends one session's batches until each is settled."""

import contextlib
import math
import random
import secrets
import threading
from concurrent.futures import Future

from . import _uwsgi, _wire
from ._clock import ClusterClock, Dating, dated_by, now_ms, offset_by
from ._coded import encode_coded
from ._keeper import start_thread
from ._link import Link, Waiter
from ._list import NO_LIST, HeldList
from ._log import SENDING_THREAD, Log
from ._nodes import ClusterPin, Nodes
from ._outbox import Batch, Outbox
from ._rhythm import next_cut_in_ms
from ._settings import Settings
from ._spool import Spool
from ._watermark import Gaps, Watermark

_MAX_UNSETTLED = 16
# A node that holds a batch says so at least five times a second, unless it has announced a longer silence. Each timeout doubles the next.
_MIN_TIMEOUT_MS = 400
_MAX_CONNECT_TIMEOUT_MS = 3_200
_MAX_SILENCE_MS = 12_800
# A node that leaves the oldest batch unsettled for this long is left, whatever it says.
_STUCK_MS = 20_000
_MIN_PAUSE_MS = 40
_MIN_OVERLOAD_PAUSE_MS = 400
_MAX_PAUSE_MS = 2_000
# A takeover passes without a warning.
_QUIET_MS = 3_000
# Trouble that lasts longer than a takeover. A closing client then gives up on its last watermark.
_OUTAGE_MS = 2_000
_MOST_VAGUE_GREETINGS = 2
# A close waits so long for the disk, however short its timeout.
_DISK_S = 1.0

# The application may seed the shared generator, and forked workers would draw alike.
_RANDOM = random.SystemRandom()


class Sender:
    """Other threads use only `outbox`, `log`, `spool` and the public methods."""

    def __init__(self, settings: Settings, pin: ClusterPin) -> None:
        self.log = Log(settings.source)
        self.outbox = Outbox(settings.max_pending, self.log)
        self._settings = settings
        self._pin = pin
        self._nodes = Nodes(settings)
        session = secrets.token_hex(8)
        self._session = (_wire.SPOOL_SESSION if settings.spool else _wire.SESSION) + session.encode()
        self.spool = Spool(settings.spool, settings, pin, session, self.outbox, self.log, self._wake_if_running, self._wake) if settings.spool else None
        self._starting = threading.Lock()
        self._waiter: Waiter | None = None
        self._link: Link | None = None
        self._last_clock: ClusterClock | None = None
        self._dating = Dating(None)
        self._vague_greetings = 0
        self._sequence = 0
        self._end_at_ms = math.inf
        self._sends_coded = False
        self._list = HeldList()
        self._asked_interval_ms = 0

        # Each client has its own phases, so that a fleet does not send all at once.
        self._phase_ms = _RANDOM.getrandbits(30)
        self._after_window_ms = _RANDOM.randint(10, 30)
        self._cut_at_ms = 0
        self._cut_due = self._watermark_due = False
        self._watermark = Watermark()
        self._gaps = Gaps()
        self._sent_watermark_ms = _wire.NO_WATERMARK

        self._connect_timeout_ms = self._silence_ms = _MIN_TIMEOUT_MS
        self._heard_at_ms = self._advanced_at_ms = self._resume_at_ms = now_ms()
        self._trouble_since_ms: int | None = None

    def add(self, event: _wire.Event) -> bool:
        outbox = self.outbox
        if not outbox.add(event):
            return False
        if self._waiter is None or len(outbox.buffer) == outbox.batch_events:
            self._wake()
        if _uwsgi.stops_threads:
            _uwsgi.await_written(self)
        return True

    def send_now(self) -> None:
        self._cut_due = True
        if self._waiter or self.outbox.buffer:
            self._wake()

    def has_thread(self) -> bool:
        return self._starting.locked()

    def has_pending(self) -> bool:
        return self.outbox.stats().pending > 0

    def has_written_all(self) -> bool:
        link = self._link
        return link is not None and not link.unwritten and self.outbox.is_all_in_flight()

    def is_in_trouble(self) -> bool:
        return self._trouble_since_ms is not None

    def is_in_outage(self) -> bool:
        since_ms = self._trouble_since_ms
        return since_ms is not None and now_ms() - since_ms >= _OUTAGE_MS

    def begin_close(self) -> None:
        self.outbox.closed = True
        self.send_now()

    def finish_close(self, timeout: float | None) -> None:
        if self.spool and not self.outbox.abandoned:
            self.spool.close_within(1000 * (math.inf if timeout is None else timeout))
            self._wake_if_running()
            self._await_end(None if timeout is None else max(timeout, _DISK_S))
            self.spool.await_backlog()
        else:
            self._await_end(timeout)
        was_open = not self.outbox.abandoned
        self.outbox.abandon()
        self._wake_if_running()
        if self.spool and was_open:
            self.spool.stop(_DISK_S)

    def _await_end(self, timeout: float | None) -> None:
        if self.outbox.buffer and self._starting.acquire(blocking=False):
            # No thread could be started, as in early releases of Python 3.12 once the main one has ended.
            self._end_at_ms = now_ms() + 1000 * (math.inf if timeout is None else timeout)
            with contextlib.suppress(OSError):
                self._run(Waiter())
        elif self.has_thread():
            self.outbox.await_senders_end(timeout)

    def _wake_if_running(self) -> None:
        if self._waiter:
            self._waiter.wake()

    def _wake(self) -> None:
        """The first call starts the thread, so a process that only forks workers has none."""
        if self._waiter:
            self._waiter.wake()
        elif self._starting.acquire(blocking=False):
            try:
                self._waiter = Waiter()
                threading.Thread(target=self._run, args=(self._waiter,), name=SENDING_THREAD, daemon=True).start()
            except (OSError, RuntimeError) as failure:
                self._waiter = None
                self._starting.release()
                self.log.warn("holds its events, since it cannot start its thread: %s", failure)

    def _run(self, waiter: Waiter) -> None:
        try:
            if self.spool:
                self.spool.start()
            while not self._is_done() and now_ms() < self._end_at_ms:
                try:
                    if self._link:
                        self._serve(self._link, waiter)
                    elif now_ms() < self._resume_at_ms:
                        self._wait(waiter, self._resume_at_ms, None)
                    else:
                        self._connect()
                except Exception as failure:
                    self._disconnect()
                    self._nodes.failed()
                    self._pause(_MIN_PAUSE_MS, failure)
        finally:
            self._disconnect()
            waiter.close()
            self.outbox.note_senders_end()

    def _is_done(self) -> bool:
        """Without the last watermark, the cluster takes the client for one that was killed, and marks windows."""
        outbox = self.outbox
        has_left = self._sent_watermark_ms == _wire.LAST_WATERMARK and not outbox.sent
        gives_up = self.is_in_outage() or (self.spool is not None and self.spool.is_overdue())
        return outbox.abandoned or (outbox.closed and (has_left or gives_up) and not self.has_pending())

    def _wait(self, waiter: Waiter, until_ms: int, link: Link | None) -> None:
        """The spool's work goes on in every state of the link."""
        if spool := self.spool:
            was_naming = spool.is_naming()
            if (unused := spool.end_naming()) is not None:
                self._gaps.add_spooled(unused)
                # The watermark that went with that number was never sent.
                self._sent_watermark_ms, self._watermark_due = _wire.NO_WATERMARK, True
            until_ms = min(until_ms, spool.advance(self._cut_buffer, self._nodes.current if link else None, self.is_in_trouble()))
            if self.outbox.ready_returned() or (was_naming and not spool.is_naming()):
                return
        waiter.wait(until_ms, link)

    def _cut_buffer(self) -> None:
        """For the spool, whose files need dates. The next greeting may still correct them."""
        outbox, offset_ms = self.outbox, offset_by(self._last_clock)
        self._watermark.note(outbox.take_unseen(), offset_ms)
        left = len(outbox.buffer)
        while left > 0:
            batch = outbox.cut(offset_ms, left)
            batch.undated, batch.events, batch.dating = batch.events, dated_by(self._last_clock, batch.events), self._dating
            left -= len(batch.events)

    def _dial(self) -> Link:
        """That may take seconds, so with a spool another thread does it."""
        node, credentials, timeout_ms, clock = self._nodes.pick(), self._settings.credentials, self._connect_timeout_ms, self._last_clock
        dialing: Future[Link] = Future()

        def dial() -> None:
            try:
                dialing.set_result(Link(node, credentials, timeout_ms, clock))
            except Exception as failure:
                dialing.set_exception(failure)
            self._wake_if_running()

        if not (self.spool and self._waiter and start_thread(dial)):
            return Link(node, credentials, timeout_ms, clock)
        while not dialing.done():
            if self._is_done():
                dialing.add_done_callback(lambda done: None if done.exception() else done.result().close())
                raise ConnectionError("it did not greet before the client closed")
            self._wait(self._waiter, now_ms() + _MAX_PAUSE_MS, None)
        return dialing.result()

    def _connect(self) -> None:
        try:
            self._link = self._dial()
        except TimeoutError:
            self._connect_timeout_ms = min(2 * self._connect_timeout_ms, _MAX_CONNECT_TIMEOUT_MS)
            raise
        self._take_greeting(self._link.greeting)
        if self._link.clock.is_vague and self._vague_greetings < _MOST_VAGUE_GREETINGS:
            # An event that has been sent keeps its date, so a quicker greeting is worth another try.
            self._vague_greetings += 1
            self._nodes.reconnect()
            self._disconnect()
            return
        self._vague_greetings = 0
        if doubt_ms := self._link.clock.adopt(self.outbox.buffer, self._last_clock):
            self.log.warn("may have dated events too early: by up to %d ms, since the host's clock stood still or was set", doubt_ms)
        self._last_clock = self._dating.later = self._link.clock
        self._dating = Dating(self._last_clock)
        self._advanced_at_ms = self._cut_at_ms = now_ms()
        if not self.outbox.sent:
            self._trouble_since_ms = None

    def _take_greeting(self, greeting: _wire.Greeting) -> None:
        self._pin.check(greeting)
        self._nodes.greeted(greeting.nodes)
        self._sends_coded = greeting.takes_coded

    def _disconnect(self) -> None:
        if self._link:
            self._link.close()
        self._link = None
        for batch in self.outbox.sent.values():
            batch.in_flight = False

    def _pause(self, least_ms: int, reason: object) -> None:
        """For a time in proportion to how long the trouble has lasted."""
        now = now_ms()
        if self._trouble_since_ms is None:
            self._trouble_since_ms = now
        troubled_ms = now - self._trouble_since_ms
        longest_ms = min(max(least_ms, troubled_ms // 6), _MAX_PAUSE_MS)
        self._resume_at_ms = now + _RANDOM.randint(longest_ms // 2, longest_ms)
        if troubled_ms > _QUIET_MS:
            self.log.warn("holds its events and keeps trying. %s: %s", self._nodes.current, reason)

    def _serve(self, link: Link, waiter: Waiter) -> None:
        """Sends what is due, sleeps until there is more to do, and takes the replies."""
        if link.clock.is_stale():
            self._nodes.reconnect()
        if self.spool and not self.outbox.sent and self.spool.needs_new_session(self._sequence):
            # A connection serves one session.
            self._session = self.spool.begin_session()
            self._nodes.reconnect()
        if self._nodes.wants_to_move() and not self._awaits_reply():
            self._disconnect()
            return
        now = now_ms()
        if now >= self._cut_at_ms:
            self._cut_due = True
        if now >= self._resume_at_ms:
            self._send(link)
        link.write()
        self._cut_at_ms = self._next_cut_ms(link, now)
        wake_at_ms = self._resume_at_ms if now < self._resume_at_ms else self._cut_at_ms
        self._wait(waiter, min(wake_at_ms, self._give_up_at_ms(link)) if self._awaits_reply() else wake_at_ms, link)

        # The clock is read first, so that a stall of this process is not held against the node.
        now = now_ms()
        for reply in link.replies():
            if isinstance(reply, _wire.Greeting):
                self._take_greeting(reply)
            else:
                self._take(reply, link.clock)
        if self._awaits_reply() and now >= self._give_up_at_ms(link):
            self._silence_ms = min(2 * self._silence_ms, _MAX_SILENCE_MS)
            raise TimeoutError("it gave no receipt")

    def _awaits_reply(self) -> bool:
        return any(batch.in_flight for batch in self.outbox.sent.values())

    def _give_up_at_ms(self, link: Link) -> int:
        return min(self._heard_at_ms + self._silence_ms + link.quiet_ms + link.round_trip_ms, self._advanced_at_ms + _STUCK_MS)

    def _next_cut_ms(self, link: Link, now: int) -> int:
        """At the interval, or as soon as the watermark can end a window."""
        window_ms = link.greeting.window_ms
        window_ends_in_ms = window_ms - (now + link.clock.offset_ms - self._watermark.trails_ms - self._after_window_ms) % window_ms
        return now + next_cut_in_ms(now + self._phase_ms, self._settings.batch_interval_ms, self._asked_interval_ms, window_ms, window_ends_in_ms)

    def _send(self, link: Link) -> None:
        outbox, spool = self.outbox, self.spool
        for unanswered in outbox.sent.values():
            if not unanswered.in_flight and self._may_send() and not (spool and spool.holds(unanswered)):
                self._transmit(link, unanswered)
        while self._may_send() and self._may_number() and (batch := self._next_batch(link)):
            if spool:
                spool.correct_dates(batch)
            form, body = self._encode(batch)
            if batch.dropped_before or outbox.is_at_eviction():
                (self._gaps.add if batch.dropped_before else self._gaps.add_spooled)(self._sequence)
                self._sequence += 1
            watermark_ms = self._watermark_ms(link)
            # No watermark may pass events that are yet to be sent, or dropped ones that are yet to be left a gap.
            if len(outbox.ready) > 1 or outbox.is_at_drop():
                watermark_ms = _wire.NO_WATERMARK
            batch.stamp_ms = now_ms() + link.clock.offset_ms
            batch.frame = _wire.encode_batch(
                self._settings.source.encode(), self._session, self._sequence, self._settled_below(), batch.stamp_ms,
                watermark_ms, outbox.backlog(batch), form, body)
            if not outbox.number(self._sequence):
                return
            if len(outbox.sent) == 1:
                self._advanced_at_ms = now_ms()
            self._sequence += 1
            self._sent_watermark_ms, self._watermark_due = watermark_ms, False
            if spool and batch.has_copy():
                spool.name(batch, self._sequence - 1, form)
            else:
                self._transmit(link, batch)

    def _may_number(self) -> bool:
        if self.spool and (not self.spool.has_room() or self.spool.needs_new_session(self._sequence)):
            return False
        return self._sequence - self._oldest_unanswered() < _MAX_UNSETTLED

    def _encode(self, batch: Batch) -> tuple[int, bytes]:
        """Only once for each number. Every try has these bytes, whatever a later greeting offers."""
        if not self._sends_coded:
            self.outbox.strip_details(batch)
            return _wire.ROWS_FORM, _wire.encode_rows(batch.events, batch.offset_ms)
        # A later process has no list.
        uses_list = not batch.has_copy()
        batch.list_id = self._list.names.id if uses_list else NO_LIST
        return _wire.CODED_FORM, encode_coded(batch.events, batch.offset_ms, self._list.names, uses_list=uses_list)

    def _may_send(self) -> bool:
        """A cluster in trouble gets one batch at a time until it saves again. A link that is to be left gets none."""
        return not self._nodes.wants_to_move() and (self._trouble_since_ms is None or not self._awaits_reply())

    def _next_batch(self, link: Link) -> Batch | None:
        outbox = self.outbox
        if outbox.ready:
            return outbox.ready[0]
        if self.spool and outbox.closed and self.spool.may_leave() and not outbox.sent and self._sent_watermark_ms != _wire.LAST_WATERMARK:
            self._watermark_due = True
        if len(outbox.buffer) < outbox.batch_events:
            if not self._cut_due:
                # Without events, or each refusal would bring about the next.
                return outbox.cut(link.clock.offset_ms, 0) if self._watermark_due else None
            self._cut_due = False
            window_ms = link.greeting.window_ms
            if not outbox.buffer and self._watermark_ms(link) // window_ms <= self._sent_watermark_ms // window_ms:
                return None
        batch = outbox.cut(link.clock.offset_ms)
        if batch.events and outbox.is_at_drop():
            self._cut_due = True
        return batch

    def _watermark_ms(self, link: Link) -> int:
        """The last one says that no window need wait again. A thread that stands still between events cannot end windows, so it sends no other."""
        now, closed, buffer, offset_ms = now_ms(), self.outbox.closed, self.outbox.buffer, link.clock.offset_ms
        self._watermark.note(self.outbox.take_unseen(), offset_ms)
        # With a spool it also says that no retry will come, so it waits until all else is settled.
        if closed and not buffer and (not self.spool or self.spool.may_leave()):
            return _wire.LAST_WATERMARK
        if _uwsgi.stops_threads:
            return _wire.NO_WATERMARK
        return self._watermark.before(buffer[0][0], offset_ms) if buffer else self._watermark.after_all(now, offset_ms)

    def _settled_below(self) -> int:
        """A refused batch is not settled before its parts are, or a later watermark would close the window on them."""
        batches = (*self.outbox.ready, *self.outbox.sent.values())
        wholes = [batch.part_of for batch in batches if batch.part_of is not None]
        return min([self._gaps.limit(self._oldest_unanswered(), self._sequence, now_ms()), *wholes, *(self.spool.numbers_on_disk() if self.spool else ())])

    def _oldest_unanswered(self) -> int:
        return next(iter(self.outbox.sent), self._sequence)

    def _transmit(self, link: Link, batch: Batch) -> None:
        batch.attempts += 1
        batch.sent_at_ms = now_ms()
        link.unwritten.append(memoryview(batch.frame))
        link.write()
        if not self._awaits_reply():
            self._heard_at_ms = now_ms()
        batch.in_flight = True

    def _take(self, answer: _wire.Answer, clock: ClusterClock) -> None:
        if answer.sequence == _wire.NO_SEQUENCE and answer.status != 200:
            raise ConnectionError(answer.detail)
        self._heard_at_ms = now_ms()
        if answer.status == 200 and self._link:
            self._link.quiet_ms = answer.quiet_ms
        if answer.better_node:
            self._nodes.hinted(answer.better_node, by_receipt=answer.status == 200)
        batch = self.outbox.sent.get(answer.sequence)
        if batch is None:
            return
        if answer.time_ms:
            clock.check(answer.time_ms, batch.sent_at_ms, now_ms())
        # After 403 the next connection reads the token again.
        if answer.status in (403, 421, 503):
            raise ConnectionError(answer.detail)
        if answer.status == 429:
            # The node works, and moving would only add to the load.
            batch.in_flight = False
            self._pause(_MIN_OVERLOAD_PAUSE_MS, answer.detail)
            return
        if answer.sequence == self._oldest_unanswered():
            self._advanced_at_ms = now_ms()
        if self.outbox.settle(answer):
            self._gaps.add(answer.sequence)
        if self.spool and answer.sequence not in self.outbox.sent:
            self.spool.settled(answer.sequence, batch)
            if 0 < len(batch.events) == answer.redated:
                # The windows of the older batches have closed, so live events go first.
                self.spool.evict_while(lambda copy: not copy.is_recent())
        self._trouble_since_ms = None
        self._connect_timeout_ms = _MIN_TIMEOUT_MS
        self._silence_ms = max(self._silence_ms * 3 // 4, _MIN_TIMEOUT_MS)
        if (answer.status != 200 and batch.events) or batch.part_of is not None:
            # Its watermark was refused with it, or counts only once a later batch says what is settled.
            self._sent_watermark_ms, self._watermark_due = _wire.NO_WATERMARK, True
        if answer.field == "stamp":
            self._nodes.reconnect()
        elif answer.field == _wire.WITHDRAWN_LIST:
            self._list.retire(batch.list_id)
        elif answer.status == 200:
            self._asked_interval_ms = answer.interval_ms
            self._list.take(answer.pieces)
