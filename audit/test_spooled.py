"""Tells lies to the judges of spools."""

import unittest

import spooled
from breakdowns import Event, Saved
from judges import Record
from spooled import Counts, Life

EVENTS = [Event(1000 * second, "app", "acct", "eu", second, False, (("route", "/a"),), 5, "USD") for second in range(4)]
SAVED = [Saved(EVENTS[0], 0, 0), Saved(EVENTS[1], 9, 0), Saved(EVENTS[2], 9, 0)]
KILLED = Counts(saved=1, spooled=2, pending=1)


def complaints(**lies: object) -> set[str]:
    record: Record = {"window_ms": 1000, "lives": [Life("app", EVENTS, [KILLED])], "ruined": set(), "saved": SAVED,
                      "by_own_time": [("app", 0, 1, SAVED[:2])], **lies}
    return {promise for judge, promise in spooled.JUDGES.items() if any(judge(record))}


class Lies(unittest.TestCase):
    def test_a_kill_may_lose_what_is_pending(self) -> None:
        self.assertEqual(complaints(), set())

    def test_a_spooled_event_is_lost(self) -> None:
        self.assertEqual(complaints(saved=SAVED[:2]), {"P168"})
        self.assertEqual(complaints(saved=SAVED[:2], ruined={"app"}), set())

    def test_an_application_dies_or_refuses(self) -> None:
        for last in (None, KILLED._replace(refused=1), KILLED._replace(invalid=1)):
            self.assertEqual(complaints(lives=[Life("app", EVENTS, [last])]), {"P168"})

    def test_an_event_is_doubled_or_altered(self) -> None:
        for event in (EVENTS[2], EVENTS[3]._replace(labels=()), EVENTS[3]._replace(time_ms=9000), EVENTS[3]._replace(amount=6)):
            self.assertEqual(complaints(saved=[*SAVED, Saved(event, 10, 0)], ruined={"app"}), {"P169"})

    def test_a_replay_by_own_time_has_other_events(self) -> None:
        for rows in (SAVED[:1], SAVED, [*SAVED[:2], SAVED[1]]):
            self.assertEqual(complaints(by_own_time=[("app", 0, 1, rows)]), {"P171"})
