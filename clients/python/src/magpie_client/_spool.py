"""Copies to disk what has waited too long for a receipt. Memory keeps it too, so a short outage goes as it would without a spool."""

import contextlib
import functools
import math
import threading
from collections.abc import Callable
from pathlib import Path

from ._backlog import Backlog
from ._clock import now_ms
from ._folder import FileGone, Folder
from ._keeper import Keeper
from ._log import Log
from ._nodes import ClusterPin
from ._outbox import Batch, Copy, Outbox
from ._settings import Address, Settings
from ._spool_file import STORED_FRAME, BatchName, Content, SpoolFile

_WRITE_AFTER_MS = 2_000
_RETRY_MS = 2_000
_TICK_MS = 200
_NAMING_TIMEOUT_MS = 1_000
# While a live batch has waited for so long, the backlog waits too.
_SLOW_MS = 1_000
# Each is a file, so a slow sender would gather one every two seconds.
_MOST_READY = 256
# Of a close's timeout, so much is kept for the disk.
_LAST_WRITE_MS = 500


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


class Spool:
    """The sending thread calls it and never waits for the disk. The methods that end in `_job` run on the keeper's thread, in order."""

    def __init__(self, path: Path, settings: Settings, pin: ClusterPin, session: str, outbox: Outbox, log: Log, wake: Callable[[], None]) -> None:
        self._session = session
        self._outbox = outbox
        self._log = log
        self._wake = wake
        self._max_pending = settings.max_pending
        self._folder = Folder(path, settings.spool_bytes)
        self._backlog = Backlog(settings, pin, self._folder, outbox, log)
        self._keeper = Keeper(self._folder, log, self._adopted_job)
        self._naming: _Naming | None = None
        self._is_writing = False
        self._is_ending = False
        self._retry_at_ms = 0.0
        self._write_all_at_ms = math.inf

    def start(self) -> None:
        self._keeper.start()

    def start_if_shared(self) -> None:
        """A process that records nothing still sends what others have left."""
        if self._folder.others():
            self.start()

    def expect_end(self) -> None:
        """A process that is ending may be killed next, so from now on any trouble has its events written at once."""
        self._is_ending = True

    def close_within(self, timeout_ms: float) -> None:
        self.expect_end()
        self._write_all_at_ms = min(self._write_all_at_ms, now_ms() + min(_WRITE_AFTER_MS, timeout_ms - _LAST_WRITE_MS))
        self._retry_at_ms = min(self._retry_at_ms, self._write_all_at_ms)

    def is_overdue(self) -> bool:
        """Whether a close has waited long enough for receipts."""
        return now_ms() >= self._write_all_at_ms

    def stop(self, timeout: float) -> None:
        self._backlog.stop()
        self._keeper.stop(timeout)

    def advance(self, cut_buffer: Callable[[], None], node: Address | None, is_in_trouble: bool) -> int:
        """Does what is due, and returns when to call again."""
        outbox, now = self._outbox, now_ms()
        self.evict_while(lambda copy: bool(copy.file) and (2 * outbox.in_memory() > self._max_pending or len(outbox.ready) > _MOST_READY))
        batches = [batch for batch in (*outbox.sent.values(), *outbox.ready) if batch.events]
        self._backlog.live_node = node
        self._backlog.must_wait = is_in_trouble or any(batch.has_copy() or (batch.in_flight and now - batch.sent_at_ms > _SLOW_MS) for batch in batches)
        due_ms = self._write_due_ms(self._unwritten(), self._is_ending and is_in_trouble)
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

    def _write_due_ms(self, unwritten: list[Batch], is_urgent: bool) -> float:
        buffer = self._outbox.buffer
        firsts = [batch.events[0] for batch in unwritten] + buffer[:1]
        if self._is_writing or not firsts:
            return math.inf
        events = len(buffer) + sum(len(batch.events) for batch in unwritten)
        is_crowded = 2 * self._outbox.in_memory() >= self._max_pending and events >= min(self._outbox.batch_events, self._max_pending // 4)
        return max(self._retry_at_ms, 0 if is_urgent or is_crowded else min(self._write_all_at_ms, min(event[0] for event in firsts) + _WRITE_AFTER_MS))

    def _write(self, batches: list[Batch]) -> None:
        sequences = {id(batch): sequence for sequence, batch in self._outbox.sent.items()}
        writes = []
        for batch in batches:
            sequence = sequences.get(id(batch))
            sent_as = None if sequence is None else BatchName(self._session, sequence, batch.stamp_ms, STORED_FRAME)
            batch.copy = Copy()
            writes.append((batch.copy, Content(batch.events, batch.offset_ms, batch.frame), sent_as))
        self._is_writing = True
        self._keeper.submit(functools.partial(self._write_job, writes))

    def _write_job(self, writes: list[tuple[Copy, Content, BatchName | None]]) -> None:
        try:
            for copy, content, sent_as in writes:
                copy.file = self._folder.write(content, sent_as)
            self._folder.sync()
        except Exception:
            self._retry_at_ms = now_ms() + _RETRY_MS
            raise
        finally:
            for copy, _, _ in writes:
                copy.has_failed = copy.file is None
            self._is_writing = False
            self._note_progress()

    def name(self, batch: Batch, sequence: int, form: int) -> None:
        """Holds a numbered batch until its file says so. Then no later process can send its events under another name."""
        assert batch.copy and not self._naming
        copy, sent_as = batch.copy, BatchName(self._session, sequence, batch.stamp_ms, form)
        self._naming = naming = _Naming(sequence, batch)
        self._keeper.submit(functools.partial(self._name_job, naming, copy, sent_as))

    def _name_job(self, naming: _Naming, copy: Copy, sent_as: BatchName) -> None:
        try:
            if copy.file:
                copy.file = self._folder.rename(copy.file, sent_as)
                self._folder.sync()
            naming.is_done = not copy.is_taken and naming.claim()
        except FileGone:
            copy.file, copy.is_taken = None, True
        finally:
            naming.until_ms = 0
            self._wake()
            if not naming.is_done and copy.file and copy.file.sent_as:
                # It was never sent, and its number will be called settled.
                with contextlib.suppress(FileGone, OSError):
                    copy.file = self._folder.rename(copy.file, None)

    def holds(self, batch: Batch) -> bool:
        return self._naming is not None and self._naming.batch is batch

    def is_naming(self) -> bool:
        return self._naming is not None

    def end_naming(self) -> int | None:
        """Lets the held batch go once its name is durable. If the disk fails or is slow, evicts it, and returns its number."""
        naming = self._naming
        if naming and naming.is_done:
            self._naming = None
        elif naming and now_ms() >= naming.until_ms and naming.claim():
            self._naming = None
            self._outbox.unnumber(naming.sequence)
            self._evict_first()
            self.evict_while(lambda copy: True)
            return naming.sequence
        return None

    def settled(self, batch: Batch) -> None:
        """Takes a batch that has its final answer."""
        if copy := batch.copy:
            parts = [(part.copy, Content(part.events, part.offset_ms)) for part in batch.parts if part.copy]
            self._keeper.submit(functools.partial(self._replace_job, copy, parts))

    def _replace_job(self, copy: Copy, parts: list[tuple[Copy, Content]]) -> None:
        try:
            files = self._folder.replace(copy.file, [content for _, content in parts]) if copy.file else [None] * len(parts)
            for (part, _), file in zip(parts, files, strict=True):
                part.file, part.has_failed = file, file is None
        except Exception:
            for part, _ in parts:
                part.is_taken = True
            raise
        finally:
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
            self._backlog.add(batch.copy.file)
        self._note_progress()

    def _adopted_job(self, file: SpoolFile) -> None:
        self._outbox.adopt(file.events)
        self._backlog.add(file)

    def _note_progress(self) -> None:
        self._outbox.notify()
        self._wake()
