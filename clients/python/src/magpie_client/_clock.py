"""The cluster's time, kept by the monotonic clock, so that a wrong system clock misdates nothing."""

import time

from ._wire import Event

_RENEW_MS = 600_000
_RENEW_ROUGH_MS = 20_000
_TOLERANCE_MS = 100


def now_ms() -> int:
    return time.monotonic_ns() // 1_000_000


def _system_offset_ms() -> int:
    return time.time_ns() // 1_000_000 - now_ms()


class ClusterClock:
    def __init__(self, time_ms: int, asked_at_ms: int, heard_at_ms: int) -> None:
        """A node read `time_ms` between the two other times. The system's clock is believed as far as it fits that."""
        self._system_offset_ms = _system_offset_ms()
        self.offset_ms = min(max(self._system_offset_ms, time_ms - heard_at_ms), time_ms - asked_at_ms)
        rough = self.offset_ms != self._system_offset_ms and heard_at_ms - asked_at_ms > _TOLERANCE_MS
        self._renew_at_ms = heard_at_ms + (_RENEW_ROUGH_MS if rough else _RENEW_MS)

    def is_stale(self) -> bool:
        """Clocks drift. And if the two have moved apart, the monotonic one may have stood still with the machine."""
        return now_ms() >= self._renew_at_ms or abs(_system_offset_ms() - self._system_offset_ms) > _TOLERANCE_MS

    def adopt(self, buffer: list[Event], former: "ClusterClock | None") -> None:
        """Rewrites the events' monotonic times as if that clock had never stood still, so that this offset dates them.

        The system's clock says when it may have stood still, and the two greetings say for how long at most.
        """
        if former and max(abs(self.offset_ms - former.offset_ms), abs(self._system_offset_ms - former._system_offset_ms)) <= _TOLERANCE_MS:
            return
        base = former or self
        for index, event in enumerate(buffer[:]):
            step_ms = event[6] - event[0] - base._system_offset_ms
            if abs(step_ms) <= _TOLERANCE_MS or (former and step_ms < 0):
                step_ms = 0
            recorded_ms = event[0] + min(0, base.offset_ms + step_ms - self.offset_ms)
            buffer[index] = (recorded_ms, *event[1:6], recorded_ms + self._system_offset_ms)
