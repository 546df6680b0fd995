"""Holds each event until its fate is known, and counts the fates."""

import itertools
import threading
from collections import Counter, deque
from dataclasses import dataclass, field

from ._clock import Dating, now_ms
from ._log import Log
from ._spool_file import Content, SpoolFile
from ._wire import WITHDRAWN_LIST, Answer, Event

# With so few, no names can take a batch over the limits on bytes and regions.
_BATCH_EVENTS = 4000
# Long labels make batches smaller. Beside its labels and its unit, an event takes at most the second.
_BATCH_BYTES = 2_000_000
_EVENT_BYTES = 290
# Events that were spooled longer ago belong to windows that have closed.
_RECENT_MS = 10_000


@dataclass(frozen=True)
class Stats:
    """What became of this process's events. Each call to `record` is in exactly one of the first six counts, or in `spooled`."""

    saved: int = 0
    """Durable in the cluster."""
    pending: int = 0
    """Only in memory: buffered, or sent and not yet answered."""
    dropped: int = 0
    """Never sent, because the buffer was full or the client closed."""
    invalid: int = 0
    """Never sent, because a field broke the rules."""
    refused: int = 0
    """Sent, and certainly not saved."""
    unknown: int = 0
    """Sent, and saved once or not at all."""
    redated: int = 0
    """The saved events that count in another window than their own."""
    ignored: int = 0
    """Labels and amounts that were left out, because they broke the rules or the cluster's upgrade is not finalized."""
    spooled: int = 0
    """On disk, and not yet answered. Events that other processes have left there enter the counts here."""

    @property
    def lost(self) -> int:
        """The events that will never get a receipt."""
        return self.dropped + self.invalid + self.refused + self.unknown


@dataclass
class Copy:
    """A batch's place in the spool. With none of the first three set, it is still being written."""

    file: SpoolFile | None = None
    has_failed: bool = False  # there is certainly no file
    is_taken: bool = False  # there may be one, which is not this process's
    made_at_ms: int = field(default_factory=now_ms)
    _claim: threading.Lock = field(default_factory=threading.Lock)

    def claim(self) -> bool:
        """The keeper claims it before the file gets its name, and the sender to do without a file. Only the winner changes it from then on."""
        return self._claim.acquire(blocking=False)

    def is_recent(self) -> bool:
        return now_ms() - self.made_at_ms < _RECENT_MS


@dataclass(eq=False)
class Batch:
    events: list[Event]
    offset_ms: int
    position: int  # how many events were recorded before the first that it may hold
    part_of: int | None = None  # the number under which its events were first sent, and refused
    dropped_before: int = 0  # how many events were dropped just before its first
    frame: bytes = b""
    list_id: bytes = b""  # of the list that the frame uses
    attempts: int = 0
    sent_at_ms: int = 0
    in_flight: bool = False
    stamp_ms: int = 0
    copy: Copy | None = None
    undated: list[Event] | None = None  # as in its `Content`
    dating: Dating | None = None
    parts: list["Batch"] = field(default_factory=list)  # what its final answer left to send again

    def content(self) -> Content:
        return Content(self.events, self.offset_ms, self.frame, self.undated)

    def do_without_draft(self) -> None:
        """Gives up its copy, unless the file may have its name."""
        if self.copy and self.copy.claim():
            self.copy.has_failed = True

    def follow(self, copy: Copy | None) -> "Batch":
        """Gives it a file that takes the place of that one, so that it cannot do without."""
        self.copy = Copy() if copy and not copy.has_failed else None
        if self.copy:
            self.copy.claim()
        return self

    def has_copy(self) -> bool:
        """Whether a file may hold its events."""
        return self.copy is not None and not self.copy.has_failed

    def is_on_disk(self) -> bool:
        return self.copy is not None and self.copy.file is not None


class Outbox:
    """Events go from `buffer` to `ready` to `sent`. Only the sending thread moves them. A spool may evict them from `ready`.

    Adding is one atomic append, without a lock. So it cannot wait for the sender, deadlock in a
    signal handler, or be left half done by a KeyboardInterrupt.
    """

    def __init__(self, max_pending: int, log: Log) -> None:
        self.buffer: list[Event] = []
        self.ready: deque[Batch] = deque()
        self.sent: dict[int, Batch] = {}
        self.batch_events = min(_BATCH_EVENTS, (max_pending + 1) // 2)
        self.closed = False
        self.abandoned = False
        self._sender_ended = False
        self._max_pending = max_pending
        self._log = log
        self._cut_events = 0
        self._seen_in_buffer = 0
        self._unseen_in_batches: list[Event] = []
        self._batched_events = 0
        # How many events were dropped at each place that no batch has passed. A place is the number taken before.
        self._drops: Counter[int] = Counter()
        self._counts: Counter[str] = Counter()
        # Batches that have been evicted, until the keeper's thread has handed them to the backlog.
        self._evicting: set[Batch] = set()
        # Those that turned out to have no file, until the sending thread makes them ready.
        self._returned: list[Batch] = []
        # By their batches' positions, how many of this process's own events are in the backlog.
        self._in_backlog: Counter[int] = Counter()
        # The copies and sizes of those that were evicted since the last batch was numbered.
        self._evicted: deque[tuple[Copy, int]] = deque()
        self._final_places: tuple[int, int] | None = None
        self._changed = threading.Condition()

    def add(self, event: Event) -> bool:
        if self.closed or (len(self.buffer) + self._batched_events >= self._max_pending and not self._can_make_room()):
            self._drop()
            self._log.warn("drops events: %s", "it is closed" if self.closed else "its buffer is full")
            return False
        if (details := event[7]) and (fitting := _BATCH_BYTES // (_EVENT_BYTES + len(details[0]) + len(details[2] or b""))) < self.batch_events:
            self.batch_events = fitting
        self.buffer.append(event)
        return True

    def _can_make_room(self) -> bool:
        """The sending thread is about to evict the first ready batches that are on disk."""
        with self._changed:
            return self.in_memory() - sum(len(batch.events) for batch in itertools.takewhile(Batch.is_on_disk, self.ready)) < self._max_pending

    def _drop(self) -> None:
        with self._changed:
            self._counts["dropped"] += 1
            if not self.closed:
                self._drops[self._cut_events + len(self.buffer)] += 1

    def is_at_drop(self) -> bool:
        """Whether events were dropped just after the last batch."""
        with self._changed:
            return self._cut_events in self._drops

    def backlog(self, first: Batch) -> int:
        """The events that wait behind the first ready batch, and those that were dropped since the batch before it."""
        with self._changed:
            in_ready = sum(len(batch.events) + batch.dropped_before for batch in self.ready)
            evicted = sum(events for copy, events in self._evicted if copy.is_recent())
            return in_ready - len(first.events) + len(self.buffer) + sum(self._drops.values()) + evicted

    def in_memory(self) -> int:
        return len(self.buffer) + self._batched_events

    def holds_events(self) -> bool:
        return self.in_memory() > 0 or bool(self._evicting)

    def has_backlog_of_its_own(self) -> bool:
        return bool(self._evicting or self._in_backlog)

    def is_at_eviction(self) -> bool:
        """Whether a batch was evicted since the last one was numbered."""
        return bool(self._evicted)

    def is_all_in_flight(self) -> bool:
        with self._changed:
            return not self.buffer and not self.ready and all(batch.in_flight for batch in self.sent.values())

    def take_unseen(self) -> list[Event]:
        """The events since the last call, also those that have been cut meanwhile."""
        buffered = self.buffer[self._seen_in_buffer:]
        events, self._unseen_in_batches = self._unseen_in_batches + buffered, []
        self._seen_in_buffer += len(buffered)
        return events

    def count(self, fate: str) -> None:
        with self._changed:
            self._counts[fate] += 1

    def ignore(self, fields: int, reason: object) -> None:
        with self._changed:
            self._counts["ignored"] += fields
        self._log.warn("sends events without a label or an amount: %s", reason)

    def strip_details(self, batch: Batch) -> None:
        """For a form that has no place for labels and amounts."""
        if fields := detail_count(batch.events):
            batch.events = [(*event[:7], None) for event in batch.events]
            self.ignore(fields, "the cluster's upgrade is not finalized")

    def cut(self, offset_ms: int, most_events: int = _BATCH_EVENTS) -> Batch:
        """A batch ends where events were dropped, so that each loss lies between two batches."""
        with self._changed:
            dropped_before = self._drops.pop(self._cut_events, 0)
            if self._drops:
                most_events = min(most_events, min(self._drops) - self._cut_events)
            batch = Batch(self.buffer[:min(most_events, self.batch_events)], offset_ms, self._cut_events, dropped_before=dropped_before)
            size = len(batch.events)
            self._unseen_in_batches += batch.events[self._seen_in_buffer:]
            self._seen_in_buffer = max(0, self._seen_in_buffer - size)
            self.ready.append(batch)
            del self.buffer[:size]
            self._batched_events += size
            self._cut_events += size
            return batch

    def number(self, sequence: int) -> bool:
        """Moves the first ready batch to `sent`, unless it has been reported as dropped."""
        with self._changed:
            if not self.abandoned:
                self.sent[sequence] = self.ready.popleft()
                self._evicted.clear()
            return not self.abandoned

    def unnumber(self, sequence: int) -> None:
        """For a batch that was never sent. Its drops have had their gap."""
        with self._changed:
            self.sent[sequence].dropped_before = 0
            self.ready.appendleft(self.sent.pop(sequence))

    def evict(self) -> Batch | None:
        """Lets go of the first ready batch, which has a copy."""
        with self._changed:
            if self.abandoned:
                return None
            batch = self.ready.popleft()
            assert batch.copy
            self._evicting.add(batch)
            self._batched_events -= len(batch.events)
            while self._evicted and not self._evicted[0][0].is_recent():
                self._evicted.popleft()
            self._evicted.append((batch.copy, len(batch.events)))
            if self.ready:
                self.ready[0].dropped_before += batch.dropped_before
            elif batch.dropped_before:
                self._drops[self._cut_events] += batch.dropped_before
            return batch

    def hand_over(self, batch: Batch) -> None:
        """Counts an evicted batch, once no job is left for its copy. Memory takes it back if it has come to have no file."""
        size = len(batch.events)
        with self._changed:
            if self.abandoned:
                return
            self._evicting.remove(batch)
            self._count_spooled(batch.position, size)
            if not batch.has_copy():
                self.unspool(batch.position, Batch(batch.events, batch.offset_ms, batch.position, undated=batch.undated, dating=batch.dating))
        if batch.has_copy() and not batch.is_on_disk():
            self.settle_spooled(batch.position, size, "unknown", "another process may have their file")

    def unspool(self, position: int | None, batch: Batch) -> None:
        """For events of the backlog that no file has."""
        with self._changed:
            if not self.abandoned:
                self._count_spooled(position, -len(batch.events))
                self._batched_events += len(batch.events)
                self._returned.append(batch)

    def ready_returned(self) -> bool:
        with self._changed:
            returned, self._returned = self._returned, []
            self.ready.extend(returned)
        return bool(returned)

    def adopt(self, events: int) -> None:
        self._count_spooled(None, events)

    def save_spooled(self, position: int | None, answer: Answer) -> None:
        self._count_spooled(position, -answer.saved, saved=answer.saved, redated=answer.redated)

    def settle_spooled(self, position: int | None, lost: int, fate: str, reason: object) -> None:
        if lost:
            self._count_spooled(position, -lost, **{fate: lost})
            self._log.warn("counts %d events as %s: %s", lost, fate, reason)

    def _count_spooled(self, position: int | None, spooled: int, **others: int) -> None:
        """The position is that of their batch, if this process has recorded them."""
        with self._changed:
            if not self.abandoned:
                self._counts.update(spooled=spooled, **others)
                if position is not None:
                    self._in_backlog[position] += spooled
                    if not self._in_backlog[position]:
                        del self._in_backlog[position]
                self._changed.notify_all()

    def notify(self) -> None:
        with self._changed:
            self._changed.notify_all()

    def settle(self, answer: Answer) -> bool:
        """Takes a final answer. Returns whether it leaves the fate of some events unknown."""
        batch = self.sent[answer.sequence]
        parts, fate = remainder(batch.events, batch.attempts, answer)
        batch.do_without_draft()
        lost = len(batch.events) - answer.saved - sum(map(len, parts))
        with self._changed:
            if self.abandoned:
                return False
            part_of = answer.sequence if batch.part_of is None else batch.part_of
            batch.parts = [Batch(part, batch.offset_ms, batch.position, part_of).follow(batch.copy) for part in parts]
            self.ready.extend(batch.parts)
            del self.sent[answer.sequence]
            self._counts.update({"saved": answer.saved, "redated": answer.redated, fate: lost})
            self._batched_events -= answer.saved + lost
            self._changed.notify_all()
        if lost:
            self._log.warn("counts %d events as %s: %s", lost, fate, answer.detail)
        return lost > 0 and fate == "unknown"

    def await_settled(self, timeout: float | None) -> None:
        """Waits for the events that are here now."""
        self._await(timeout, or_spooled=False)

    def await_settled_or_spooled(self, timeout: float | None) -> None:
        self._await(timeout, or_spooled=True)

    def _await(self, timeout: float | None, *, or_spooled: bool) -> None:
        with self._changed:
            end = self._cut_events + len(self.buffer)
            self._changed.wait_for(lambda: self.abandoned or self._settled_events(or_spooled) >= end, timeout)

    def note_senders_end(self) -> None:
        with self._changed:
            self._sender_ended = True
            self._changed.notify_all()

    def await_senders_end(self, timeout: float | None) -> None:
        """A signal handler may have interrupted a holder of the lock. This wait releases that hold too."""
        with self._changed:
            self._changed.wait_for(lambda: self.abandoned or self._sender_ended, timeout)

    def abandon(self) -> None:
        """Gives up on what is pending. The counts are then final, even if the sending thread is stuck."""
        with self._changed:
            pending = self.stats().pending
            self._final_places = self._places()
            self.closed = self.abandoned = True
            self._changed.notify_all()
        if pending:
            self._log.warn("closed with %d events that have no receipt", pending)

    def stats(self) -> Stats:
        with self._changed:
            counts = self._counts.copy()
            on_disk, in_doubt = self._places()
            pending = self.in_memory() + sum(len(batch.events) for batch in self._evicting) - on_disk
            counts.update(spooled=on_disk)
            if self.abandoned:
                counts.update(unknown=in_doubt, dropped=pending - in_doubt)
            else:
                counts.update(pending=pending)
        return Stats(**counts)

    def _places(self) -> tuple[int, int]:
        """How many events in batches are on disk, and how many others may be there or have been sent."""
        if self._final_places:
            return self._final_places
        batches = [*self.sent.values(), *(batch for batch in (*self.ready, *self._evicting) if batch.has_copy())]
        on_disk = sum(len(batch.events) for batch in batches if batch.is_on_disk())
        return on_disk, sum(len(batch.events) for batch in batches) - on_disk

    def _settled_events(self, or_spooled: bool) -> int:
        batches = (*self.ready, *self.sent.values(), *self._evicting, *self._returned)
        positions = [batch.position for batch in batches if batch.events and not (or_spooled and batch.is_on_disk())]
        return min([self._cut_events, *positions, *(() if or_spooled else self._in_backlog)])


def detail_count(events: list[Event]) -> int:
    """How many labels and amounts they have."""
    return sum(details[0][0] + (details[2] is not None) for event in events if (details := event[7]))


def remainder(events: list[Event], attempts: int, answer: Answer) -> tuple[list[list[Event]], str]:
    """The unsaved events that are to go again under new numbers, and the fate of the other unsaved ones."""
    if answer.status == 200 or answer.withdrawn:
        if answer.saved + len(answer.withdrawn) != len(events):
            raise ConnectionError("it sent a receipt that does not fit its batch")
        return _by_region([events[index] for index in answer.withdrawn]), "refused"
    # A node withdraws a batch before it calls it too large, which settles every attempt.
    if answer.status == 413 and len(events) > 1:
        return [events[:len(events) // 2], events[len(events) // 2:]], "refused"
    if answer.field == WITHDRAWN_LIST:
        return [events], "refused"
    if answer.field == "withdrawn":
        return _by_region(events), "refused"
    # Any other refusal speaks for one attempt, and an earlier one may have been saved.
    if answer.status == 409 or (attempts > 1 and answer.field != "withdrawn_regions"):
        return [], "unknown"
    if answer.barred_regions:
        others = [event for event in events if event[3] not in answer.barred_regions]
        return [others] if others else [], "refused"
    regions = _by_region(events)
    return regions if answer.status == 400 and len(regions) > 1 else [], "refused"


def _by_region(events: list[Event]) -> list[list[Event]]:
    regions: dict[bytes, list[Event]] = {}
    for event in events:
        regions.setdefault(event[3], []).append(event)
    return list(regions.values())
