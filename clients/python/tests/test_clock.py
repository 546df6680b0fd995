"""The cluster's time, on a host whose clocks the test sets."""

import unittest
from unittest.mock import patch

from magpie_client import _clock
from magpie_client._clock import ClusterClock


class ClockTest(unittest.TestCase):
    def setUp(self):
        self.now_ms = 0
        clocks = patch.multiple(_clock, now_ms=lambda: self.now_ms, _system_offset_ms=lambda: 0)
        clocks.start()
        self.addCleanup(clocks.stop)

    def test_a_slow_greeting_keeps_the_offset_of_a_fast_one(self):
        for offset_ms in -40_000, 40_000:
            exact = ClusterClock(offset_ms, 0, 0, None)
            self.assertEqual(ClusterClock(offset_ms + 1500, 1000, 4000, exact).offset_ms, offset_ms)

    def test_a_slow_first_greeting_gives_its_middle(self):
        self.assertEqual(ClusterClock(41_300, 0, 2600, None).offset_ms, 40_000)

    def test_a_wrong_clock_that_is_slewed_is_not_followed(self):
        self.assertLess(self.worst_error_ms_in_slew(20_000), 500)

    def test_a_right_clock_that_is_slewed_is_not_followed(self):
        self.assertLess(self.worst_error_ms_in_slew(0), 500)

    def worst_error_ms_in_slew(self, behind_ms):
        clock, worst_ms = ClusterClock(behind_ms, 0, 0, None), 0
        for second in range(120):
            self.now_ms, cluster_ms = 1083 * second, behind_ms + 1000 * second
            worst_ms = max(worst_ms, abs(self.now_ms + clock.offset_ms - cluster_ms))
            clock.check(cluster_ms, self.now_ms, self.now_ms)
            if clock.is_stale():
                clock = ClusterClock(cluster_ms, self.now_ms, self.now_ms, clock)
        return worst_ms
