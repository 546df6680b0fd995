"""The codec gives the bytes of the protocol page's examples. Each judge of form 6 passes a small true record, and fails on a lie in it."""

import json
import random
import re
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

import form6
import receipts
from coded import draw
from form6 import NameList
from judges import Record

PAGE = (Path(__file__).resolve().parent.parent / "docs/design/binary-protocol.md").read_text()
ROWS, RECEIPT, LISTED, DESCRIBED = (bytes.fromhex(re.sub("#.*", "", block)) for block in PAGE.split("```")[1::2])
LIST = NameList(b"\7" + bytes(7), 1, ("eu",), (), ("acct_a1", "acct_b2", "acct_c3"))
FIVE = [(1000, "acct_a1", "eu", 300, 0), (1002, "acct_f00", "eu", 420, 0), (1002, "acct_c3", "us", 310, 2),
        (1009, "acct_f00", "eu", 900, 0), (1010, "acct_7e", "eu", 350, 0)]
HEAD = form6.head(6, "a", "stamped:raw:x", 1, 1, 1020, 1010)


class CodecTest(unittest.TestCase):
    def test_rows(self) -> None:
        self.assertEqual(ROWS, form6.frame(form6.head(3, "a", "stamped:raw:x", 1, 0, 1000, 1000) + form6.rows([(1000, "m", "eu", 300, 2)])))

    def test_receipt_with_a_list(self) -> None:
        self.assertEqual(LIST, form6.with_piece(NameList(), *form6.reply(RECEIPT[4:])["pieces"]))

    def test_batch_with_a_list(self) -> None:
        self.assertEqual(LISTED, form6.frame(HEAD + form6.held(LIST, LIST) + b"".join(form6.fields(FIVE, LIST).values())))

    def test_labels_and_amounts(self) -> None:
        parts = form6.fields([(1000, "m", "eu", 300, 0)] * 2, NameList(), [(("v", "42"),), ()], [("USD", 129), None])
        self.assertEqual(DESCRIBED, form6.frame(HEAD + b"\0" + b"".join(parts.values())))

    def test_round_trip(self) -> None:
        rng = random.Random(1)
        for size in [0, 1, 2, 300] * 20:
            events = draw(rng, size, "red", 1000)
            used = NameList(LIST.id, 1, ("red-1", "red-2"), (), tuple({event[1] for event in events[:size // 3]}))
            self.assertEqual(events, form6.Reader(b"".join(form6.fields(events, used, rng=rng).values())).events(used))
            self.assertEqual(events, form6.Reader(form6.rows(events)).rows())


def batch(sequence: int, team: str, *answers: Record, flaw: Any = None) -> Record:
    return {"id": ("coded-0", "s", sequence), "team": team, "events": [(1000, f"{team}_m", "eu", 5, 2), (0, f"{team}_m", "eu", 5, 0)], "list": LIST.id,
            "frame": b"", "flaw": flaw, "answers": [{"sequence": sequence, "settled": 0, **answer} for answer in answers]}


def record() -> Record:
    """One batch is saved, with its second event redated. The next is withdrawn, and the third malformed."""
    saved, retired = {"status": 200, "saved": 2, "redated": {1: 1}}, {"status": 410, "field": "withdrawn_list", "detail": "retired"}
    first = batch(0, "red", {"status": 503}, saved, saved, {"status": 409, "field": "sequence", "detail": "old", "settled": 1})
    percentiles = [{"q": q, "lower_us": 5, "value_us": 5, "upper_us": 5} for q in (0.5, 0.99, 0.999)]
    answer = {"status": "complete", "from": 1, "to": 1, "events": 2, "failed_events": 1, "unlisted_upper": 0, "regions": [{"region": "eu", "events": 2, "percentiles": percentiles}],
              "top_merchants": [{"merchant": "red_m", "lower": 2, "count": 2, "upper": 2, "certain": True}]}
    counts = {"saved": 1, "pending": 0, "dropped": 0, "invalid": 0, "refused": 0, "unknown": 0, "redated": 0}
    return {"window_ms": 1000, "coded": [first, batch(1, "blue", retired, retired), batch(2, "red", {"status": 400, "field": "", "detail": "bad"}, flaw="cut short")],
            "events": [*(("coded-0", event, 1) for event in first["events"]), ("library-a", FIVE[0], 1)], "queries": [({"source": "coded-0"}, json.dumps(answer))],
            "pieces": [("red", NameList(LIST.id, 0, ("red-1",), (), ("red_m",)))], "applications": [{"source": "library-a", "checkout": "", "events": FIVE[:1], "counts": counts}]}


def answered(index: int, which: int, **change: Any) -> Callable[[Record], object]:
    return lambda r: r["coded"][index]["answers"][which].update(change)


def listed(**change: Any) -> Callable[[Record], object]:
    return lambda r: r["pieces"].append(("red", r["pieces"][0][1]._replace(**change)))


def queried(old: str, new: str) -> Callable[[Record], object]:
    return lambda r: r.update(queries=[(wanted, body.replace(old, new)) for wanted, body in r["queries"]])


LIES: list[tuple[Any, str, Callable[[Record], object]]] = [
    (receipts.saved_once, "an event is lost", lambda r: r["events"].pop(0)),
    (receipts.saved_once, "an event is saved twice", lambda r: r["events"].append(r["events"][0])),
    (receipts.saved_once, "a withdrawn event is saved", lambda r: r["events"].append(("coded-0", r["coded"][1]["events"][0], 1))),
    (receipts.saved_once, "the receipt gives another index", answered(0, 1, redated={0: 1})),
    (receipts.one_answer, "a retry gets another receipt", answered(0, 2, redated={1: 2})),
    (receipts.one_answer, "a saved batch is withdrawn", answered(0, 2, status=410, field="withdrawn_list")),
    (receipts.one_answer, "a batch is too old before it is settled", answered(0, 3, settled=0)),
    (receipts.one_answer, "a batch without a list is withdrawn", lambda r: r["coded"][1].update(list=form6.NO_LIST)),
    (receipts.one_answer, "a batch is never answered", lambda r: r["coded"][0].update(answers=[])),
    (receipts.flaws_refused, "a malformed batch is saved", answered(2, 0, status=200)),
    (receipts.flaws_refused, "a refusal gives no reason", answered(2, 0, detail="")),
    (receipts.private_lists, "a list has another token's merchant", listed(merchants=("blue_m",))),
    (receipts.private_lists, "a list has another token's label", listed(tuples=((("red_k", "blue_1"),),))),
    (receipts.private_lists, "a refusal names another token's region", answered(2, 0, detail="blue-1 is barred")),
    (receipts.same_pieces, "a piece changes", listed(merchants=("red_n",))),
    (receipts.libraries, "a library's event is lost", lambda r: r["events"].pop()),
    (receipts.libraries, "a library gives an event up", lambda r: r["applications"][0]["counts"].update(unknown=1)),
    (receipts.queries, "a bound is false", queried('"upper": 2', '"upper": 1')),
    (receipts.queries, "a failure is not counted", queried('"failed_events": 1', '"failed_events": 0')),
]


class JudgesTest(unittest.TestCase):
    def test_a_true_record_passes(self) -> None:
        for judge in receipts.JUDGES:
            with self.subTest(judge.__name__):
                self.assertEqual({None}, set(judge(record())))

    def test_each_lie_is_caught(self) -> None:
        self.assertEqual(set(receipts.JUDGES), {judge for judge, _, _ in LIES})
        for judge, name, lie in LIES:
            with self.subTest(name):
                lie(spoilt := record())
                self.assertTrue(any(judge(spoilt)))
