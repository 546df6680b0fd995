"""Holds each event until its fate is known, and counts the fates."""

import threading
from collections import Counter, deque
from dataclasses import dataclass

from ._log import Log
from ._wire import WITHDRAWN_LIST, Answer, Event

# With so few, no names can take a batch over the limits on bytes and regions.
_BATCH_EVENTS = 4000
# Long labels make batches smaller. Beside its labels and its unit, an event takes at most the second.
_BATCH_BYTES = 2_000_000
_EVENT_BYTES = 290


@dataclass(frozen=True)
class Stats:
    """What became of this process's events. Each call to `record` is in exactly one of the first six counts."""

    saved: int = 0
    """Durable in the cluster."""
    pending: int = 0
    """Buffered, or sent and not yet answered."""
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

    @property
    def lost(self) -> int:
        """The events that will never get a receipt."""
        return self.dropped + self.invalid + self.refused + self.unknown


@dataclass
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


class Outbox:
    """Events go from `buffer` to `ready` to `sent`. Only the sending thread moves them.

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
        self._changed = threading.Condition()

    def add(self, event: Event) -> bool:
        if self.closed or len(self.buffer) + self._batched_events >= self._max_pending:
            self._drop()
            self._log.warn("drops events: %s", "it is closed" if self.closed else "its buffer is full")
            return False
        if (details := event[7]) and (fitting := _BATCH_BYTES // (_EVENT_BYTES + len(details[0]) + len(details[2] or b""))) < self.batch_events:
            self.batch_events = fitting
        self.buffer.append(event)
        return True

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
            return in_ready - len(first.events) + len(self.buffer) + sum(self._drops.values())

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
        if fields := sum(details[0][0] + (details[2] is not None) for event in batch.events if (details := event[7])):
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
            return not self.abandoned

    def settle(self, answer: Answer) -> bool:
        """Takes a final answer. Returns whether it leaves the fate of some events unknown."""
        batch = self.sent[answer.sequence]
        parts, fate = _remainder(batch, answer)
        lost = len(batch.events) - answer.saved - sum(map(len, parts))
        with self._changed:
            if self.abandoned:
                return False
            part_of = answer.sequence if batch.part_of is None else batch.part_of
            self.ready.extend([Batch(part, batch.offset_ms, batch.position, part_of) for part in parts])
            del self.sent[answer.sequence]
            self._counts.update({"saved": answer.saved, "redated": answer.redated, fate: lost})
            self._batched_events -= answer.saved + lost
            self._changed.notify_all()
        if lost:
            self._log.warn("counts %d events as %s: %s", lost, fate, answer.detail)
        return lost > 0 and fate == "unknown"

    def await_settled(self, timeout: float | None) -> None:
        """Waits for the events that are here now."""
        with self._changed:
            end = self._cut_events + len(self.buffer)
            self._changed.wait_for(lambda: self.abandoned or self._settled_events() >= end, timeout)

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
            self.closed = self.abandoned = True
            self._changed.notify_all()
        if pending:
            self._log.warn("closed with %d events that have no receipt", pending)

    def stats(self) -> Stats:
        with self._changed:
            counts = self._counts.copy()
            pending = len(self.buffer) + self._batched_events
            if self.abandoned:
                unanswered = sum(len(batch.events) for batch in self.sent.values())
                counts.update(unknown=unanswered, dropped=pending - unanswered)
            else:
                counts.update(pending=pending)
        return Stats(**counts)

    def _settled_events(self) -> int:
        return min((batch.position for batch in (*self.ready, *self.sent.values()) if batch.events), default=self._cut_events)


def _remainder(batch: Batch, answer: Answer) -> tuple[list[list[Event]], str]:
    """The unsaved events that are to go again under new numbers, and the fate of the other unsaved ones."""
    events = batch.events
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
    if answer.status == 409 or (batch.attempts > 1 and answer.field != "withdrawn_regions"):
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
