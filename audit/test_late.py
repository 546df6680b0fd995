"""Each judge of late events, marks, the exporters' grace and refused regions passes a small true record, and fails on a lie in it."""

import json
import unittest
from collections.abc import Callable
from typing import Any

import late
import marks
import views
from judges import Record, patient, redating, refusal, region_final, too_old


def row(own: int, counted: int, merchant: str = "m", source: str = "api") -> tuple:
    return (own * 1000, source, merchant, "eu", 1, 0, counted)


def dumps(answer: object) -> bytes:
    return json.dumps(answer).encode()


def read(kind: str, asked: object, body: object, **more: Any) -> Record:
    return {"url": "a", "kind": kind, "asked": asked, "began": 300, "ended": 301, "strict": False, "status": 200, "body": dumps(body), **more}


def record(*reads: Record, marked: range = range(0), **parts: Any) -> Record:
    """Of window 100, 2 of 100 events came late. Of window 101, 1 of 100 did. The node has shown window 103, where those count."""
    results = {w: dumps({"window": w, "end_ms": (w + 1) * 1000, "missing_shards": [], "cut_short": w in marked, "redated_events": 3 * (w == 103)})
               for w in range(100, 200)}
    replay = [row(100, 100)] * 98 + [row(101, 101)] * 99 + [row(100, 103), row(100, 103, "other"), row(101, 103, "other")]
    seen = {**read("window", 103, None, began=200, ended=201), "body": results[103]}
    return {"window_ms": 1000, "first": 100, "results": results, "replay": replay, "reads": [seen, *reads], "streams": [], "faults": [],
            "down": [], "silenced": [], "calm": [], "withdrawn": [], "batches": [], **parts}


def rollup(**changes: Any) -> Record:
    return read("rollup", (100, 101), {"from": 100, "to": 101, "missing": [], "cut_short": [{"from": 100, "to": 100}], "events": 197,
                                       "late_events": 3, "late_events_exact": True, **changes})


def history(point: Record = {}, **changes: Any) -> Record:
    span = {"from": 100, "to": 100, "late_events": 1}
    points = [{**span, "cut_short": True, "lower": 98, "upper": 99, **point}]
    return read("merchant", (100, 100, 1, "m"), {**span, "missing": [], "cut_short": [{"from": 100, "to": 100}], "late_events_exact": True,
                                                 "points": points, **changes})


class JudgeTest(unittest.TestCase):
    def check(self, judge: Callable, true: Record, *lies: Record) -> None:
        self.assertEqual({None}, set(judge(true)))
        for index, lie in enumerate(lies):
            with self.subTest(lie=index):
                self.assertTrue(any(judge(lie)))


class LateEvents(JudgeTest):
    def test_the_count_is_exact(self) -> None:
        self.check(late.late_events, record(rollup(), history()),
                   record(rollup(late_events=4)), record(rollup(late_events=2)), record(rollup(late_events=0)),
                   record(rollup(late_events_exact=False)), record(history(late_events=2)), record(history({"late_events": 0})),
                   record(history({"upper": 98})))

    def test_a_node_need_not_count_a_window_that_it_has_not_shown(self) -> None:
        self.check(late.late_events, record({**rollup(late_events=0), "url": "b"}), record({**rollup(late_events=2), "url": "b"}))

    def test_a_partial_later_window_makes_it_a_lower_bound(self) -> None:
        results = {**record()["results"], 103: dumps({"window": 103, "missing_shards": [0]})}
        self.check(late.late_events, record(rollup(late_events=0, late_events_exact=False), results=results),
                   record(rollup(late_events=4, late_events_exact=False), results=results))

    def test_over_one_percent_lists_a_window_and_exactly_one_does_not(self) -> None:
        self.check(late.late_marks, record(rollup(), history()),
                   record(rollup(cut_short=[])), record(rollup(cut_short=[{"from": 100, "to": 101}])), record(rollup(), marked=range(101, 102)),
                   record(history({"cut_short": False})), record(history({"cut_short": False, "lower": 49, "upper": 50}, cut_short=[])))

    def test_only_a_short_window_is_refused(self) -> None:
        self.check(late.late_refusals, record(read("rollup", (100, 101), {}, strict=True, status=409)),
                   record(read("rollup", (101, 102), {}, strict=True, status=409)))

    def test_a_later_window_excuses_only_a_refusal_that_names_it(self) -> None:
        def refused(reason: str, began: int = 160, partial: tuple[int, ...] = (150, 151), **parts: Any) -> Record:
            body = {"error": f"the answer would be partial: {reason}"}
            lacking = {w: dumps({"window": w, "missing_shards": [0]}) for w in partial}
            shown = {**record()["reads"][0], "began": 110, "ended": 111}
            return {**record(results={**record()["results"], **lacking}, **parts),
                    "reads": [shown, read("rollup", (103, 103), body, strict=True, status=409, began=began, ended=began + 1)]}

        hides = ": may hide events of the range"
        for judge in (late.late_refusals, views.complete_only):
            with self.subTest(judge=judge.__name__):
                self.check(judge, refused("windows 150 to 151" + hides),
                           refused("window 103: cut short"), refused("windows 150 to 152" + hides), refused("window 149" + hides),
                           refused("windows 150 to 151" + hides, began=212), refused("windows 150 to 151" + hides, began=140))
                full: Record = {"began": 300, "partial": (), "disks_full": [(151, 152)]}
                self.check(judge, refused("window 150" + hides, **full), refused("window 103: cut short", **full), refused("window 160" + hides, **full))

    def test_others_late_events_excuse_a_merchants_doubt_only_beyond_512_pairs(self) -> None:
        def beside(pairs: int, answer: Record) -> Record:
            """Too few of window 101 are late to cut it short, and none is the merchant's."""
            return record(answer, replay=[row(101, 101)] * 100_000 + [row(101, 103, f"other-{i}") for i in range(pairs)])

        def own(marked: bool = False, exact: bool = True) -> Record:
            span = {"from": 101, "to": 101, "late_events": 0}
            return read("merchant", (101, 101, 1, "m"), {**span, "missing": [], "cut_short": [span] * marked, "late_events_exact": exact,
                                                         "points": [{**span, "cut_short": marked, "lower": 10, "upper": 11}]})

        for judge, answer in ((late.late_refusals, read("merchant", (101, 101, 1, "m"), {}, strict=True, status=409)),
                              (late.late_marks, own(marked=True)), (late.late_events, own(exact=False))):
            with self.subTest(judge=judge.__name__):
                self.check(judge, beside(513, answer), beside(512, answer))

    def test_nothing_else_changes(self) -> None:
        before = history({"late_events": 0, "upper": 98, "cut_short": False}, late_events=0, cut_short=[])
        self.check(views.rollup_same, record(rollup(late_events=0, cut_short=[]), rollup(), before, history()),
                   record(rollup(late_events=0, events=198), rollup()), record(rollup(cut_short=[]), rollup()),
                   record(history({"upper": 100}), history()), record(before, history({"lower": 97})))


class Marks(JudgeTest):
    def test_a_node_that_is_down_marks_a_minute_more(self) -> None:
        parts = {"down": [(110, 120)], "replay": [row(w, w) for w in range(100, 200)]}
        self.check(marks.marked, record(marked=range(111, 180), **parts), record(marked=range(111, 170), **parts), record(marked=range(115, 180), **parts))

    def test_a_silent_session_marks_a_minute(self) -> None:
        self.check(marks.marked, record(marked=range(110, 170), silenced=[110]), record(marked=range(110, 112), silenced=[110]))

    def test_a_calm_time_has_no_mark(self) -> None:
        self.check(marks.unmarked, record(marked=range(130, 140), calm=[(100, 130)]), record(marked=range(120, 140), calm=[(100, 130)]))


class ExportersGrace(JudgeTest):
    """Window 103 ends at 104 s, and the cluster takes spans from 100 s on."""

    exports = [{"events": [row(103, 0, source="otlp-a")[:5]], "attempts": [{"status": 200, "ended": 109}]},
               {"events": [row(90, 0, source="otlp-a")[:5]], "attempts": [{"status": 200, "ended": 100}]}]

    def shown_at(self, when: float, counted: int = 103, **parts: Any) -> Record:
        return {**record(exports=self.exports, replay=[row(103, counted, source="otlp-a")], **parts),
                "reads": [read("window", 103, {"window": 103}, ended=when)]}

    def test_results_and_spans_get_six_seconds(self) -> None:
        self.check(marks.export_grace, self.shown_at(110), self.shown_at(109), self.shown_at(110, counted=104))

    def test_partial_after_grows_alike(self) -> None:
        parts: Record = {"partial_after": "8s", "results": {103: dumps({"window": 103, "end_ms": 104_000, "missing_shards": list(range(16))})}}
        self.check(patient, self.shown_at(117.5, **parts), self.shown_at(116, **parts))

    def test_other_senders_get_it_too(self) -> None:
        def redated_at(when: float) -> Record:
            receipt = {"status": 200, "began": when, "ended": when, "body": dumps({"redated": [{"index": 0, "window": 104}]})}
            return self.shown_at(120, client=None, batches=[{"id": ("api", "s", 0), "events": [row(103, 0)[:5]], "attempts": [receipt]}])
        self.check(redating, redated_at(110), redated_at(109))


class RefusedRegion(JudgeTest):
    def tried(self, *answers: tuple[int, str], kind: str = "new-region", **parts: Any) -> Record:
        attempts = [{"status": status, "began": 1, "ended": 2, "body": dumps({"field": field})} for status, field in answers]
        return record(batches=[{"id": ("api", "s", 0), "kind": kind, "events": [row(7, 0)[:5]], "attempts": attempts}], **parts)

    def test_no_try_is_saved(self) -> None:
        first = (400, "events[0].region")
        self.check(region_final, self.tried(first, first, (409, "withdrawn")),
                   self.tried(first, (200, "")), self.tried((200, ""), first), self.tried(first, (409, "sequence")), self.tried(first, replay=[row(7, 100)]))

    def test_a_withdrawn_batch_is_not_saved_even_if_its_400_was_lost(self) -> None:
        self.check(refusal, self.tried((409, "withdrawn")), self.tried((409, "withdrawn"), replay=[row(7, 100)]))

    def test_no_other_batch_may_be_withdrawn(self) -> None:
        self.assertEqual([], list(too_old(self.tried((409, "withdrawn")))))
        self.assertTrue(any(too_old(self.tried((409, "withdrawn"), kind="valid"))))
