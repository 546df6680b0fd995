"""The judges of labels, views and objectives pass a small true record, and each fails on a lie in it."""

import json
import unittest
from typing import Any

from breakdowns import JUDGES, Event, Saved, breakdowns, coverage, labels_kept, objectives
from judges import Record

QUICK = Event(100_000, "api", "m", "eu", 1000, False, (("route", "/a"),), 5, "USD")
FAILED = Event(100_001, "api", "m", "eu", 2000, True, (("route", "/a"),), 7, "USD")


def exactly(value: object) -> Record:
    return {"lower": value, "upper": value}


def true_record() -> Record:
    span = {"from": 100, "to": 100, "start_ms": 100_000, "end_ms": 101_000, "status": "complete", "missing": [], "cut_short": [], "late_events": 0, "late_events_exact": True}
    row = {"labels": {"route": "/a"}, "events": exactly(2), "failed_events": exactly(1), "percentiles": [{"q": 0.5, "value_us": 1010, "lower_us": 990, "upper_us": 1020}],
           "amounts": [{"unit": "USD", "sum": exactly("12"), "failed_sum": exactly("7")}], "unlisted_unit_upper": "0"}
    question = {"path": "", "where": {}, "status": 200, "last_word": True, "began": 105, "ended": 106}
    receipt = {"status": 200, "body": json.dumps({"redated": [], "ignored": [{"index": 1, "field": "labels.X"}]})}
    return {"window_ms": 1000, "upgraded": 0, "finalized": 0, "replay": [], "reads": [], "streams": [], "faults": [],
            "saved": [Saved(QUICK, 100, 0), Saved(FAILED, 100, 1)],
            "results": {100: json.dumps({"missing_shards": [], "cut_short": False})},
            "labelled": [{"id": "b", "began": 100, "events": [QUICK, FAILED], "attempts": [receipt], "flaws": {(1, "labels.X")}, "by_library": False}],
            "questions": [{**question, "kind": "breakdown", "by": ["route"], "crowded": False, "view": "v",
                           "answer": {**span, "view": "v", "events": 2, "events_upper": 2, "rows": [row], "unlisted_upper": 0}},
                          {**question, "kind": "objective",
                           "answer": {**span, "slo": {"under_us": 1000, "target": 0.5}, "events": exactly(2), "bad_events": exactly(1), "slow_events": 1,
                                      "failed_events": 1, "good": exactly(0.5), "verdict": "met"}}]}


BREAKDOWN, OBJECTIVE = ("questions", 0, "answer"), ("questions", 1, "answer")
ROW = (*BREAKDOWN, "rows", 0)
LIES: list[tuple[Any, tuple, object]] = [
    (labels_kept, ("saved",), [Saved(QUICK, 100, 0)]),
    (labels_kept, ("saved",), [Saved(QUICK, 100, 0), Saved(FAILED, 100, 1)] * 2),
    (labels_kept, ("saved", 0), Saved(QUICK.bare(), 100, 0)),
    (labels_kept, ("saved", 0), Saved(QUICK._replace(amount=6), 100, 0)),
    (labels_kept, ("saved", 0), Saved(QUICK, 101, 0)),
    (labels_kept, ("labelled", 0, "flaws"), {(0, "amount"), (1, "labels.X")}),
    (labels_kept, ("labelled",), []),
    (breakdowns, (*BREAKDOWN, "events"), 1),
    (breakdowns, (*BREAKDOWN, "rows"), []),
    (breakdowns, (*ROW, "events"), {"lower": 2, "upper": 3}),
    (breakdowns, (*ROW, "failed_events"), exactly(0)),
    (breakdowns, (*ROW, "percentiles", 0, "lower_us"), 1001),
    (breakdowns, (*ROW, "percentiles", 0, "value_us"), 1100),
    (breakdowns, (*ROW, "amounts", 0, "failed_sum"), exactly("12")),
    (breakdowns, (*ROW, "amounts"), []),
    (coverage, ("results", 100), json.dumps({"missing_shards": [], "cut_short": True})),
    (coverage, ("results", 100), json.dumps({"missing_shards": [1], "cut_short": False})),
    (coverage, BREAKDOWN, {**true_record()["questions"][0]["answer"], "status": "partial", "missing": [{"from": 100, "to": 100, "reason": "shards", "shards": [5]}]}),
    (coverage, (*BREAKDOWN, "view"), "another"),
    (coverage, ("questions", 0, "status"), 503),
    (objectives, (*OBJECTIVE, "slow_events"), 2),
    (objectives, (*OBJECTIVE, "events"), {"lower": 1, "upper": 2}),
    (objectives, (*OBJECTIVE, "good"), exactly(0.6)),
    (objectives, (*OBJECTIVE, "verdict"), "unproven"),
    (objectives, (*OBJECTIVE, "slo", "target"), 0.51),
    (objectives, (*OBJECTIVE, "cut_short"), [{"from": 100, "to": 100}]),
    (objectives, ("saved",), [Saved(QUICK, 100, 0), Saved(FAILED, 100, 1), Saved(QUICK, 101, 0)]),
    (objectives, ("saved", 0), Saved(QUICK._replace(time_ms=99_000), 100, 0)),
    (objectives, (*OBJECTIVE, "late_hidden_in"), [{"from": 101, "to": 101}]),
]


def during_the_run(**changes: Any) -> Record:
    """With an unproven objective that was not asked for at the end."""
    record = true_record()
    record["questions"][1]["last_word"] = False
    record["questions"][1]["answer"].update(verdict="unproven", **changes)
    return record


class JudgesTest(unittest.TestCase):
    def test_a_true_record_passes(self) -> None:
        for judge in JUDGES:
            self.assertEqual(set(judge(true_record())), {None}, judge.__name__)

    def test_each_lie_is_caught(self) -> None:
        for judge, path, value in LIES:
            with self.subTest(path=path, value=value):
                part = record = true_record()
                for key in path[:-1]:
                    part = part[key]
                part[path[-1]] = value
                self.assertTrue(any(judge(record)))

    def check_objective(self, true: Record, *lies: Record) -> None:
        self.assertEqual(set(objectives(true)), {None})
        for index, lie in enumerate(lies):
            with self.subTest(lie=index):
                self.assertTrue(any(objectives(lie)))

    def test_an_objective_may_leave_out_just_the_foreign_events_of_its_included_windows(self) -> None:
        def counting(lower: int, *redated: tuple[int, int]) -> Record:
            record = during_the_run(to=101, missing=[{"from": 101, "to": 101, "reason": "not_folded", "shards": []}], events={"lower": lower, "upper": 2})
            return {**record, "replay": [(own * 1000, "other", "m", "eu", 1, 0, window) for own, window in redated]}

        self.check_objective(counting(1, (99, 100)), counting(0, (99, 100)), counting(1), counting(1, (99, 101)), counting(0, (99, 100), (99, 101)))
        self.check_objective(counting(0, (99, 100), (102, 100)))

    def test_a_window_without_a_result_hides_late_events_only_during_a_fault(self) -> None:
        def hidden(first: int, *steps: str) -> Record:
            shown = {"url": "a", "kind": "window", "asked": 101, "began": 103, "ended": 104, "status": 200, "body": b'{"window": 101}'}
            return {**during_the_run(late_hidden_in=[{"from": first, "to": 103}]), "reads": [shown], "faults": [{"steps": steps}]}

        self.check_objective(hidden(102, "104.5 SIGSTOP n1"), hidden(101, "104.5 SIGSTOP n1"), hidden(102, "90 SIGSTOP n1", "99 all is well"))
