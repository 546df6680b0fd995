"""One judge for each promise. A judge reads a record, and yields None for each case that is right
and a sentence for each that is wrong. A judge that yields nothing has checked nothing."""

import json
import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate
from typing import Any, Optional

Record = dict[str, Any]
Case = Optional[str]

JUDGES = {}
REFUSED = (400, 401, 403, 413)
QUANTILES = {0.5: 500, 0.99: 990, 0.999: 999}
GRACE_MS, EXPORT_GRACE_MS = 500, 6000
JUDGED_APART = ("java-", "otlp-", "kafka:", "withdrawer-", "coded-", "library-", "labelled-")  # Sources whose batches are not in the record as JSON.
CLOCK_SLACK_MS = 250  # Nodes follow the voters' time, which is near ours but not the same.


def judge(function):
    JUDGES[function.__name__.replace("_", "-")] = function
    return function


def derived(*keys):
    """Works something out once for each version of those parts of the record."""
    def wrap(function):
        known = []

        def cached(record):
            for parts, value in known:
                if all(part is record[key] for part, key in zip(parts, keys)):
                    return value
            known[1:] = [([record[key] for key in keys], function(record))]
            return known[-1][1]
        return cached
    return wrap


def unless(right, complaint, *about):
    return None if right else f"{complaint}: {about!r:.600}"


def answers(batch, *statuses):
    return [a for a in batch["attempts"] if a["status"] in statuses]


def receipted(record, batch):
    """The batch's events, each with the window that its first receipt gives it."""
    moved = {r["index"]: r["window"] for r in json.loads(answers(batch, 200)[0]["body"])["redated"]}
    return [(e, moved.get(i, e[0] // record["window_ms"])) for i, e in enumerate(batch["events"])]


def naming(batch: Record, status: int, field: str) -> list[Record]:
    """The answers with this status whose problem's field ends so."""
    return [a for a in answers(batch, status) if a["body"].startswith(b"{") and json.loads(a["body"]).get("field", "").endswith(field)]


def too_old_answers(batch: Record) -> list[Record]:
    """A batch with a new region may get 409 for another reason: that a 400 for that region has withdrawn it."""
    withdrawn = naming(batch, 409, "withdrawn") if batch["kind"] == "new-region" else []
    return [a for a in answers(batch, 409) if a not in withdrawn]


def refused(batch):
    withdrawn = len(too_old_answers(batch)) < len(answers(batch, 409))
    return not answers(batch, 200) and (batch["kind"] in ("bad", "torn", "untimely") or bool(answers(batch, *REFUSED)) or withdrawn)


@derived("batches", "replay")
def ledger(record):
    """What receipts promise, what may have been saved without one, and what the replay holds."""
    promised, unknown = Counter(), Counter()
    for batch in record["batches"]:
        if answers(batch, 200):
            promised.update(receipted(record, batch))
        elif not refused(batch):
            unknown.update(batch["events"])
    return promised, unknown, Counter((row[:5], row[6]) for row in record["replay"] if not row[1].startswith(JUDGED_APART))


@derived("replay")
def rows_by_window(record):
    rows = defaultdict(list)
    for row in record["replay"]:
        rows[row[6]].append(row)
    return rows


class Truth:
    def __init__(self, rows, window_ms):
        self.events = len(rows)
        self.redated = sum(row[0] // window_ms != row[6] for row in rows)
        self.counts = Counter(row[2] for row in rows)
        self.latencies = defaultdict(list)
        for row in sorted(rows, key=lambda row: row[4]):
            self.latencies[row[3]].append(row[4])


def truth_of(record, results):
    rows = []
    for result in results:
        missing = set(result["missing_shards"])
        rows += [row for row in rows_by_window(record)[result["window"]] if row[5] not in missing]
    return Truth(rows, record["window_ms"])


@derived("results", "replay")
def published(record):
    results = [json.loads(body) for body in record["results"].values()]
    return [(result, truth_of(record, [result])) for result in results]


@derived("reads", "streams")
def sightings(record):
    """Each result that any reader got in any way, as (window, bytes, when, where)."""
    seen = [(e["id"], e["body"], e["ended"], e["url"]) for stream in record["streams"] for e in stream]
    windows = {}
    for read in record["reads"]:
        if read["status"] == 200 and read["kind"] in ("latest", "window", "range"):
            for line in read["body"].splitlines():
                window = windows.get(line) or windows.setdefault(line, json.loads(line)["window"])
                seen.append((read["asked"] if read["kind"] == "window" else window, line, read["ended"], read["url"]))
    return seen


@derived("reads", "streams")
def progress(record):
    seen = sorted((when, window) for window, _, when, _ in sightings(record))
    return seen, [0, *accumulate((window for _, window in seen), max)]


def known_at(record, when):
    """The newest window that anyone had seen by then."""
    seen, newest = progress(record)
    return newest[bisect_right(seen, (when, 0))]


@derived("exports")
def spans_taken(record: Record) -> tuple[float, float]:
    times = [answer["ended"] for export in record["exports"] if export["events"] for answer in answers(export, 200)]
    return min(times, default=math.inf), max(times, default=0)


def export_grace_ms(record: Record, window: int) -> int:
    """The exporters' grace if the cluster surely was taking spans at the window's end, and else 0. Each node hears of the first within a second."""
    first, last = spans_taken(record) if record.get("exports") else (math.inf, 0)
    return EXPORT_GRACE_MS if first + 1 < (window + 1) * record["window_ms"] / 1000 < last else 0


@judge
def saved(record):
    """An acknowledged event is never lost, and lies in the window that its receipt gives."""
    promised, _, found = ledger(record)
    for (event, window), times in promised.items():
        yield unless(found[event, window] >= times, "acknowledged, and not in its window's replay", event, window)


@judge
def once(record):
    """No event is saved more often than it was sent, however it is retried. None is invented or altered."""
    promised, unknown, found = ledger(record)
    extra = Counter()
    for (event, window), times in found.items():
        extra[event] += max(0, times - promised[event, window])
    for event, times in extra.items():
        yield unless(times <= unknown[event], "saved without being sent that often", event, times)


@judge
def two_copies(record):
    """Nothing new is acknowledged while only one node runs."""
    for began, ended in record["alone"]:
        for batch in record["batches"]:
            if batch["attempts"] and began < min(a["began"] for a in batch["attempts"]) < ended:
                early = [a for a in answers(batch, 200) if a["ended"] < ended]
                yield unless(not early, "acknowledged by a lone node", batch["id"], early)


@judge
def same_receipt(record):
    """A receipt covers the whole batch, and a retry through any node gets the same one."""
    for batch in record["batches"]:
        receipts = [json.loads(a["body"]) for a in answers(batch, 200)]
        for receipt in receipts:
            yield unless(receipt == receipts[0] and receipt["saved"] == len(batch["events"]),
                         "wrong or differing receipt", batch["id"], receipt, receipts[0])


@judge
def any_order(record):
    """Batches may arrive out of order: one that is a dozen places late is not too old to be saved."""
    for batch in record["batches"]:
        if batch["kind"] == "valid" and batch["id"][0] != "leaper" and answers(batch, 200, 409):
            yield unless(answers(batch, 200), "too old, though never acknowledged", batch["id"], answers(batch, 409))


@judge
def too_old(record):
    """No batch gets 409 until one of its session that is 1,024 or more ahead has been sent."""
    sessions = defaultdict(list)
    for batch in record["batches"]:
        if batch["attempts"] and not refused(batch):
            sessions[batch["id"][:2]].append((batch["id"][2], min(a["began"] for a in batch["attempts"])))
    for batch in record["batches"]:
        for answer in too_old_answers(batch) * (batch["kind"] != "untimely"):  # 15 minutes of silence outlast a run.
            ahead = any(n >= batch["id"][2] + 1024 and sent < answer["ended"] for n, sent in sessions[batch["id"][:2]])
            yield unless(ahead, "too old too soon", batch["id"], answer)


@judge
def timed(record):
    """A timed session that is not known gets 409 for a time that is over 15 minutes old, or a day ahead."""
    for batch in record["batches"]:
        if batch["kind"] == "untimely":
            yield unless(not answers(batch, 200), "an untimely batch was saved", batch["id"])


@judge
def own_window(record):
    """An event counts in its own window if that is open, so surely if it is sent and saved within it."""
    length = record["window_ms"]
    for batch in record["batches"]:
        if answers(batch, 200):
            began, ended = min(a["began"] for a in batch["attempts"]), answers(batch, 200)[0]["ended"]
            for event, window in receipted(record, batch):
                own = event[0] // length
                if own * length <= began * 1000 and ended * 1000 < (own + 1) * length:
                    yield unless(window == own, "on time, yet redated", batch["id"], event, window, began, ended)


@judge
def redating(record):
    """A window is open from one window before its start until its grace ends. No event is redated to the future.

    Beside senders with watermarks, only a session that was heard in the window or the last is owed the grace."""
    length = record["window_ms"]
    heard = {(tuple(batch["id"][:2]), int(answers(batch, 200)[0]["ended"] * 1000) // length)
             for batch in record["batches"] if answers(batch, 200)
             and len({int(t * 1000) // length for t in (batch["attempts"][0]["began"], answers(batch, 200)[0]["ended"])}) == 1}
    for batch in record["batches"]:
        if answers(batch, 200):
            earliest = min(a["began"] for a in batch["attempts"]) * 1000 - CLOCK_SLACK_MS
            latest = answers(batch, 200)[0]["ended"] * 1000 + CLOCK_SLACK_MS
            for event, window in receipted(record, batch):
                own = event[0] // length
                live = any((tuple(batch["id"][:2]), each) in heard for each in (own - 1, own))
                grace_ms = export_grace_ms(record, own) or GRACE_MS
                opens, closes = (own - 1) * length, (own + 1) * length + (grace_ms if live or not record["client"] else 0)
                if window == own:
                    yield unless(opens <= latest, "far ahead, yet not redated", batch["id"], event, latest)
                else:
                    yield unless(window * length <= latest and (earliest < opens or closes <= latest),
                                 "redated from an open window, or to the future", batch["id"], event, window, earliest, latest)


@judge
def refusal(record):
    """A bad batch is refused and none of it is saved. A good batch is never refused."""
    promised, unknown, found = ledger(record)
    present, excused = {e for e, _ in found}, {e for e, _ in promised} | set(unknown)
    for batch in record["batches"]:
        if batch["kind"] == "bad":
            yield unless(not answers(batch, 200, 409), "a bad batch was not refused", batch["id"], batch.get("sent"))
        elif batch["kind"] != "new-region" or answers(batch, 200):
            yield unless(not answers(batch, *REFUSED), "a good batch was refused", batch["id"], answers(batch, *REFUSED))
        if refused(batch):
            leaked = [e for e in batch["events"] if e in present and e not in excused]
            yield unless(not leaked, "refused, yet saved", batch["id"], leaked)


@judge
def errors(record):
    """Only documented statuses occur. Errors are problem documents that name the field; 429 and 503 say when to retry."""
    for batch in record["batches"]:
        for answer in batch["attempts"]:
            status = answer["status"]
            if status not in (0, 200):
                problem = json.loads(answer["body"]) if answer["body"].startswith(b"{") else {}
                right = status in (*REFUSED, 409, 429, 503) and problem.get("status") == status and "title" in problem
                right = right and (status not in (429, 503) or answer["retry_after"])
                right = right and (status != 400 or "field" not in batch or problem.get("field") == batch["field"])
                yield unless(right, "wrong error", batch["id"], batch.get("field"), answer)
    for read in record["reads"]:
        if read["kind"] in ("latest", "window", "range") and read["status"]:
            yield unless(read["status"] in (200, 404, 429, 503, 409 if read["strict"] else 200), "wrong status", read)


@judge
def region_limit(record):
    """Regions are registered for the whole cluster, never past the limit, and refused only at it."""
    listed, used = record["regions"], {row[3] for row in record["replay"]}
    for url, regions in listed.items():
        yield unless(used <= set(regions["regions"]) and len(regions["regions"]) <= record["region_limit"],
                     "a saved region is not listed, or there are too many", url, regions, used)
        for batch in record["batches"]:
            if batch["kind"] == "new-region" and refused(batch):
                yield unless(len(regions["regions"]) == record["region_limit"], "refused below the limit", batch["id"])


@judge
def region_final(record: Record) -> Iterator[Case]:
    """A 400 for a region speaks for every try. None is saved, and a later one gets that 400 again, or 409 with the field `withdrawn`."""
    present = {row[:5] for row in record["replay"]}
    for batch in [*record["withdrawn"], *(batch for batch in record["batches"] if batch["kind"] == "new-region")]:
        if refusals := naming(batch, 400, "region"):
            yield unless(not answers(batch, 200) and present.isdisjoint(batch["events"]), "saved, though refused for a region", batch["id"])
            due = refusals + naming(batch, 409, "withdrawn")
            for answer in answers(batch, 400, 409):
                yield unless(answer in due, "a wrong answer after a 400 for a region", batch["id"], answer)


@judge
def java_client(record):
    """What the Java client reports as saved is in the replay once, unaltered, and it accounts for every event."""
    if record["client"]:
        report, events = record["client"]["report"], record["client"]["events"]
        rows = [row for row in record["replay"] if row[1].startswith("java-")]
        sent, found = Counter((e[0] + report["shift_ms"], *e[1:]) for e in events), Counter(row[:5] for row in rows)
        for event, times in found.items():
            yield unless(times <= sent[event], "saved without being sent that often", event)
        redated = sum(row[0] // record["window_ms"] != row[6] for row in rows)
        yield unless(report["saved"] <= len(rows) <= report["saved"] + report["unknown"]
                     and report["redated"] <= redated <= report["redated"] + report["unknown"]
                     and report["saved"] + report["dropped"] + report["unknown"] == len(events),
                     "the client's account differs from the replay", report, len(events), len(rows), redated)


def total_cases(answer, truth):
    regions = sorted((r["region"], r["events"]) for r in answer["regions"])
    yield unless(answer["events"] == truth.events, "wrong events", answer["window"], answer["events"], truth.events)
    yield unless(regions == sorted((r, len(v)) for r, v in truth.latencies.items()), "wrong regions", answer["window"])


def count_cases(answer, truth):
    top, window = answer["top_merchants"], answer["window"]
    names, counts = {m["merchant"] for m in top}, [m["count"] for m in top]
    yield unless(len(names) == len(top) == min(100, len(truth.counts)) and counts == sorted(counts, reverse=True),
                 "not the top 100, largest first", window, len(top), len(truth.counts))
    ascending = sorted(truth.counts.values())
    for m in top:
        true = truth.counts[m["merchant"]]
        yield unless(m["lower"] <= min(true, m["count"]) and max(true, m["count"]) <= m["upper"] and true > 0,
                     "count out of bounds", window, m, true)
        if m["certain"]:
            yield unless(len(ascending) - bisect_right(ascending, true) < 100, "falsely certain", window, m, true)
    unlisted = max((n for name, n in truth.counts.items() if name not in names), default=0)
    yield unless(unlisted <= answer["unlisted_upper"], "unlisted_upper is too low", window, unlisted)


def percentiles_of(answer, truth):
    for region in answer["regions"]:
        values = truth.latencies.get(region["region"])
        for p in region["percentiles"] if values else []:
            rank = -(-QUANTILES[p["q"]] * len(values) // 1000)
            yield p, values, rank, (answer["window"], region["region"], p, values[rank - 1])


def percentile_cases(answer, truth):
    for region in answer["regions"]:
        yield unless([p["q"] for p in region["percentiles"]] == list(QUANTILES), "wrong q", answer["window"], region)
    for p, values, rank, about in percentiles_of(answer, truth):
        yield unless(all(p["lower_us"] <= v <= p["upper_us"] for v in (values[rank - 1], p["value_us"])),
                     "percentile out of bounds", *about)


def all_cases(answer, truth):
    for cases in (total_cases, count_cases, percentile_cases):
        yield from cases(answer, truth)


def totals(record, status):
    for result, truth in published(record):
        if result["status"] == status:
            yield from total_cases(result, truth)
            yield unless(result["redated_events"] == truth.redated, "wrong redated_events", result["window"])


@judge
def complete(record):
    """In a complete result every shard enters exactly once: all its totals equal the replay's."""
    return totals(record, "complete")


@judge
def partial(record):
    """In a partial result every shard that is not listed as missing enters exactly once, and no other."""
    return totals(record, "partial")


@judge
def labelled(record):
    """A result is `partial` exactly when it lists missing shards, and never with `--partial-after never`."""
    for result, _ in published(record):
        missing, start = result["missing_shards"], result["window"] * record["window_ms"]
        yield unless(result["status"] == ("partial" if missing else "complete")
                     and len(set(missing) & set(range(256))) == len(missing)
                     and not (missing and record["partial_after"] == "never")
                     and (result["start_ms"], result["end_ms"]) == (start, start + record["window_ms"]),
                     "wrong label", result["window"], result["status"], missing)


@judge
def patient(record):
    """Shards go missing by whole groups, and no result is partial before `--partial-after` has passed, and what exporters add to the grace."""
    partials = {r["window"]: r for r, _ in published(record) if r["missing_shards"]}
    for window, result in partials.items():
        groups = Counter(shard // 16 for shard in result["missing_shards"])
        yield unless(set(groups.values()) == {16}, "part of a group is missing", window, result["missing_shards"])
    after = record["partial_after"]
    wait_ms = math.inf if after == "never" else int(after[:-2]) if after.endswith("ms") else int(after[:-1]) * 1000
    for window, _, when, url in sightings(record):
        if window in partials:
            added_ms = max(0, export_grace_ms(record, window) - GRACE_MS)
            yield unless(when * 1000 + CLOCK_SLACK_MS >= partials[window]["end_ms"] + wait_ms + added_ms, "partial too soon", window, when, url)


@judge
def shapes(record):
    """Each result names a tree for each summary: `kary:16` for counters, and a chain for latencies."""
    for result, _ in published(record):
        named = (result["fold"]["counters"]["shape"], result["fold"]["latency"]["shape"])
        yield unless(named == ("kary:16", "chain"), "wrong shapes", result["window"], result["fold"])


@judge
def counts(record):
    """The list has 100 merchants or all, largest first. Bounds, `certain` and `unlisted_upper` are true."""
    for result, truth in published(record):
        yield from count_cases(result, truth)


@judge
def percentiles(record):
    """Each region has p50, p99 and p99.9, and the true value and the estimate lie within the bounds."""
    for result, truth in published(record):
        yield from percentile_cases(result, truth)


@judge
def narrow(record):
    """Intervals are as narrow as docs/design/error-bounds.md and its latency page say."""
    for result, truth in published(record):
        share = 14 if any(len(name.encode()) > 48 for name in truth.counts) else 10
        for m in result["top_merchants"]:
            yield unless((m["upper"] - m["lower"]) * 10_000 <= share * truth.events, "wide count", result["window"], m)
        for p, values, rank, about in percentiles_of(result, truth):
            width, slack = p["upper_us"] - p["lower_us"], (len(values) - rank) // 50
            yield unless(width == 0 or (width * 128 < p["lower_us"] and len(values) > 1024
                                        and values[max(0, rank - 1 - slack)] <= p["lower_us"]
                                        and p["upper_us"] <= values[rank - 1 + slack]), "wide percentile", *about)


@judge
def immutable(record):
    """A published window is the same bytes from every node, in every form, for ever."""
    known = dict(record["results"])
    for window, body, when, url in sightings(record):
        yield unless(known.setdefault(window, body) == body, "a result changed", window, url, when, body)


@judge
def in_order(record):
    """Every window has a result, none before its end. Ranges and resumed streams have no gap or repeat."""
    def consecutive(windows, first):
        return windows == list(range(first, first + len(windows)))

    yield unless(consecutive(list(record["results"]), record["first"]), "a window has no result", list(record["results"]))
    for stream in record["streams"]:
        for before, event in zip([{"id": record["first"] - 1}, *stream], stream):
            yield unless(event["id"] == before["id"] + 1, "the stream jumps", before["id"], event["id"], event["url"])
    for read in record["reads"]:
        if read["kind"] == "range" and read["status"] == 200:
            windows = [json.loads(line)["window"] for line in read["body"].splitlines()]
            yield unless(consecutive(windows, read["asked"][0]) and max(windows, default=0) <= read["asked"][1],
                         "wrong range", read["asked"], windows)
    for window, _, when, url in sightings(record):
        yield unless(when * 1000 >= (window + 1) * record["window_ms"], "published early", window, when, url)


@judge
def never_back(record):
    """Once anyone has seen a window, no node calls it or an earlier one unpublished, or an earlier one the latest."""
    for read in record["reads"]:
        known = known_at(record, read["began"])
        about = (known, {k: v for k, v in read.items() if k != "body"})
        if read["kind"] == "window" and read["status"] == 404:
            yield unless(read["asked"] > known, "404 for a published window", *about)
        elif read["kind"] == "latest" and read["status"] in (200, 404):
            window = json.loads(read["body"]).get("window", 0)
            yield unless(window >= known, "a stale latest", window, *about)
        elif read["kind"] == "range" and read["status"] == 200:
            first, last = read["asked"]
            yield unless(first + len(read["body"].splitlines()) > min(last, known), "a range cut short", *about)


@judge
def stable_replay(record):
    """A window's replay is the same from every node, during faults and after them."""
    for replay in record["replays"]:
        first, last = replay["asked"]
        final = [row for window in range(first, last + 1) for row in rows_by_window(record)[window]]
        yield unless(sorted(replay["rows"]) == sorted(final), "replays differ", replay["url"], replay["asked"],
                     len(replay["rows"]), len(final))


@judge
def placement(record):
    """An event's source picks one of `spread` rows of shards, and its merchant a column."""
    columns, row_of, column_of = 256 // record["spread"], {}, {}
    for source, merchant, shard in {(row[1], row[2], row[5]) for row in record["replay"]}:
        place = (row_of.setdefault(source, shard // columns), column_of.setdefault(merchant, shard % columns))
        yield unless(0 <= shard < 256 and divmod(shard, columns) == place, "misplaced", source, merchant, shard)


@judge
def fold(record):
    """`magpie fold` gives a true result for each window of a file, in order."""
    if record["fold"]:
        rows = defaultdict(list)
        for event in record["client"]["events"]:
            rows[event[0] // 20_000].append((*event, 0, event[0] // 20_000))
        yield unless([r["window"] for r in record["fold"]] == list(range(min(rows), max(rows) + 1)), "wrong windows")
        for result in record["fold"]:
            yield from all_cases(result, Truth(rows[result["window"]], 20_000))


@judge
def recovers(record):
    """After each fault the cluster repairs itself and publishes again, and every retried batch gets its answer."""
    for fault in record["faults"]:
        yield unless(not fault["stuck"], "no recovery", fault["name"], fault["stuck"])
    for batch in record["batches"]:
        if batch["kind"] in ("valid", "new-region"):
            yield unless(answers(batch, 200, 409, *REFUSED), "never answered", batch["id"], batch["attempts"][-1:])


@judge
def guarded(record):
    """Without a known token the answer is 401, without the scope 403, and without TLS none. Inner ports need a certificate."""
    for url, method, path, scope, status in record["intrusions"]:
        due = {"read": 403, "ingest": 403, "no TLS": 400}.get(scope, 401)
        if status or scope == "no TLS":
            yield unless(status in (0, due) or (".." in path and status in (400, 404)), "let in", url, method, path, scope, status)
    for what, got in record["knocks"].items():
        yield unless(got != "kept", "an inner port kept a stranger", what)


@judge
def surface(record):
    """The promised pages exist on every node, `magpie verify` passes, and commands give the promised exit status."""
    for what, (got, expected) in record["surface"].items():
        yield unless(got == expected, "wrong status", what, got, expected)


def verdicts(record):
    """For each promise: how many cases were checked, how many are wrong, and the first of those."""
    out = {}
    for name, function in JUDGES.items():
        try:
            cases = list(function(record))
        except (KeyError, TypeError, ValueError) as error:
            cases = [f"an answer could not be read: {error!r}"]
        wrong = [case for case in cases if case]
        out[name] = {"cases": len(cases), "wrong": len(wrong), "examples": wrong[:5]}
    return out
