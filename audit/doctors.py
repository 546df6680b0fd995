"""Lies told in a real record, one at a time, to show that each judge can fail."""

import json
import re

import late  # noqa: F401 (it adds judges)
import marks
from judges import JUDGES, answers, export_grace_ms, naming, receipted, refused, verdicts
from views import included, listed_short
from withdrawals import verdict_on


def with_result(record, change, wanted=lambda r: len(r["top_merchants"]) == 100):
    window, result = next((w, r) for w, body in record["results"].items() if wanted(r := json.loads(body)))
    change(result)
    return {"results": {window: json.dumps(result).encode()}}


def top(change):
    return lambda record: with_result(record, lambda result: change(result["top_merchants"][0]))


def tail(change):
    return lambda record: with_result(record, lambda result: change(result["regions"][0]["percentiles"][1]))


def good(record):
    return next(b for b in record["batches"] if answers(b, 200) and b["id"][0] == "ties")


def good_row(record):
    event, window = receipted(record, good(record))[0]
    return next(row for row in record["replay"] if row[:5] == event and row[6] == window)


def without(rows, row):
    at = rows.index(row)
    return rows[:at] + rows[at + 1:]


def with_answer(record, replace=False, **changes):
    batch = good(record)
    answer = {**answers(batch, 200)[0], **changes}
    return {"batches": [{**batch, "attempts": [answer] if replace else [*batch["attempts"], answer]}]}


def with_read(record, kind, status, body):
    return {"reads": [*record["reads"], {"url": "", "kind": kind, "asked": record["first"], "began": 2e10,
                                         "ended": 2e10, "status": status, "body": body, "strict": False}]}


def first_result(record):
    return record["results"][record["first"]]


def redated_on_time(record):
    at = good(record)["events"][0][0] // record["window_ms"] * record["window_ms"] / 1000 + 0.001
    return with_answer(record, True, began=at, ended=at, body=b'{"redated": [{"index": 0, "window": 1}]}')


def dated(record, windows_ahead, redated):
    """One event, sent and saved in the middle of window 10."""
    length = record["window_ms"]
    at, event = 10.5 * length / 1000, ((10 + windows_ahead) * length, *good(record)["events"][0][1:])
    body = json.dumps({"redated": [{"index": 0, "window": window} for window in redated]})
    return {"batches": [{**with_answer(record, True, began=at, ended=at, body=body)["batches"][0], "events": [event]}]}


def hasty_partial(record):
    start = record["first"] * record["window_ms"] / 1000
    read = {**with_read(record, "window", 200, first_result(record))["reads"][-1], "ended": start + record["window_ms"] / 1000}
    return {"reads": [read], **with_result(record, lambda x: x.update(missing_shards=list(range(16))), lambda x: True)}


def falsely_certain(record):
    def change(result):
        rare = next(row[2] for row in record["replay"] if row[6] == result["window"] and row[2].startswith("once-"))
        result["top_merchants"][99].update(merchant=rare, lower=0, certain=True)
        result["unlisted_upper"] = 10**9
    return with_result(record, change, lambda r: r["status"] == "complete" and r["top_merchants"][99:]
                       and r["top_merchants"][99]["lower"] > 5)


def with_view(kind, change, wanted=lambda answer: answer["status"] == "complete", **changes):
    """Tells one answer again, long after the run and altered."""
    def doctor(record):
        read, answer = next((r, a) for r in record["reads"] if r["kind"] == kind and r["status"] == 200
                            and wanted(a := json.loads(r["body"])) and a.get("events", a.get("points")))
        change(answer)
        final = [r for r in record["reads"] if r["kind"] == "range"][-1]
        return {"reads": [final, read, {**read, "body": json.dumps(answer).encode(), "began": 2e10, "ended": 2e10, **changes}]}
    return doctor


def above(part, *keys):
    part.update(dict.fromkeys(keys, part[keys[-1]] * 2 + 10**6))


def has_gap(answer):
    return any(gap["reason"] == "shards" for gap in answer["missing"])


def unpublish(answer):
    answer.update(status="partial", windows=answer["windows"] - 1,
                  missing=[{"from": answer["to"], "to": answer["to"], "reason": "not_published", "shards": []}])


def with_scrape(pattern, replacement):
    def doctor(record):
        read = next(r for r in record["reads"] if r["kind"] == "metrics" and b"\nmagpie_merchant_events{" in r["body"])
        return {"reads": [{**read, "body": re.sub(pattern, replacement, read["body"])}], "faults": []}
    return doctor


def saved_export(record):
    return next(e for e in record["exports"] if answers(e, 200) and e["events"] and e["events"][0][1] != "otlp")


def span_row(record):
    event = saved_export(record)["events"][0]
    return next(row for row in record["replay"] if row[:5] == event)


def kafka_row(record):
    return next(row for row in record["replay"] if row[1].startswith("kafka:"))


def java_row(record):
    return next(row for row in record["replay"] if row[1].startswith("java-"))


def withdrawn(record, saved):
    """A batch of which the withdrawal lists something, or nothing."""
    return next(b for b in record["withdrawn"] if verdict_on(b)[0] and bool(verdict_on(b)[1]) == saved)


def after_withdrawal(key, body):
    def doctor(record):
        batch = withdrawn(record, False)
        return {"withdrawn": [{**batch, key: [*batch[key], {"status": 200, "body": body}]}]}
    return doctor


def hoarded(record, change):
    next(b for b in record["batches"] if b["kind"] == "hoard")
    return {"batches": [change(b) if b["kind"] == "hoard" else b for b in record["batches"]]}


def once_turned_away(record):
    batch = next(b for b in record["batches"] if b["id"][0] == "glutton" and answers(b, 429))
    event, window = receipted(record, batch)[0]
    return (*event, 0, window)


def dead_letter(record):
    return next(iter(record["kafka"]["dead"] if record["kafka"] else ()))


def after_refused_region(status, body):
    def doctor(record):
        batch = next(b for b in record["batches"] if b["kind"] == "new-region" and naming(b, 400, "region"))
        return {"batches": [{**batch, "attempts": [*batch["attempts"], {"status": status, "body": body}]}]}
    return doctor


def needless_refusal(record):
    """Most windows of a run are marked or have late events, so the record loses both."""
    final, *_, refusal = with_view("rollup", lambda x: None, strict=True, status=409)(record)["reads"]
    results = {w: json.dumps({**json.loads(body), "cut_short": False, "redated_events": 0}).encode() for w, body in record["results"].items()}
    return {"reads": [final, {**refusal, "url": final["url"]}], "results": results, "replay": [], "faults": []}


def hasty_result(record):
    window = next(w for w in record["results"] if export_grace_ms(record, w))
    read = with_read(record, "window", 200, record["results"][window])["reads"][-1]
    return {"reads": [{**read, "asked": window, "ended": (window + 1) * record["window_ms"] / 1000 + 5}]}


def unmarked_in_outage(record):
    next(iter(marks.marked(record)))
    return {"results": {w: body.replace(b'"cut_short":true', b'"cut_short":false') for w, body in record["results"].items()}}


# Each gives the parts of the record to replace, or raises StopIteration if the run has nothing to doctor.
DOCTORS = [
    ("saved", "one event is lost", lambda r: {"replay": without(r["replay"], good_row(r))}),
    ("saved", "one event moves a window", lambda r: {
        "replay": [*without(r["replay"], good_row(r)), (*good_row(r)[:6], good_row(r)[6] + 1)]}),
    ("once", "one event is doubled", lambda r: {"replay": [*r["replay"], good_row(r)]}),
    ("two-copies", "a receipt falls in an outage", lambda r: {"alone": [(0, 2e10)]}),
    ("same-receipt", "a retry is redated", lambda r: with_answer(r, body=json.dumps(
        {"saved": len(good(r)["events"]), "redated": [{"index": 0, "window": 1}]}).encode())),
    ("any-order", "a new batch is too old", lambda r: with_answer(r, True, status=409)),
    ("too-old", "a recent retry is too old", lambda r: with_answer(r, status=409)),
    ("own-window", "a punctual event is redated", redated_on_time),
    ("redating", "an event two windows ahead keeps its date", lambda r: dated(r, 2, [])),
    ("redating", "an event of the next window is redated", lambda r: dated(r, 1, [10])),
    ("redating", "a late event goes to the future", lambda r: dated(r, -5, [11])),
    ("refusal", "a refused event is saved", lambda r: {
        "replay": [*r["replay"], (*next(b for b in r["batches"] if refused(b))["events"][0], 0, r["first"])]}),
    ("refusal", "a retry is refused", lambda r: with_answer(r, status=400)),
    ("errors", "a 500", lambda r: with_answer(r, status=500, body=b'{"status": 500, "title": ""}')),
    ("errors", "no Retry-After", lambda r: with_answer(r, status=503, body=b'{"status": 503, "title": ""}')),
    ("region-limit", "one region too many", lambda r: {
        "region_limit": len(next(iter(r["regions"].values()))["regions"]) - 1}),
    ("java-client", "one event is doubled", lambda r: {"replay": [*r["replay"], java_row(r)]}),
    ("java-client", "one event is lost", lambda r: {"replay": without(r["replay"], java_row(r))}),
    ("complete", "one event too many", lambda r: with_result(
        r, lambda x: x.update(events=x["events"] + 1), lambda x: x["status"] == "complete")),
    ("complete", "a partial result poses as complete", lambda r: with_result(
        r, lambda x: x.update(status="complete", missing_shards=[]),
        lambda x: x["missing_shards"] and x["events"] < sum(row[6] == x["window"] for row in r["replay"]))),
    ("partial", "an included shard is called missing", lambda r: with_result(
        r, lambda x: x.update(status="partial", missing_shards=[good_row(r)[5]]),
        lambda x: x["status"] == "complete" and x["window"] == good_row(r)[6])),
    ("labelled", "complete with a missing shard", lambda r: with_result(
        r, lambda x: x.update(status="complete", missing_shards=[3]))),
    ("patient", "one shard is missing alone", lambda r: with_result(r, lambda x: x.update(missing_shards=[3]))),
    ("patient", "partial at the window's end", hasty_partial),
    ("shapes", "one tree for both", lambda r: with_result(r, lambda x: x["fold"].update(latency=x["fold"]["counters"]))),
    ("counts", "bounds above the truth", top(lambda m: m.update(dict.fromkeys(("count", "lower", "upper"), m["upper"] + 1)))),
    ("counts", "unlisted_upper is 0", lambda r: with_result(r, lambda x: x.update(unlisted_upper=0))),
    ("counts", "99 merchants", lambda r: with_result(r, lambda x: x["top_merchants"].pop())),
    ("counts", "a rare merchant is certain", falsely_certain),
    ("percentiles", "bounds above the truth", tail(lambda p: p.update(
        dict.fromkeys(("value_us", "lower_us", "upper_us"), p["upper_us"] + 1)))),
    ("narrow", "a wide count", top(lambda m: m.update(lower=0))),
    ("narrow", "a wide percentile", tail(lambda p: p.update(upper_us=p["upper_us"] * 2 + 1))),
    ("immutable", "one more space", lambda r: with_read(r, "window", 200, first_result(r) + b" ")),
    ("in-order", "a stream skips", lambda r: {"streams": [next(s[:1] + s[2:] for s in r["streams"] if len(s) > 2)]}),
    ("in-order", "a window is missing", lambda r: {"results": dict(list(r["results"].items())[::2])}),
    ("never-back", "a late 404", lambda r: with_read(r, "window", 404, b"{}")),
    ("never-back", "an old latest", lambda r: with_read(r, "latest", 200, first_result(r))),
    ("stable-replay", "an earlier replay had more", lambda r: {
        "replays": [{**r["replays"][0], "rows": [*r["replays"][0]["rows"], good_row(r)]}]}),
    ("placement", "an event in a second shard", lambda r: {
        "replay": [good_row(r), (*good_row(r)[:5], good_row(r)[5] ^ 1, 0)]}),
    ("timed", "an untimely batch is saved", lambda r: {"batches": [{**good(r), "kind": "untimely"}]}),
    ("rollup", "a wrong total", with_view("rollup", lambda x: x.update(events=-1))),
    ("rollup", "a count above the truth", with_view("rollup", lambda x: above(x["top_merchants"][0], "count", "lower", "upper"))),
    ("rollup", "a percentile above the truth", with_view("rollup", lambda x: above(
        x["regions"][0]["percentiles"][1], "value_us", "lower_us", "upper_us"))),
    ("rollup", "a wide percentile", with_view("rollup", lambda x: above(x["regions"][0]["percentiles"][1], "upper_us"))),
    ("rollup-gaps", "missing shards go unnamed", with_view("rollup", lambda x: x.update(missing=[], status="complete"), has_gap)),
    ("rollup-gaps", "a window that was seen is unpublished", with_view("rollup", unpublish)),
    ("rollup-same", "another node says otherwise", with_view("rollup", lambda x: x.update(unlisted_upper=x["unlisted_upper"] + 1))),
    ("rollup-agrees", "one event too many", with_view("rollup", lambda x: x.update(events=x["events"] + 1))),
    ("rollup-agrees", "the largest merchant is gone", with_view("rollup", lambda x: x["top_merchants"].pop(0))),
    ("rollup-agrees", "a count is too high", with_view("rollup", lambda x: above(x["top_merchants"][0], "lower", "upper"))),
    ("points", "a point is left out", with_view("series", lambda x: x["points"].pop(), included)),
    ("points", "a wrong total", with_view("merchant", lambda x: above(x["points"][0], "events"), included)),
    ("history", "a count above the truth", with_view("merchant", lambda x: above(x["points"][0], "count", "lower", "upper"), included)),
    ("history", "a percentile above the truth", with_view("series", lambda x: above(
        x["points"][-1]["regions"][0]["percentiles"][0], "value_us", "lower_us", "upper_us"), lambda x: x["points"] and x["points"][-1]["regions"])),
    ("complete-only", "a partial answer", with_view("rollup", lambda x: x.update(status="partial"), strict=True)),
    ("complete-only", "a complete range is refused", needless_refusal),
    ("late-refusals", "a range without late events is refused", needless_refusal),
    ("late-events", "too many", with_view("rollup", lambda x: above(x, "late_events"))),
    ("late-events", "none, exactly", with_view("rollup", lambda x: x.update(late_events=0, late_events_exact=True), lambda x: x["late_events"])),
    ("late-marks", "no window is listed", with_view("rollup", lambda x: x.update(cut_short=[]), lambda x: x["late_events_exact"] and listed_short(x))),
    ("marked", "an outage marks nothing", unmarked_in_outage),
    ("unmarked", "a calm window is marked", lambda r: {"calm": [(0, 2e10)], **with_result(
        r, lambda x: x.update(cut_short=True), lambda x: x["status"] == "complete")}),
    ("export-grace", "a result comes a second too soon", hasty_result),
    ("region-final", "a later try is saved", after_refused_region(200, b"")),
    ("region-final", "a later try is too old", after_refused_region(409, b'{"field": "sequence"}')),
    ("metrics", "a count is altered", with_scrape(rb"(magpie_merchant_events\{.*\} )", rb"\g<1>1")),
    ("metrics", "a bound is left out", with_scrape(rb"magpie_region_latency_upper", b"#")),
    ("metrics", "a fresh answer is withdrawn", with_scrape(rb"magpie_(?!window_end)", b"#")),
    ("otlp-once", "a span is doubled", lambda r: {"replay": [*r["replay"], span_row(r)]}),
    ("otlp-once", "a span is lost", lambda r: {"replay": without(r["replay"], span_row(r))}),
    ("otlp-answers", "a rejection goes unreported", lambda r: {"exports": [{**saved_export(r), "rejected": 999}]}),
    ("kafka", "a record is doubled", lambda r: {"replay": [*r["replay"], kafka_row(r)]}),
    ("kafka", "a record is lost", lambda r: {"replay": without(r["replay"], kafka_row(r))}),
    ("kafka", "a bad record goes uncounted", lambda r: {"kafka": kafka_row(r) and {**r["kafka"], "bad": r["kafka"]["bad"] + 1}}),
    ("kafka", "a record is set aside and saved", lambda r: {"replay": [*r["replay"], (*dead_letter(r), 0, 0)]}),
    ("withdrawal-true", "an unlisted event is saved", lambda r: {"replay": [*r["replay"], (*withdrawn(r, False)["events"][0], 0, 0)]}),
    ("withdrawal-true", "a listed event is lost", lambda r: {
        "replay": [row for lost in [withdrawn(r, True)["events"]] for row in r["replay"] if row[:5] not in lost]}),
    ("withdrawal-final", "the answer changes", after_withdrawal("withdrawals", b'{"saved":[0]}')),
    ("withdrawal-final", "a later try gets a receipt", after_withdrawal("attempts", b"")),
    ("quota", "there is none", lambda r: hoarded(r, lambda b: {**b, "attempts": [{"status": 200}]})),
    ("quota", "a known session is shut out", lambda r: hoarded(r, lambda b: {**b, "kind": "hoard" if answers(b, 200) else "valid"})),
    ("overloaded", "the try that got 429 is saved too", lambda r: {"replay": [*r["replay"], once_turned_away(r)]}),
    ("guarded", "a revoked token works", lambda r: {"intrusions": [("", "GET", "/v1/status", "revoked", 200)]}),
    ("guarded", "a stranger is kept", lambda r: {"knocks": {"doctored": "kept"}}),
    ("fold", "a wrong total", lambda r: {"fold": [{**next(iter(r["fold"])), "events": -1}, *r["fold"][1:]]}),
    ("recovers", "a batch is never answered", lambda r: with_answer(r, True, status=503)),
    ("surface", "a page is missing", lambda r: {"surface": {"GET /doctored": (404, 200)}}),
]


def try_doctors(record):
    """For each lie that the record allows: whether its judge makes a complaint that it did not make before."""
    caught, before = {}, {}
    for name, lie, doctor in (d for d in DOCTORS if d[0] in JUDGES):
        try:
            doctored = {**record, **doctor(record)}
        except StopIteration:
            continue
        if name not in before:
            before[name] = set(JUDGES[name](record))
        caught[f"{name}: {lie}"] = any(case and case not in before[name] for case in JUDGES[name](doctored))
    return caught


def judge_only(names, record):
    """Prints those judges' verdicts, and gives whether all is well."""
    for name in set(JUDGES) - set(names):
        del JUDGES[name]
    found, lies = verdicts(record), try_doctors(record)
    for name, verdict in found.items():
        print(name, json.dumps(verdict))
    print(sum(lies.values()), "of", len(lies), "lies caught")
    return all(lies.values()) and not any(v["wrong"] for v in found.values())
