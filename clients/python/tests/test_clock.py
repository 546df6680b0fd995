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

    def test_a_spooled_event_is_dated_across_a_suspend_but_not_by_a_clock_that_was_only_set_right(self):
        for offset_ms, system_ms, date_ms in (0, 61_000, 61_000), (-40_000, 61_000, 21_000), (-40_000, -39_000, -39_000), (40_000, 41_000, 41_000), (40_000, 1000, 41_000):
            (event,) = _clock.dated_by(ClusterClock(offset_ms, 0, 0, None), [(1000, None, b"acct", b"eu", 1, False, system_ms, None)])
            self.assertEqual(event[0] + offset_ms if event[1] is None else event[1], date_ms)

    def test_a_slow_first_greeting_gives_its_middle(self):
        self.assertEqual(ClusterClock(41_300, 0, 2600, None).offset_ms, 40_000)

    def test_the_offset_is_wrong_by_a_round_trip_at_most_and_a_quick_receipt_has_it_renewed(self):
        for true_offset_ms in -40_000, -2000, 0, 300, 2000, 40_000:
            for read_at_ms in 0, 1300, 2600:
                clock = ClusterClock(true_offset_ms + read_at_ms, 0, 2600, None)
                error_ms = abs(clock.offset_ms - true_offset_ms)
                self.assertLessEqual(error_ms, 1300 if clock.is_vague else 2600)
                clock.check(true_offset_ms + 3000, 3000, 3000)
                self.now_ms = 4600
                self.assertEqual(clock.is_stale(), error_ms > 100)

    def test_a_wrong_clock_that_is_slewed_is_not_followed(self):
        self.assertLess(self.worst_error_ms_in_slew(20_000), 500)

    def test_a_right_clock_that_is_slewed_is_not_followed(self):
        self.assertLess(self.worst_error_ms_in_slew(0), 500)

    def test_events_after_a_receipt_are_dated_by_it_though_both_clocks_stood_still(self):
        self.assertEqual(self.dates_around_a_suspend([300, 1900])[0], [60_300, 61_900])

    def test_no_further_batch_is_cut_once_a_receipt_has_shown_the_offset_to_be_far_off(self):
        self.now_ms = 50
        for error_ms, is_stale in (200, False), (3000, True), (-3000, True):
            clock = ClusterClock(0, 0, 0, None)
            clock.check(50 + error_ms, 50, 50)
            self.assertEqual(clock.is_stale(), is_stale)

    def test_the_doubt_about_earlier_ones_is_stated(self):
        self.assertEqual(self.dates_around_a_suspend([50]), ([50], 60_000))

    def test_an_event_between_the_resume_and_that_receipt_is_early_by_no_more_than_the_stated_doubt(self):
        (date_ms,), doubt_ms = self.dates_around_a_suspend([150])
        self.assertLessEqual(date_ms, 60_150)
        self.assertGreaterEqual(date_ms + doubt_ms, 60_150)

    def test_a_step_before_the_first_greeting_is_stated_as_doubt(self):
        self.assertEqual(ClusterClock(0, 0, 0, None).adopt([(0, None, b"m", b"eu", 1, False, -60_000)], None), 60_000)

    def dates_around_a_suspend(self, times_ms):
        """Both clocks stand still for a minute at 100 ms. A receipt comes at 200 ms, and a greeting at 2 s."""
        before = ClusterClock(0, 0, 0, None)
        before.check(60_200, 200, 200)
        buffer = [(time_ms, None, b"m", b"eu", 1, False, time_ms) for time_ms in times_ms]
        after = ClusterClock(62_000, 2000, 2000, before)
        doubt_ms = after.adopt(buffer, before)
        return [event[0] + after.offset_ms for event in buffer], doubt_ms

    def worst_error_ms_in_slew(self, behind_ms):
        clock, worst_ms = ClusterClock(behind_ms, 0, 0, None), 0
        for second in range(120):
            self.now_ms, cluster_ms = 1083 * second, behind_ms + 1000 * second
            worst_ms = max(worst_ms, abs(self.now_ms + clock.offset_ms - cluster_ms))
            clock.check(cluster_ms, self.now_ms, self.now_ms)
            if clock.is_stale():
                clock = ClusterClock(cluster_ms, self.now_ms, self.now_ms, clock)
        return worst_ms
