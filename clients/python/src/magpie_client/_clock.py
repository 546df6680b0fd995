"""The cluster's time, kept by the monotonic clock, so that a wrong system clock misdates nothing."""

import time
from dataclasses import dataclass

from ._wire import Event

_RENEW_MS = 600_000
_RENEW_ROUGH_MS = 20_000
_RENEW_WRONG_MS = 2_000
_TOLERANCE_MS = 100
# Drift and slews are corrected before they reach this.
_NOTABLE_MS = 500


def now_ms() -> int:
    return time.monotonic_ns() // 1_000_000


def _system_offset_ms() -> int:
    return time.time_ns() // 1_000_000 - now_ms()


def _fits(offset_ms: int, least_ms: int, most_ms: int, slack_ms: int = _TOLERANCE_MS) -> bool:
    return least_ms - slack_ms <= offset_ms <= most_ms + slack_ms


def offset_by(clock: "ClusterClock | None") -> int:
    """The best guess while no node may be there to ask."""
    return clock.offset_ms if clock else _system_offset_ms()


def dated_by(clock: "ClusterClock | None", events: list[Event]) -> list[Event]:
    """Gives each event a date by the last greeting's clock, or else by the system's.

    If the system's clock has since gone further than the monotonic one, the host was suspended, unless that step only set the clock right.
    """
    if not clock:
        return [event if event[1] is not None else (event[0], event[6], *event[2:]) for event in events]
    ahead_ms = max(0, clock._system_offset_ms - clock.offset_ms)
    return [
        event if event[1] is not None or event[6] - ahead_ms <= event[0] + clock.offset_ms + _TOLERANCE_MS else (event[0], event[6] - ahead_ms, *event[2:])
        for event in events]


def dates_of(events: list[Event], offset_ms: int) -> list[int]:
    return [event[0] + offset_ms if event[1] is None else event[1] for event in events]


@dataclass
class Dating:
    """The greetings before and after the spool had to date some events."""

    former: "ClusterClock | None"
    later: "ClusterClock | None" = None

    def correct(self, undated: list[Event], dates_ms: list[int]) -> tuple[list[Event], int] | None:
        """The events and their offset as if they had waited in the buffer for the later greeting, unless that changes little."""
        if not (later := self.later):
            return None
        events = list(undated)
        later.adopt(events, self.former)
        is_right = all(abs(new_ms - old_ms) <= _TOLERANCE_MS for new_ms, old_ms in zip(dates_of(events, later.offset_ms), dates_ms, strict=True))
        return None if is_right else (events, later.offset_ms)


class ClusterClock:
    def __init__(self, time_ms: int, asked_at_ms: int, heard_at_ms: int, former: "ClusterClock | None") -> None:
        """A node read `time_ms` between the two other times.

        The first guess that fits is believed: the former offset, that offset after a suspend, or the system's clock.
        """
        self._system_offset_ms: int = _system_offset_ms()
        least_ms, most_ms = time_ms - heard_at_ms, time_ms - asked_at_ms
        guesses_ms = [former.offset_ms, former.offset_ms + self._system_offset_ms - former._system_offset_ms] if former else []
        guesses_ms.append(self._system_offset_ms)
        fitting_ms = [guess for guess in guesses_ms if _fits(guess, least_ms, most_ms)]
        best_ms = fitting_ms[0] if fitting_ms else (least_ms + most_ms) // 2
        # The middle of a slow round trip, which a busy node may have answered only at its end.
        self.is_vague = not fitting_ms and most_ms - least_ms > 2 * _TOLERANCE_MS
        self.offset_ms: int = min(max(best_ms, least_ms), most_ms)
        rough = abs(self.offset_ms - self._system_offset_ms) > _TOLERANCE_MS and most_ms - least_ms > _TOLERANCE_MS
        self._heard_at_ms = heard_at_ms
        # Each receipt that showed the offset to be too small: when it came, and the least offset since then.
        self._proofs: list[tuple[int, int]] = []
        self._renew_at_ms = heard_at_ms + (_RENEW_ROUGH_MS if rough else _RENEW_MS)

    def check(self, time_ms: int, asked_at_ms: int, heard_at_ms: int) -> None:
        """Takes the time of a receipt. A slew moves both of the host's clocks alike, so only this shows it."""
        if not _fits(self.offset_ms, time_ms - heard_at_ms, time_ms - asked_at_ms):
            self._renew_at_ms = min(self._renew_at_ms, self._heard_at_ms + _RENEW_WRONG_MS)
        if not _fits(self.offset_ms, time_ms - heard_at_ms, time_ms - asked_at_ms, _NOTABLE_MS):
            # A batch that has been sent cannot change, so none may be cut by such an offset.
            self._renew_at_ms = heard_at_ms
        if time_ms - heard_at_ms > self._least_offset_ms(heard_at_ms) + _TOLERANCE_MS:
            self._proofs.append((heard_at_ms, time_ms - heard_at_ms))

    def _least_offset_ms(self, at_ms: int) -> int:
        return max([self.offset_ms, *(offset_ms for since_ms, offset_ms in self._proofs if since_ms <= at_ms)])

    def is_stale(self) -> bool:
        """Clocks drift. And if the two have moved apart, the monotonic one may have stood still with the machine."""
        return now_ms() >= self._renew_at_ms or abs(_system_offset_ms() - self._system_offset_ms) > _TOLERANCE_MS

    def adopt(self, buffer: list[Event], former: "ClusterClock | None") -> int:
        """Rewrites the events' monotonic times as if that clock had never stood still, so that this offset dates them.

        The system's clock says when it may have stood still, and the two greetings say for how long at most.
        Returns by how much the events since the former greeting may yet be dated too early, or 0.
        """
        if former and max(abs(self.offset_ms - former.offset_ms), abs(self._system_offset_ms - former._system_offset_ms)) <= _TOLERANCE_MS:
            return 0
        base = former or self
        doubt_ms = self.offset_ms - base.offset_ms - max(0, self._system_offset_ms - base._system_offset_ms)
        for index, event in enumerate(buffer[:]):
            step_ms = event[6] - event[0] - base._system_offset_ms
            if abs(step_ms) <= _TOLERANCE_MS or (former and step_ms < 0):
                step_ms = 0
            offset_ms = max(base.offset_ms + step_ms, base._least_offset_ms(event[0])) if former else base.offset_ms + step_ms
            recorded_ms = event[0] + min(0, offset_ms - self.offset_ms)
            buffer[index] = (recorded_ms, *event[1:6], recorded_ms + self._system_offset_ms, *event[7:])
            doubt_ms = max(doubt_ms, -step_ms)
        return doubt_ms if doubt_ms > _NOTABLE_MS else 0
