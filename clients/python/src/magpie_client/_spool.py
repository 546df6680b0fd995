"""Copies to disk what has waited too long for a receipt. Memory keeps it too, so a short outage goes as it would without a spool."""

import contextlib
import functools
import math
import secrets
import threading
import time
from collections.abc import Callable
from pathlib import Path

from . import _wire
from ._backlog import Backlog, Entry
from ._clock import now_ms
from ._folder import FileGone, Folder
from ._keeper import Keeper, off_the_loop, start_thread
from ._leftovers import Leftovers
from ._log import Log
from ._nodes import ClusterPin
from ._outbox import Batch, Copy, Outbox
from ._settings import Address, Settings
from ._spool_file import STORED_FRAME, BatchName, Content, SpoolFile

_WRITE_AFTER_MS = 2_000
_RETRY_MS = 2_000
_TICK_MS = 200
_NAMING_TIMEOUT_MS = 1_000
# While a live batch has waited for so long, receipts do not flow.
_SLOW_MS = 1_000
# Each is a file, so a slow sender would gather one every two seconds.
_MOST_READY = 256
# So few that have a file are sent before a receipt tells whether their windows are still open.
_MOST_SENT_COPIES = 4
# A group remembers twice as many of a session's numbers.
_MOST_AHEAD = 512
# A close waits so long for the next receipt. Of its timeout, the second is kept for the disk.
_CLOSING_MS = 2_000
_LAST_WRITE_MS = 500
_POLL_S = 0.01
# The making of a client waits no longer for the disk.
_CHECK_S = 0.5


class _Naming:
    """A batch that waits until its file has its name. Either the disk's job or the timeout claims it, and the other then gives way."""

    def __init__(self, sequence: int, batch: Batch) -> None:
        self.sequence = sequence
        self.batch = batch
        self.until_ms = now_ms() + _NAMING_TIMEOUT_MS
        self.is_done = False
        self._claim = threading.Lock()

    def claim(self) -> bool:
        return self._claim.acquire(blocking=False)

    def is_claimed(self) -> bool:
        return self._claim.locked()


class Spool:
    """The sending thread calls it and never waits for the disk. The methods that end in `_job` run on the keeper's thread, in order."""

    def __init__(
        self, stem: Path, settings: Settings, pin: ClusterPin, session: str, outbox: Outbox, log: Log, wake: Callable[[], None], start_sender: Callable[[], None],
    ) -> None:
        self._session = session
        self._outbox = outbox
        self._log = log
        self._wake = wake
        self._max_pending = settings.max_pending
        self._new_folder = functools.partial(Folder, stem, settings.spool_bytes, pin, log)
        self._folder = self._new_folder()
        self._keeper = Keeper(self._folder, log, self._adopted_job)
        self._on_disk = self._keeper.on_disk
        self._backlog = Backlog(settings, pin, self._folder, self._keeper, outbox, log, start_sender)
        self._starting = threading.Lock()
        self._naming: _Naming | None = None
        self._numbers_on_disk: set[int] = set()
        self._is_writing = False
        self._is_ending = False
        self._retry_at_ms = 0.0
        self._answered_at_ms = -math.inf
        self._closing_since_ms = self._write_all_at_ms = self._closed_by_ms = math.inf

    def start(self) -> None:
        if self._keeper.start() and self._starting.acquire(blocking=False):
            self._backlog.start()

    def check(self) -> None:
        """Reports a spool that cannot be used. A process that records nothing keeps no thread, unless it can send what others have left."""
        is_idle = []

        def look() -> None:
            try:
                folder = self._new_folder()
                if not Leftovers(folder, self._log).may_exist():
                    is_idle.append(True)
                    folder.check()
            except (OSError, ValueError, FileGone) as failure:
                self._log.warn("cannot use its spool: %s", failure)

        if thread := start_thread(lambda: off_the_loop(look)):
            thread.join(_CHECK_S)
        if not is_idle:
            self.start()

    def expect_end(self) -> None:
        """A process that is ending may be killed next, so from now on any trouble has its events written at once."""
        self._is_ending = True

    def close_within(self, timeout_ms: float) -> None:
        self.expect_end()
        self._closing_since_ms, self._closed_by_ms = now_ms(), now_ms() + timeout_ms
        self._write_all_at_ms = min(self._write_all_at_ms, now_ms() + min(_WRITE_AFTER_MS, timeout_ms - _LAST_WRITE_MS))
        self._retry_at_ms = min(self._retry_at_ms, self._write_all_at_ms)
        self._backlog.hurry()

    def is_overdue(self) -> bool:
        """Whether a close has waited long enough for receipts."""
        return now_ms() >= max(self._write_all_at_ms, self._answered_at_ms + _CLOSING_MS)

    def await_backlog(self) -> None:
        """For a close whose live session is over. This process's own files get time while receipts come, and those of others a short turn."""
        backlog, outbox, since_ms = self._backlog, self._outbox, self._closing_since_ms
        backlog.must_wait = outbox.in_memory() > 0
        while self._keeper.is_running() and not backlog.must_wait and backlog.failed_at_ms < since_ms and now_ms() < self._closed_by_ms:
            is_awaited = outbox.has_backlog_of_its_own()
            if not is_awaited and self._keeper.has_looked and not backlog.has_work():
                return
            if now_ms() >= _CLOSING_MS + (max(since_ms, self._answered_at_ms, backlog.due_at_ms) if is_awaited else since_ms):
                return
            time.sleep(_POLL_S)

    def stop(self, timeout: float) -> None:
        self._backlog.stop()
        self._keeper.stop(timeout)

    def advance(self, cut_buffer: Callable[[], None], node: Address | None, is_in_trouble: bool) -> int:
        """Does what is due, and returns when to call again."""
        outbox, now = self._outbox, now_ms()
        is_stalled = is_in_trouble or any(batch.events and batch.in_flight and now - batch.sent_at_ms > _SLOW_MS for batch in outbox.sent.values())
        # While receipts flow, memory is the quickest way to the cluster.
        crowded = self._max_pending * (1 / 2 if is_stalled else 7 / 8)
        self.evict_while(lambda copy: bool(copy.file) and (outbox.in_memory() > crowded or len(outbox.ready) > _MOST_READY))
        self._backlog.live_node = node
        self._backlog.must_wait = is_stalled or any(batch.events and batch.has_copy() for batch in (*outbox.sent.values(), *outbox.ready))
        due_ms = self._write_due_ms(self._unwritten(), self._is_ending and is_in_trouble, outbox.in_memory() >= crowded)
        if now < due_ms:
            return int(min(due_ms, now + _TICK_MS))
        # While the disk fails, the buffer stays uncut, as it would without a spool.
        if not any(batch.copy and not batch.has_copy() for batch in self._unwritten()):
            cut_buffer()
        self._write(self._unwritten())
        return now + _TICK_MS

    def _unwritten(self) -> list[Batch]:
        batches = (*self._outbox.sent.values(), *self._outbox.ready)
        return [batch for batch in batches if batch.events and not batch.has_copy() and not self.holds(batch)]

    def _write_due_ms(self, unwritten: list[Batch], is_urgent: bool, is_crowded: bool) -> float:
        buffer = self._outbox.buffer
        firsts = [batch.events[0] for batch in unwritten] + buffer[:1]
        if self._is_writing or not firsts:
            return math.inf
        events = len(buffer) + sum(len(batch.events) for batch in unwritten)
        is_crowded = is_crowded and events >= min(self._outbox.batch_events, self._max_pending // 4)
        return max(self._retry_at_ms, 0 if is_urgent or is_crowded else min(self._write_all_at_ms, min(event[0] for event in firsts) + _WRITE_AFTER_MS))

    def _write(self, batches: list[Batch]) -> None:
        sequences = {id(batch): sequence for sequence, batch in self._outbox.sent.items()}
        writes = []
        for batch in batches:
            sequence = sequences.get(id(batch))
            sent_as = None if sequence is None else BatchName(self._session, sequence, batch.stamp_ms, STORED_FRAME)
            batch.copy = Copy()
            writes.append((batch.copy, batch.content(), sent_as))
        self._is_writing = True
        self._keeper.submit(functools.partial(self._write_job, writes))

    def _write_job(self, writes: list[tuple[Copy, Content, BatchName | None]]) -> None:
        try:
            for copy, content, sent_as in writes:
                if not copy.has_failed:
                    copy.file = self._on_disk(self._folder.write, content, sent_as, copy.claim)
            self._on_disk(self._folder.sync)
        except Exception:
            self._retry_at_ms = now_ms() + _RETRY_MS
            raise
        finally:
            for copy, _, _ in writes:
                copy.has_failed = copy.file is None
            self._is_writing = False
            self._note_progress()

    def has_room(self) -> bool:
        """Whether another batch may be numbered. Such a one cannot be evicted."""
        ready, sent = self._outbox.ready, self._outbox.sent.values()
        if self._naming or 4 * sum(len(batch.events) for batch in sent) > self._max_pending:
            return False
        return not (ready and ready[0].has_copy() and sum(batch.has_copy() for batch in sent) >= _MOST_SENT_COPIES)

    def correct_dates(self, batch: Batch) -> None:
        """For one that is about to be numbered, after which its dates are final."""
        if corrected := batch.content().corrected_by(batch.dating):
            copy, batch.events, batch.offset_ms = batch.copy, corrected.events, corrected.offset_ms
            if copy and batch.follow(copy).copy:
                self._keeper.submit(functools.partial(self._replace_job, self._folder.replace, copy, [(batch.copy, corrected)]))
        batch.undated = batch.dating = None

    def name(self, batch: Batch, sequence: int, form: int) -> None:
        """Holds a numbered batch until its file says so. Then no later process can send its events under another name."""
        assert batch.copy and not self._naming
        copy, sent_as = batch.copy, BatchName(self._session, sequence, batch.stamp_ms, form)
        self._naming = naming = _Naming(sequence, batch)
        self._keeper.submit(functools.partial(self._name_job, naming, copy, sent_as))

    def _name_job(self, naming: _Naming, copy: Copy, sent_as: BatchName) -> None:
        try:
            try:
                if copy.file and not naming.is_claimed():
                    copy.file = self._on_disk(self._folder.rename, copy.file, sent_as)
                    self._on_disk(self._folder.sync)
            except FileGone:
                self._note_gone([copy])
            naming.is_done = not copy.is_taken and naming.claim()
        finally:
            naming.until_ms = 0
            self._wake()
            if not naming.is_done and copy.file and copy.file.sent_as:
                # It was never sent.
                with contextlib.suppress(FileGone):
                    copy.file = self._on_disk(self._folder.make_new, copy.file)

    def _note_gone(self, copies: list[Copy]) -> None:
        """Memory still has their events, and sends them unless another process may."""
        is_deleted = self._on_disk(self._folder.is_undisturbed)
        for copy in copies:
            copy.file, copy.has_failed, copy.is_taken = None, is_deleted, not is_deleted

    def holds(self, batch: Batch) -> bool:
        return self._naming is not None and self._naming.batch is batch

    def is_naming(self) -> bool:
        return self._naming is not None

    def end_naming(self) -> int | None:
        """Lets the held batch go once its name is durable. If the disk fails or is slow, returns the number of one that is left to its file."""
        naming = self._naming
        if not naming or not (naming.is_done or (now_ms() >= naming.until_ms and naming.claim())):
            return None
        self._naming = None
        if naming.is_done:
            return None
        for batch in (naming.batch, *self._outbox.ready):
            batch.do_without_draft()
        if not naming.batch.has_copy():
            return None
        self._outbox.unnumber(naming.sequence)
        self._keep_unsettled(naming.sequence, lambda: None, [])
        self._evict_first()
        self.evict_while(lambda copy: True)
        return naming.sequence

    def settled(self, sequence: int, batch: Batch) -> None:
        """Takes a batch that has its final answer."""
        if batch.events:
            self._answered_at_ms = now_ms()
        if (copy := batch.copy) and (batch.has_copy() or any(part.copy for part in batch.parts)):
            parts = [(part.copy, part.content()) for part in batch.parts if part.copy]
            self._keep_unsettled(sequence, functools.partial(self._replace_job, self._folder.settle, copy, parts), [part for part, _ in parts])

    def _keep_unsettled(self, sequence: int, job: Callable[[], None], successors: list[Copy]) -> None:
        """Until the job has run, and for good if another process has the file."""
        def run() -> None:
            job()
            if not any(copy.is_taken for copy in successors):
                self._numbers_on_disk.discard(sequence)
            self._wake()

        self._numbers_on_disk.add(sequence)
        self._keeper.submit(run)

    def numbers_on_disk(self) -> set[int]:
        """Those of finished batches that a file may still have. The cluster must be able to tell the next process their fate."""
        return self._numbers_on_disk.copy()

    def needs_new_session(self, sequence: int) -> bool:
        """Whether the disk has kept one of those for so long that this session must not go on, or the cluster would forget it."""
        return sequence - min(self.numbers_on_disk(), default=sequence) >= _MOST_AHEAD

    def begin_session(self) -> bytes:
        """Its numbers go on from the last one's."""
        self._session = secrets.token_hex(8)
        self._numbers_on_disk.clear()
        return _wire.SPOOL_SESSION + self._session.encode()

    def may_leave(self) -> bool:
        """Whether no retry can come, from this process or the next."""
        return not self._outbox.holds_events() and not self._numbers_on_disk

    def _replace_job(self, replace: Callable[[SpoolFile, list[Content]], list[SpoolFile | None]], whole: Copy, parts: list[tuple[Copy, Content]]) -> None:
        try:
            files = self._on_disk(replace, whole.file, [content for _, content in parts]) if whole.file else [None] * len(parts)
            for (part, _), file in zip(parts, files, strict=True):
                part.file, part.has_failed = file, file is None
        except FileGone:
            self._note_gone([part for part, _ in parts])
        finally:
            for part, _ in parts:
                part.is_taken = not part.file and not part.has_failed
            self._note_progress()

    def evict_while(self, condition: Callable[[Copy], bool]) -> None:
        """Leaves the oldest unnumbered batches to the backlog."""
        ready = self._outbox.ready
        while ready and ready[0].copy and ready[0].has_copy() and condition(ready[0].copy) and self._evict_first():
            pass

    def _evict_first(self) -> bool:
        if batch := self._outbox.evict():
            self._keeper.submit(functools.partial(self._hand_over_job, batch))
        return batch is not None

    def _hand_over_job(self, batch: Batch) -> None:
        self._outbox.hand_over(batch)
        if batch.copy and batch.copy.file:
            self._backlog.add(Entry(batch.copy.file, batch.position, batch.dating))
        self._note_progress()

    def _adopted_job(self, file: SpoolFile) -> None:
        self._outbox.adopt(file.events)
        self._backlog.add(Entry(file))

    def _note_progress(self) -> None:
        self._outbox.notify()
        self._wake()
