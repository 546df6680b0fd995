"""Tests of the audit itself, on records that are made by hand."""

import json
import unittest

import run
import views
from judges import JUDGES


def record_with_an_unstored_window(disks_full):
    """Window 100, which ends at 101 s, has a complete result and no summary."""
    result = json.dumps({"window": 100, "missing_shards": []})
    rollup = json.dumps({"from": 100, "to": 100, "windows": 0, "status": "partial",
                         "missing": [{"from": 100, "to": 100, "reason": "not_stored", "shards": []}]})
    read = {"url": "a", "kind": "rollup", "asked": (100, 100), "began": 200, "ended": 201, "strict": False, "status": 200, "body": rollup}
    seen = {**read, "kind": "window", "asked": 100, "began": 150, "ended": 151, "body": result}
    return {"window_ms": 1000, "first": 100, "results": {100: result}, "streams": [], "disks_full": disks_full,
            "reads": [seen, read, {**read, "strict": True, "status": 409, "body": b"the answer would be partial: window 100: not stored"}]}


class NotStored(unittest.TestCase):
    def test_is_accepted_while_the_disks_were_full(self):
        for judge in (views.rollup_gaps, views.complete_only):
            self.assertEqual([], list(filter(None, judge(record_with_an_unstored_window([(100, 110)])))))

    def test_is_wrong_at_any_other_time(self):
        for judge in (views.rollup_gaps, views.complete_only):
            self.assertTrue(any(judge(record_with_an_unstored_window([(80, 100), (103, 110)]))))


class Report(unittest.TestCase):
    def test_has_one_line_for_each_row(self):
        text, _ = run.report(1, "commit", 1, {"a": run.UNJUDGED})
        self.assertEqual([], [line for line in text.splitlines() if line.startswith("|") != line.endswith("|")])

    def test_cannot_tell_of_lateness_after_a_step_of_the_clock_but_still_of_loss(self):
        broken = {name: {"cases": 1, "wrong": 1, "examples": ["so"]} for name in JUDGES}
        summary = {**run.UNJUDGED, "unfinished": None, "verdicts": broken, "faults": [{"name": "kill", "stuck": "late"}]}
        self.assertEqual(summary, run.allow_for_clock_step(summary, 0.1))
        text, well = run.report(1, "commit", 1, {"a": run.allow_for_clock_step(summary, 20)})
        self.assertFalse(well)
        self.assertIn("clock stepped by 20 s", text)
        self.assertIn("saved: so", text)
        self.assertNotIn("recovers: so", text)
        self.assertNotIn("kill: late", text)
