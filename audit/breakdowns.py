"""Judges of labels, amounts, breakdowns, views and objectives. The truth is the replay, once that has been held against what was sent."""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from fractions import Fraction
from typing import NamedTuple, Optional

from judges import Case, Record, answers, derived, known_at, unless
from late import was_troubled
from views import gaps, included, results_of

EXACT_ROWS = 1000
FINALIZING_S = 3  # Nodes and clients hear of it within that time.
Conditions = dict[str, list[str]]


class Event(NamedTuple):
    time_ms: int
    source: str
    merchant: str
    region: str
    latency_us: int
    failed: bool
    labels: tuple[tuple[str, str], ...] = ()
    amount: Optional[int] = None
    unit: str = ""

    def bare(self) -> "Event":
        return self._replace(labels=(), amount=None, unit="")

    def value(self, key: str) -> Optional[str]:
        return getattr(self, key) if key in ("source", "merchant", "region") else dict(self.labels).get(key)

    def meets(self, where: Conditions) -> bool:
        return all(self.value(key) in values for key, values in where.items())


class Saved(NamedTuple):
    event: Event
    window: int
    shard: int


def parse_replay(body: bytes) -> list[Saved]:
    return [Saved(Event(row["time_ms"], row["source"], row["merchant"], row["region"], row["latency_us"], row.get("failed", False),
                        tuple(sorted(row.get("labels", {}).items())), row.get("amount"), row.get("unit", "")), row["window"], row["shard"])
            for row in map(json.loads, body.splitlines())]


@derived("saved")
def by_window(record: Record) -> dict[int, list[Saved]]:
    windows = defaultdict(list)
    for saved in record["saved"]:
        windows[saved.window].append(saved)
    return windows


def counted(record: Record, answer: Record, where: Conditions) -> list[Event]:
    """The events that the answer claims to cover."""
    lacking = {window: set(shards) for window, _, shards in gaps(answer)}
    return [saved.event for window in included(answer) for saved in by_window(record)[window]
            if saved.shard not in lacking.get(window, ()) and saved.event.meets(where)]


def holds(bounds: Record, true: int) -> bool:
    return int(bounds["lower"]) <= true <= int(bounds["upper"])


def asked(record: Record, kind: str) -> Iterator[tuple[Record, Record]]:
    return ((question, question["answer"]) for question in record["questions"] if question["kind"] == kind and question["answer"])


def labels_kept(record: Record) -> Iterator[Case]:
    """An event is saved once, in its receipt's window, with its sound labels and amount. The receipt names all that is left out."""
    found = defaultdict(list)
    for saved in record["saved"]:
        found[saved.event.bare()].append(saved)
    for batch in record["labelled"]:
        receipts = [json.loads(answer["body"]) for answer in answers(batch, 200)]
        moved = {each["index"]: each["window"] for each in receipts[0]["redated"]} if receipts else {}
        finalized = batch["began"] > record["finalized"] + FINALIZING_S
        yield unless(not answers(batch, 400, 409, 413), "a labelled batch is refused", batch["attempts"][-1:])
        yield unless(all(each["redated"] == receipts[0]["redated"] for each in receipts), "receipts differ", batch["id"])
        ignored = {(each["index"], each["field"]) for each in receipts[0].get("ignored", [])} if receipts else set()
        if receipts and finalized:
            yield unless(ignored == batch["flaws"], "other fields are said to be ignored", batch["id"], ignored ^ batch["flaws"])
        for index, event in enumerate(batch["events"]):
            copies = found.pop(event.bare(), [])
            yield unless(len(copies) == 1 or not (copies or receipts or batch["by_library"]), "not saved once", event, copies)
            for saved in copies:
                yield unless(not receipts or saved.window == moved.get(index, event.time_ms // record["window_ms"]), "in another window", saved)
                untold = batch["began"] > record["upgraded"] and len(batch["attempts"]) == 1 and receipts and not ignored - batch["flaws"]
                yield unless(saved.event == event or (saved.event == event.bare() and not finalized and not untold), "saved otherwise", event, saved)
    yield unless(not found, "saved, but never sent", list(found)[:3])


def row_cases(row: Record, events: list[Event], exact: bool, tight: bool) -> Iterator[Case]:
    """In an exact row the lower bounds are the truth. In a tight one the upper are too, since no event is late."""
    for field, true in (("events", len(events)), ("failed_events", sum(event.failed for event in events))):
        right = holds(row[field], true) and (not exact or row[field]["lower"] == true) and (not tight or row[field]["upper"] == true)
        yield unless(right, f"wrong {field}", row["labels"], row[field], true)
    latencies = sorted(event.latency_us for event in events)
    for percentile in row["percentiles"] if events else ():
        true = latencies[math.ceil(Fraction(str(percentile["q"])) * len(events)) - 1]
        right = percentile["lower_us"] <= true <= percentile["upper_us"] and (not tight or abs(percentile["value_us"] - true) <= 0.04 * true + 1)
        yield unless(right, "wrong percentile", row["labels"], percentile, true)
    sums: dict[str, Counter] = {"sum": Counter(), "failed_sum": Counter()}
    for event in events:
        sums["sum"][event.unit] += event.amount or 0
        sums["failed_sum"][event.unit] += (event.amount or 0) * event.failed
    for amounts in row["amounts"]:
        for field, by_unit in sums.items():
            true = by_unit.pop(amounts["unit"], 0)
            yield unless(holds(amounts[field], true) and (not exact or int(amounts[field]["lower"]) == true), f"wrong {field}", row["labels"], amounts, true)
    yield unless(max(sums["sum"].values(), default=0) <= int(row["unlisted_unit_upper"]), "a unit is left out", row["labels"], sums["sum"])


def breakdowns(record: Record) -> Iterator[Case]:
    """From a view or a scan, all bounds hold over what is not listed as missing. With few rows, counts and sums are exact."""
    for question, answer in asked(record, "breakdown"):
        rows, keys = defaultdict(list), question["by"]
        for event in counted(record, answer, question["where"]):
            if name := tuple(sorted((key, value) for key in keys if (value := event.value(key)) is not None)):
                rows[name].append(event)
        exact, total = len(rows) <= EXACT_ROWS and not question["crowded"], sum(map(len, rows.values()))
        tight = exact and answer["late_events"] == 0 and answer["late_events_exact"]
        cases = [unless(answer["events"] <= total <= answer["events_upper"] and (not exact or answer["events"] == total), "wrong total", answer["events"], total)]
        for row in answer["rows"]:
            cases += row_cases(row, rows.pop(tuple(sorted(row["labels"].items())), []), exact, tight)
        largest = max(map(len, rows.values()), default=0)
        cases.append(unless(largest <= answer["unlisted_upper"] and not (exact and rows), "a row is left out", largest, answer["unlisted_upper"]))
        yield from (case and f"{question['path']} by {answer.get('view', 'a scan')}: {case}" for case in cases)


def coverage(record: Record) -> Iterator[Case]:
    """An answer lists all that its results lack or doubt. Once the faults are over, a view lacks nothing more."""
    results = results_of(record)
    for question, answer in [*asked(record, "breakdown"), *asked(record, "objective")]:
        lacking = {window: shards for window, _, shards in gaps(answer)}
        marked = {window for run in answer["cut_short"] for window in range(run["from"], run["to"] + 1)}
        yield unless((answer["status"] == "complete") == (not lacking), "wrong status", question["path"])
        for window in included(answer):
            yield unless(window in marked or not results[window]["cut_short"], "a mark is lost", question["path"], window)
            if "view" in answer or question["kind"] == "objective":
                yield unless(set(results[window]["missing_shards"]) <= set(lacking.get(window, [])), "has shards that its result lacks", question["path"], window)
    for question in record["questions"]:
        if question["last_word"] and (answer := question["answer"]):
            due = {window: results[window]["missing_shards"] for window in range(answer["from"], answer["to"] + 1)}
            more = [gap for gap in gaps(answer) if gap[1] != "shards" or gap[2] != due[gap[0]]]
            yield unless(not more, "lacks more than its results", question["path"], more[:4])
            yield unless(question.get("view") in (None, answer.get("view")), "not from its view", question["path"], answer.get("view"))
        yield unless(question["status"] in ((200,) if question["last_word"] else (0, 200, 429, 503)), "no answer", question["path"], question["status"])


@derived("replay")
def redated_in(record: Record) -> Counter[tuple[int, int]]:
    """By own window and the one in which they count. An objective cannot tell whose they are, so the unlabelled senders' are among them."""
    pairs = ((time_ms // record["window_ms"], window) for time_ms, *_, window in record["replay"])
    return Counter((own, window) for own, window in pairs if own != window)


def verdict_of(events: list[Event], slo: Record) -> tuple[int, Fraction, str]:
    """The bad events, the share of good ones, and what follows."""
    bad = sum(event.failed or event.latency_us > slo["under_us"] for event in events)
    good = Fraction(len(events) - bad, len(events)) if events else Fraction(1)
    return bad, good, "met" if good >= Fraction(str(slo["target"])) else "missed"


def may_hide(record: Record, question: Record, window: int) -> bool:
    """Whether its result lacks shards, or it had none yet while a fault could keep a group from telling of its late events."""
    result = results_of(record).get(window)
    return bool(result and result["missing_shards"]) or (window > known_at(record, question["began"]) and was_troubled(record, question))


def objectives(record: Record) -> Iterator[Case]:
    """The counts are exact but for redated events, and a verdict holds for the events whose own time lies in the range."""
    for question, answer in asked(record, "objective"):
        slo, path, where = answer["slo"], question["path"], question["where"]
        events = counted(record, answer, where)
        bad, good, proven = verdict_of(events, slo)
        # Late events that stay within the range must cancel. Early ones are known only by the span of their times.
        windows = set(included(answer))
        redated = sum(count for (own, window), count in redated_in(record).items() if window in windows and not answer["from"] <= own < window)
        true = sum(event.latency_us > slo["under_us"] for event in events), sum(event.failed for event in events)
        said = answer["slow_events"], answer["failed_events"]
        tight = all(holds(answer[field], count) and answer[field]["lower"] >= count - redated for field, count in (("events", len(events)), ("bad_events", bad)))
        yield unless(said == true and tight, "wrong counts", path, answer, len(events), bad, true)
        yield unless(answer["good"]["lower"] - 1e-9 <= good <= answer["good"]["upper"] + 1e-9, "wrong share", path, answer["good"], float(good))
        for run in answer.get("late_hidden_in", ()):
            hides = all(may_hide(record, question, window) for window in range(run["from"], run["to"] + 1))
            yield unless(not question["last_word"] and hides, "hidden for no reason", path, run)
        verdicts = {"unproven"}
        if whole := not (answer["missing"] or answer["cut_short"] or answer.get("late_hidden_in")):
            verdicts = {proven} if answer["events"]["lower"] == answer["events"]["upper"] else {proven, "unproven"}
        yield unless(answer["verdict"] in verdicts, "wrong verdict", path, answer["verdict"], verdicts)
        own = [saved for saved in record["saved"] if answer["start_ms"] <= saved.event.time_ms < answer["end_ms"] and saved.event.meets(where)]
        if question["last_word"] and answer["late_events_exact"]:
            late = sum(saved.window > answer["to"] for saved in own)
            yield unless(answer["events"]["upper"] >= len(events) + late, "late events are not covered", path, answer["events"], late)
        if question["last_word"] and whole:
            own_bad, _, due = verdict_of([saved.event for saved in own], slo)
            right = holds(answer["events"], len(own)) and holds(answer["bad_events"], own_bad) and answer["verdict"] in (due, "unproven")
            yield unless(right, "wrong by the events' own time", path, answer, len(own), own_bad)


JUDGES = {labels_kept: "P163", breakdowns: "P164", coverage: "P165", objectives: "P166"}
