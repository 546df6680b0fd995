"""Judges of what is made from results: rollups, series, merchants' histories, `complete_only` and /metrics."""

import json
import re
from collections import Counter, defaultdict

from judges import (all_cases, derived, judge, known_at, percentile_cases, percentiles_of, published, Record,
                    total_cases, Truth, unless)

EXAMINED_WITHIN_S = 60  # A partial window that is published late is read later, too.
RANGES = ("rollup", "series", "merchant")
LATE_FIELDS = rb'"late_events": ?\d+|"late_events_exact": ?\w+|"cut_short": ?(?:\[[^]]*\]|\w+)'
HIDING = rb"would be partial: windows? (\d+)(?: to (\d+))?: may hide events of the range"
SHARED = ("events", "redated_events", "top_merchants", "unlisted_upper", "regions")


@derived("results")
def results_of(record):
    return {window: json.loads(body) for window, body in record["results"].items()}


def different(record, *kinds):
    """Each different answer to each question."""
    reads = {(r["kind"], r["asked"], r["body"]): r for r in record["reads"] if r["kind"] in kinds and r["status"] == 200}
    return [(read, json.loads(read["body"])) for read in reads.values()]


def gaps(answer):
    return sorted((window, gap["reason"], gap["shards"]) for gap in answer["missing"] for window in range(gap["from"], gap["to"] + 1))


def may_lack_a_summary(record, window):
    """Whether the window ended while the disks were full, or so shortly before that its summary was still to be stored."""
    length = record["window_ms"] / 1000
    return any(began - length <= (window + 1) * length <= ended for began, ended in record.get("disks_full", ()))


def not_stored(record, answer):
    return {window for window, reason, _ in gaps(answer) if reason == "not_stored" and may_lack_a_summary(record, window)}


def included(answer, part=None):
    absent = {window for window, reason, _ in gaps(answer) if reason != "shards"}
    return [w for w in range((part or answer)["from"], (part or answer)["to"] + 1) if w not in absent]


def listed_short(answer: Record) -> list[int]:
    windows = set(included(answer))
    return [w for run in answer.get("cut_short", []) for w in range(run["from"], run["to"] + 1) if w in windows]


def truths(record, windows):
    return [truth for result, truth in published(record) if result["window"] in windows]


def joint_truth(record, windows):
    whole = Truth([], 1)
    for truth in truths(record, set(windows)):
        whole.events, whole.redated = whole.events + truth.events, whole.redated + truth.redated
        whole.counts.update(truth.counts)
        for region, values in truth.latencies.items():
            whole.latencies[region] += values
    for values in whole.latencies.values():
        values.sort()
    return whole


@judge
def rollup(record):
    """A rollup's totals are exact, and its bounds hold and are narrow, over the shards that its windows include."""
    for read, answer in different(record, "rollup"):
        answer, truth = {**answer, "window": read["asked"]}, joint_truth(record, included(answer))
        yield from all_cases(answer, truth)
        yield unless(answer["redated_events"] == truth.redated, "wrong redated_events", read["asked"])
        for m in answer["top_merchants"]:
            yield unless((m["upper"] - m["lower"]) * 10_000 <= 14 * truth.events, "wide count", read["asked"], m)
        for p, _, _, about in percentiles_of(answer, truth):
            yield unless((p["upper_us"] - p["lower_us"]) * 10_000 <= 79 * p["lower_us"], "wide percentile", *about)


@judge
def rollup_gaps(record):
    """A range names all that it lacks and nothing else, and never calls a window unpublished that someone has seen."""
    results = results_of(record)
    for read in record["reads"]:
        if read["kind"] in RANGES and read["status"]:
            yield unless(read["status"] in (200, 429, 503, 409 if read["strict"] else 200), "wrong status", read)
        if read["kind"] in RANGES and read["status"] == 200:
            answer, (first, last) = json.loads(read["body"]), read["asked"][:2]
            unpublished = min((w for w, reason, _ in gaps(answer) if reason == "not_published"), default=last + 1)
            lacking = not_stored(record, answer)
            due = [(w, "not_published", []) if w >= unpublished else (w, "before_first", []) if w < record["first"]
                   else (w, "not_stored", []) if w in lacking
                   else (w, "shards", results[w]["missing_shards"]) for w in range(first, last + 1)]
            due = [gap for gap in due if gap[1:] != ("shards", [])]
            yield unless(gaps(answer) == due and (answer["from"], answer["to"]) == (first, last)
                         and answer["windows"] == len(included(answer)) and answer["status"] == ("partial" if due else "complete"),
                         "wrong gaps", read["url"], read["asked"], answer["windows"], answer["missing"], due)
            yield unless(unpublished > min(last, known_at(record, read["began"])), "a stale range", read["url"], read["asked"], read["began"])


def same_but_for_late_events(kind: str, one: bytes, other: bytes) -> bool:
    """A merchant's upper bounds cover its late events, so they may differ unless both answers have the same ones."""
    fields, counts = LATE_FIELDS, {(a["late_events"], a["late_events_exact"]) for a in map(json.loads, (one, other))}
    if len(counts) == 1 and all(exact for _, exact in counts):
        if kind != "merchant":
            return one == other
    elif kind == "merchant":
        fields += rb'|"upper": ?\d+'
    return re.sub(fields, b"", one) == re.sub(fields, b"", other)


@judge
def rollup_same(record):
    """A published range is the same bytes from every node, before, during and after faults, but for what late events change."""
    known = {}
    for read in record["reads"]:
        if read["kind"] in RANGES and read["status"] == 200 and b'"not_published"' not in read["body"]:
            first = known.setdefault((read["kind"], read["asked"]), read)
            if first is not read:
                yield unless(first["body"] == read["body"] or same_but_for_late_events(read["kind"], first["body"], read["body"]),
                             "a range changed", read["kind"], read["asked"], first["url"], first["ended"], read["url"], read["ended"])


@judge
def rollup_agrees(record):
    """A rollup adds up its windows' results, and one of a single window says just what its result does."""
    for read, answer in different(record, "rollup"):
        parts = [results_of(record)[w] for w in included(answer)]
        regions, least, most = Counter(), Counter(), Counter()
        for part in parts:
            regions.update({r["region"]: r["events"] for r in part["regions"]})
            least.update({m["merchant"]: m["lower"] for m in part["top_merchants"]})
            most.update({m["merchant"]: m["upper"] - part["unlisted_upper"] for m in part["top_merchants"]})
        yield unless(all(answer[key] == sum(part[key] for part in parts) for key in SHARED[:2])
                     and regions == {r["region"]: r["events"] for r in answer["regions"]}, "wrong sums", read["asked"])
        listed, marked = set(listed_short(answer)), {part["window"] for part in parts if part.get("cut_short")}
        # `late-marks` judges the others.
        yield unless(listed == marked or (listed > marked and (answer["late_events"] or not answer["late_events_exact"])),
                     "other windows cut short", read["asked"])
        floor = sum(part["unlisted_upper"] for part in parts)
        for m in answer["top_merchants"]:
            yield unless(least.pop(m["merchant"], 0) <= m["upper"] and m["lower"] <= floor + most[m["merchant"]],
                         "the results rule this count out", read["asked"], m)
        yield unless(max(least.values(), default=0) <= answer["unlisted_upper"], "a large merchant is left out", read["asked"])
        if answer["from"] == answer["to"] and parts:
            yield unless(all(answer[key] == parts[0][key] for key in SHARED), "differs from its one result", read["asked"])


@judge
def points(record):
    """The points of a series or a history cover the published windows once, by aligned steps, with exact totals."""
    for read, answer in different(record, "series", "merchant"):
        step, covered = answer["step"], []
        for point in answer["points"]:
            parts = [results_of(record)[w] for w in included(answer, point)]
            covered += [part["window"] for part in parts]
            yield unless(point["events"] == sum(part["events"] for part in parts)
                         and (point["from"] - record["first"]) // step == (point["to"] - record["first"]) // step
                         and (point["status"] == "partial" or not any(part["missing_shards"] for part in parts)),
                         "wrong point", read["asked"], point)
        yield unless(covered == included(answer) and step in (1, 8, 64, 512) and step >= read["asked"][2],
                     "wrong points", read["asked"], step, covered)


@judge
def history(record):
    """Each point's percentiles, and any merchant's count in each point and over all, lie within their bounds."""
    for read, answer in different(record, "series"):
        for point in answer["points"]:
            point, truth = {**point, "window": (point["from"], point["to"])}, joint_truth(record, included(answer, point))
            yield from total_cases(point, truth)
            yield from percentile_cases(point, truth)
    for read, answer in different(record, "merchant"):
        for part in (answer, *answer["points"]):
            true = sum(truth.counts[read["asked"][3]] for truth in truths(record, set(included(answer, part))))
            yield unless(part["lower"] <= min(true, part["count"]) and max(true, part["count"]) <= part["upper"],
                         "count out of bounds", read["asked"], true, part)


def names_hiding_windows(record: Record, read: Record, last: int, now: int) -> bool:
    """Whether the refusal says that later windows may hide events, and they may: each lacks a summary or shards.

    If all have their summaries, one must be so recent that its shards may not have been read yet.
    """
    stated = re.search(HIDING, read["body"])
    if not stated:
        return False
    results, named = results_of(record), range(int(stated[1]), int(stated[2] or stated[1]) + 1)
    recent = int((read["began"] - EXAMINED_WITHIN_S) * 1000) // record["window_ms"]
    return (all(last < w <= now and w in results and (results[w]["missing_shards"] or may_lack_a_summary(record, w)) for w in named)
            and any(w >= recent or may_lack_a_summary(record, w) for w in named))


@judge
def complete_only(record):
    """With `complete_only` no answer is partial or cut short, 409 comes only in place of one, and `latest` does not fall back."""
    whole = {w for w, result in results_of(record).items() if not result["missing_shards"] and not result.get("cut_short")}
    for read in record["reads"]:
        about = ({k: v for k, v in read.items() if k != "body"}, read["body"][:200])
        if read["strict"] and read["status"] == 200:  # `never-back` judges how new a latest is.
            answer = json.loads(read["body"])
            yield unless(answer["status"] == "complete" and not answer.get("cut_short") and not answer.get("late_hidden_in"), "partial all the same", *about)
        elif read["strict"] and read["status"] == 409:
            known, now = known_at(record, read["began"]), int(read["ended"] * 1000) // record["window_ms"]
            first, last = {"latest": (known, now - 1), "window": (read["asked"],) * 2}.get(read["kind"]) or read["asked"][:2]
            lacking = last > known or any(may_lack_a_summary(record, w) for w in range(first, last + 1))
            # Late events may have cut it short. `late-refusals` judges whether they have.
            lacking = lacking or any(result.get("redated_events") for w, result in results_of(record).items() if first < w <= now)
            lacking = lacking or names_hiding_windows(record, read, last, now)
            yield unless(not whole.issuperset(range(first, last + 1)) or (read["kind"] in RANGES and lacking),
                         "refused, though complete", *about)


def gauges_in(body):
    """The answer's gauges in a scrape, as {name: {label values: number}}."""
    found = defaultdict(dict)
    for name, labels, value in re.findall(r"^magpie_((?:window|merchant|region)_\w+)(\{.*\})? (\S+)$", body.decode(), re.M):
        pairs = {k: re.sub(r"\\(.)", lambda m: m[1].replace("n", "\n"), v) for k, v in re.findall(r'(\w+)="((?:\\.|[^"\\])*)"', labels)}
        found[name][tuple(pairs[k] for k in ("merchant", "region", "q") if k in pairs)] = float(value)
    return found


def gauges_of(result):
    due = {"window_" + name: {(): value} for name, value in dict(
        end_timestamp_seconds=result["end_ms"] / 1000, length_seconds=(result["end_ms"] - result["start_ms"]) / 1000,
        complete=result["status"] == "complete", missing_shards=len(result["missing_shards"]), events=result["events"],
        sampled_events=result.get("sampled_events", 0),
        cut_short=result.get("cut_short", False), redated_events=result["redated_events"], unlisted_events_upper=result["unlisted_upper"]).items()}
    for name, key in dict(events="count", events_lower="lower", events_upper="upper", certain="certain").items():
        due["merchant_" + name] = {(m["merchant"],): m[key] for m in result["top_merchants"]}
    due["region_events"] = {(r["region"],): r["events"] for r in result["regions"]}
    for name, key in dict(seconds="value_us", lower_seconds="lower_us", upper_seconds="upper_us").items():
        due["region_latency_" + name] = {(r["region"], str(p["q"])): p[key] / 10**6 for r in result["regions"] for p in r["percentiles"]}
    return due


@judge
def metrics(record):
    """A scrape shows one published result, whole and unaltered. Only when the next is 30 s overdue is it withdrawn."""
    for read in record["reads"]:
        if read["kind"] == "metrics" and read["status"] == 200 and (found := gauges_in(read["body"])):
            end = found["window_end_timestamp_seconds"][()]
            if not found["window_events"]:
                leapt = any(fault["name"].startswith("clock") for fault in record["faults"])
                yield unless(leapt or read["ended"] > end + 30, "withdrawn too soon", read["url"], read["ended"], end)
                continue
            due = gauges_of(results_of(record)[round(end * 1000) // record["window_ms"] - 1])
            silent = {region: 0 for region in found["region_events"] if region not in due["region_events"]}
            due["region_events"].update(silent)
            wrong = [name for name in due if due[name] != found[name]]
            yield unless(not wrong, "differs from its result", read["url"], end, wrong, wrong and set(due[wrong[0]].items()) ^ set(found[wrong[0]].items()))
