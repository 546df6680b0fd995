"""How far a session may tell the cluster that its events are complete."""

from ._wire import Event

_LEAST_MEMORY_MS = 2_500
_MOST_MEMORY_MS = 60_000
_MEMORY_PER_DELAY = 10
# An event that is later than this misses a window with the default grace.
_STRAY_MS = 400
# So many punctual events excuse one stray, which is half the share that marks a window.
_PUNCTUAL_PER_STRAY = 200
_MOST_CREDIT = 5 * _PUNCTUAL_PER_STRAY
# Long enough for the windows around a gap to close, once the batch after it is saved.
_GAP_OPEN_MS = 60_000
# A node remembers so many of a session's numbers.
_REMEMBERED = 1024


class _RecentPeak:
    """The greatest of some recent delays. A longer one is remembered for longer, so a hiccup passes soon and a habit does not."""

    def __init__(self) -> None:
        self._until_ms: dict[int, int] = {}

    def add(self, at_ms: int, delay_ms: int) -> None:
        self._until_ms = {delay: until for delay, until in self._until_ms.items() if delay > delay_ms}
        self._until_ms[delay_ms] = at_ms + min(_MOST_MEMORY_MS, _LEAST_MEMORY_MS + _MEMORY_PER_DELAY * delay_ms)

    def get(self, at_ms: int) -> int:
        self._until_ms = {delay: until for delay, until in self._until_ms.items() if until > at_ms}
        return max(self._until_ms, default=0)


class Watermark:
    """Estimates the time before which the application will record no more events.

    That is the present, less the greatest lateness that the application has recently shown, however great.
    A rare stray event is ignored: the cluster counts those exactly, and they must not mark a minute of windows.
    Times that are named `at` are by the monotonic clock, and `offset_ms` turns them into the cluster's.
    """

    def __init__(self) -> None:
        self.trails_ms = 0
        self._lateness = _RecentPeak()
        self._disorder = _RecentPeak()
        self._newest_ms: int | None = None
        self._credit = 0

    def note(self, events: list[Event], offset_ms: int) -> None:
        """Takes each event once, in the order of recording."""
        if not events:
            return
        late_ms = disorder_ms = 0
        newest_ms = self._newest_ms
        for event in events:
            recorded_ms = event[0] + offset_ms
            time_ms = recorded_ms if event[1] is None else min(event[1], recorded_ms)
            if recorded_ms - time_ms <= _STRAY_MS:
                self._credit = min(_MOST_CREDIT, self._credit + 1)
            elif self._credit >= _PUNCTUAL_PER_STRAY:
                self._credit -= _PUNCTUAL_PER_STRAY
                continue
            newest_ms = time_ms if newest_ms is None else min(max(newest_ms, time_ms), recorded_ms)
            late_ms = max(late_ms, recorded_ms - time_ms)
            disorder_ms = max(disorder_ms, newest_ms - time_ms)
        self._newest_ms = newest_ms
        self._lateness.add(events[-1][0], late_ms)
        self._disorder.add(events[-1][0], disorder_ms)

    def before(self, at_ms: int, offset_ms: int) -> int:
        """No event that is recorded from that moment on is expected to be older."""
        return at_ms + offset_ms - self._lateness.get(at_ms)

    def after_all(self, at_ms: int, offset_ms: int) -> int:
        """Likewise, once all events are in batches. However late it records, the application is then done with all before its newest event, but for its disorder."""
        mark_ms = self.before(at_ms, offset_ms)
        if self._newest_ms is not None:
            mark_ms = max(mark_ms, min(self._newest_ms, at_ms + offset_ms) - 2 * self._disorder.get(at_ms))
        self.trails_ms = at_ms + offset_ms - mark_ms
        return mark_ms


class Gaps:
    """The numbers that stand for lost events. While one is not called settled, the cluster does not take the windows around it as complete."""

    def __init__(self) -> None:
        self._first: int | None = None
        self._last = 0
        self._close_at_ms: int | None = None
        self._spooled: list[int] = []

    def add(self, sequence: int) -> None:
        self._first = sequence if self._first is None else min(self._first, sequence)
        self._last = max(self._last, sequence)
        self._close_at_ms = None

    def add_spooled(self, sequence: int) -> None:
        """For events that will come later. It is open only until the batch after it is answered."""
        self._spooled.append(sequence)

    def limit(self, oldest_unanswered: int, sequence: int, at_ms: int) -> int:
        """The most that the batch with this number may call settled."""
        if self._close_at_ms is None and oldest_unanswered > self._last + 1:
            self._close_at_ms = at_ms + _GAP_OPEN_MS
        if self._close_at_ms is not None and at_ms >= self._close_at_ms:
            self._first = None
        self._spooled = [gap for gap in self._spooled if oldest_unanswered <= gap + 1]
        most = min([oldest_unanswered, *self._spooled])
        return most if self._first is None else min(most, max(self._first, sequence - _REMEMBERED + 1))
