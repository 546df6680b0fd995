import unittest

from magpie_client._rhythm import next_cut_in_ms


def cuts(phase_ms: int, asked_ms: int) -> list[int]:
    times = [0]
    while times[-1] < 10_000:
        times.append(times[-1] + next_cut_in_ms(times[-1] + phase_ms, 500, asked_ms, 10_000, 10_000 - times[-1]))
    return times[1:]


class RhythmTest(unittest.TestCase):
    def test_unasked_it_keeps_its_own_interval(self) -> None:
        self.assertEqual(cuts(400, 0), [*range(100, 10_000, 500), 10_000])

    def test_an_asked_interval_spares_the_close_and_shrinks_towards_the_end(self) -> None:
        self.assertEqual(cuts(1900, 2000), [2100, 4100, 6100, 7100, 8100, 9100, 9600, 10_000])
        self.assertEqual(cuts(1400, 2000), [2600, 4600, 6600, 7600, 8600, 9600, 10_000])
        self.assertEqual(cuts(400, 2000), [1600, 3600, 5600, 6600, 7600, 8600, 9600, 10_000])
