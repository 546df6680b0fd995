"""Judges of what coded.py writes down. `events` in the record is the replay, as (source, event, window)."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterator

from coded import RETIRED, UNSETTLED, Json
from form6 import FAILED, NO_LIST
from judges import Case, Record, Truth, all_cases, unless


def final(batch: Json) -> list[Json]:
    return [answer for answer in batch["answers"] if answer["status"] not in UNSETTLED]


def receipts(batch: Json) -> list[Json]:
    return [answer for answer in batch["answers"] if answer["status"] == 200]


def balance(record: Record) -> tuple[Counter, Counter]:
    """What the receipts promise, and what the replay holds. Of the flags, it shows only whether an event failed."""
    promised: Counter = Counter()
    for batch in filter(receipts, record["coded"]):
        moved = receipts(batch)[0]["redated"]
        promised.update((batch["id"][0], (*event[:4], event[4] & FAILED), moved.get(i, event[0] // record["window_ms"])) for i, event in enumerate(batch["events"]))
    return promised, Counter(row for row in record["events"] if row[0].startswith("coded-"))


def saved_once(record: Record) -> Iterator[Case]:
    """The replay holds just the events with a receipt, each once, and in the window that the receipt gives for its index."""
    promised, found = balance(record)
    for row in promised.keys() | found.keys():
        yield unless(promised[row] == found[row], "the receipts and the replay differ", row, promised[row], found[row])


def one_answer(record: Record) -> Iterator[Case]:
    """All tries of a sound batch get the same receipt, or all are withdrawn for its list. Only one that its sender has settled may be too old."""
    for batch in record["coded"]:
        if not batch["flaw"]:
            answers = [a for a in final(batch) if not (a["status"] == 409 and a["field"] == "sequence" and batch["id"][2] < a["settled"])]
            told = {(a["saved"], *a["redated"].items()) if a["status"] == 200 else a["field"] in (RETIRED, "withdrawn") and "withdrawn" for a in answers}
            right = told == {"withdrawn"} and batch["list"] != NO_LIST or len(told) == 1 and receipts(batch) and receipts(batch)[0]["saved"] == len(batch["events"])
            yield unless(right, "no answer, a refusal, or answers that differ", batch["id"], batch["list"], answers[:1], answers[-2:])


def flaws_refused(record: Record) -> Iterator[Case]:
    """A malformed batch gets a refusal of its own, with a reason. One that may be sound can also be saved, as `saved_once` then checks."""
    for batch in record["coded"]:
        if batch["flaw"]:
            answer: Json = next(iter(final(batch)), {})
            refused = answer.get("status") in (400, 410, 413) and answer["detail"] and answer["sequence"] == batch["id"][2]
            yield unless(refused or batch["flaw"] == "perhaps" and receipts(batch), "not clearly refused", batch["flaw"], answer, batch["frame"].hex())


def private_lists(record: Record) -> Iterator[Case]:
    """A token's lists hold only names that were saved with that token, and its refusals name nothing of another token's."""
    sent, teams = defaultdict[str, set](set), {batch["team"] for batch in record["coded"]}
    for batch in filter(receipts, record["coded"]):
        if batch["flaw"]:  # All other names begin with their team's.
            sent[batch["team"]].update(name for event in batch["events"] for name in event[1:3])
    for team, piece in set(record["pieces"]):
        spelt = [*piece.regions, *piece.merchants, *(word for labels in piece.tuples for pair in labels for word in pair)]
        foreign = [name for name in spelt if not name.startswith(team) and name not in sent[team]]
        yield unless(len(teams) == 1 or not foreign, "a list has another token's names", team, foreign[:5])
    for batch in record["coded"]:
        for answer in batch["answers"]:
            if "detail" in answer:
                named = any(other + mark in answer["detail"] for other in teams - {batch["team"]} for mark in "_-")
                yield unless(not named, "a refusal has another token's names", batch["team"], answer)


def same_pieces(record: Record) -> Iterator[Case]:
    """A piece of a list is the same from every node, at any time."""
    known: Json = {}
    for _, piece in set(record["pieces"]):
        yield unless(known.setdefault(f"{piece.id.hex()} {piece.pieces}", piece) == piece, "a piece has changed", piece.id, piece.pieces)


def libraries(record: Record) -> Iterator[Case]:
    """A client library saves each event once and unaltered, gives none up, and counts those that were redated."""
    found = defaultdict(list)
    for source, event, window in record["events"]:
        if source.startswith("library-"):
            found[source].append((event, window))
    for application in record["applications"]:
        rows, sent = found[application["source"]], Counter(application["events"])
        due = {"saved": len(application["events"]), "pending": 0, "dropped": 0, "invalid": 0, "refused": 0, "unknown": 0,
               "redated": sum(event[0] // record["window_ms"] != window for event, window in rows)}
        yield unless(application["counts"] == due, "wrong counts", application["source"], application["checkout"], application["counts"], due)
        sent.subtract(event for event, _ in rows)
        for event, missing in sent.items():
            yield unless(not missing, "lost, or saved too often", application["source"], event, missing)


def queries(record: Record) -> Iterator[Case]:
    """A whole answer to a query, or to a rollup, has exact totals and true bounds."""
    by_window = defaultdict(list)
    for source, (time_ms, merchant, region, latency, flags), window in record["events"]:
        by_window[window].append((time_ms, source, merchant, region, latency, flags, window))
    for wanted, body in record["queries"]:
        answer = json.loads(body)
        if answer["status"] == "complete":
            rows = [row for window in range(answer["from"], answer["to"] + 1) for row in by_window[window]
                    if wanted.get("source", row[1]) == row[1] and wanted.get("merchant", row[2]) == row[2] and wanted.get("region", row[3]) == row[3]
                    and row[4] >= wanted.get("min_latency_us", 0) and (row[5] or "failed" not in wanted)]
            yield from all_cases({**answer, "window": (answer["from"], answer["to"], wanted)}, Truth(rows, record["window_ms"]))
            yield unless(answer["failed_events"] == sum(row[5] > 0 for row in rows), "wrong failed_events", answer["from"], wanted)


JUDGES = {saved_once: "P159", one_answer: "P160", flaws_refused: "P161", private_lists: "P162", same_pieces: "P160", libraries: "P77", queries: "P98"}
