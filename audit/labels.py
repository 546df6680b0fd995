"""Drills of labels, views and objectives. Nodes fail late in a window, when their standbys hold snapshots."""

import itertools
import json
import os
import random
import re
import subprocess
import time
from collections import Counter
from pathlib import Path
from signal import SIGKILL, SIGSTOP, SIGTERM
from urllib.parse import urlencode

import breakdowns
import spans
from breakdowns import Conditions, Event
from cluster import MAGPIE, PATIENCE
from judges import JUDGES, Record
from run import fetch, magpie
from stage import Stage, drill
from traffic import AWKWARD, Traffic, draw, now_ms
from views import RANGES
from watch import sample
from wire import call

CHECKOUT = Path(MAGPIE).parent
SOURCES = [f"labelled-{name}" for name in (*range(6), "python", "node")]
CONTRACTS = ["hot", "m1", "m7", "m300", "nobody"]
# No other traffic has these keys, so the replay of these sources is all the truth about them.
VIEWS: dict[str, Record] = {"pairs": {"by": ["route", "build"]}, "declines": {"by": ["net", "region"], "where": {"code": ["402", "503"]}},
                            "contracts": {"by": ["merchant", "code"], "where": {"build": ["b0", "b1"]}, "merchants": CONTRACTS}}
OBJECTIVES: dict[str, Record] = {"lax": {"where": {"route": ["/r1", "/r2"]}, "under_us": 300_000, "target": 0.9},
                                 "strict": {"where": {"build": ["b0"]}, "under_us": 8192, "target": 0.999, "merchants": CONTRACTS}}
BAD_LABELS = [("Route", "x"), ("k" * 33, "x"), ("net", ""), ("net", "x" * 129), ("net", True), ("net", ["visa"])]


def draw_event(rng: random.Random, source: str, delay_ms: int = 0) -> Event:
    """The common routes change every 15 s, so lists are replaced. Many events have an id, of which no view can keep all."""
    merchant = "hot" if rng.random() < 0.2 else f"m{int(rng.paretovariate(0.3)) % 5000}"
    labels = {"route": f"/r{int(rng.paretovariate(0.9)) % 20 + rng.choice([0, now_ms() // 15_000 % 4 * 20])}", "code": rng.choice(["200"] * 9 + ["402", "503"]),
              "net": rng.choice(["visa"] * 30 + [name for name in AWKWARD if name.isprintable()]), "id": f"{rng.getrandbits(40):x}"}
    kept = {key: value for key, value in labels.items() if rng.random() < (0.3 if key == "id" else 0.9)}
    amount = rng.choice([None, None, 0, rng.randrange(10**5), 2**48 - 1])
    return Event(now_ms() - delay_ms, source, merchant, rng.choice(["eu-west-1", "us-east-1"]), rng.choice([8192, 8193, *[int(rng.lognormvariate(9, 1.5))] * 8]),
                 rng.random() < 0.03, tuple(sorted({**kept, "build": f"b{len(source) % 2 + source.endswith('1')}"}.items())), amount,
                 "" if amount is None else rng.choice(["USD", "USD", "¥", ""]))


def note_batch(load: Traffic, seen: set[Event], name: tuple, events: list[Event], by_library: bool = False) -> Record:
    """Drops the rare event that only its labels would tell from another."""
    fresh = {event.bare(): event for event in events if event.bare() not in seen}
    seen.update(fresh)
    batch = {"id": name, "events": list(fresh.values()), "attempts": [], "flaws": set(), "began": time.time(), "by_library": by_library}
    load.record["labelled"].append(batch)
    return batch


def as_json(rng: random.Random, batch: Record, watermark_ms: int) -> bytes:
    """The batch has a build, which some events override. A few get a bad label or amount in place of none."""
    events = []
    for index, event in enumerate(batch["events"]):
        labels: Record = {key: int(value) if key == "code" and rng.random() < 0.5 else value for key, value in event.labels if (key, value) != ("build", "b0")}
        sent = {"time_ms": event.time_ms, "merchant": event.merchant, "region": event.region, "latency_us": event.latency_us, "failed": event.failed, "labels": labels}
        if event.amount is not None:
            sent.update({"amount": event.amount, **({"unit": event.unit} if event.unit else {})})
        elif rng.random() < 0.01:
            sent["amount"] = rng.choice([-1, 2**48, 1.5, "12"])
            batch["flaws"].add((index, "amount"))
        key, value = rng.choice(BAD_LABELS)
        if key not in labels and rng.random() < 0.01:
            labels[key] = value
            batch["flaws"].add((index, f"labels.{key}"))
        events.append(sent)
    source, session, sequence = batch["id"]
    return json.dumps({"source": source, "session": session, "sequence": sequence, "watermark_ms": watermark_ms, "labels": {"build": "b0"}, "events": events}).encode()


def sender(rng: random.Random, load: Traffic, source: str) -> None:
    """Repeats each batch until it has a receipt, and some long afterwards. One source has stragglers."""
    seen: set[Event] = set()
    recent = []
    for sequence in itertools.count():
        over = load.quiet.wait(rng.uniform(0.1, 0.5))
        delays = [0] * 300 + [rng.randrange(15_000)] * (source == SOURCES[0])
        batch = note_batch(load, seen, (source, "s", sequence), [draw_event(rng, source, rng.choice(delays)) for _ in range(rng.choice([1, 40, 300]))])
        body = as_json(rng, batch, 2**52 if over else now_ms())
        load.deliver(rng, {**batch, "kind": "bad"}, body=body)  # That kind is not given to the repeater, which knows no labels.
        recent.append((batch, body))
        if over:
            return
        if rng.random() < 0.3:
            load.post(rng, *rng.choice(recent[-30:]))


def as_line(command: str, e: Event) -> bytes:
    """For the drivers in clients/conformance."""
    fields = [command, e.merchant, e.region, e.latency_us, str(e.failed).lower(), e.time_ms, "" if e.amount is None else e.amount, e.unit, *itertools.chain(*e.labels)]
    return ("\t".join(map(str, fields)) + "\n").encode()


def application(rng: random.Random, load: Traffic, source: str) -> None:
    """A client library sends form 6, with its labels ranked in lists."""
    command = ["python3", "-B", "clients/conformance/driver.py"] if source.endswith("python") else ["node", "clients/conformance/driver.mjs"]
    seen: set[Event] = set()
    with open(load.cluster.dir / f"{source}.out", "w") as out:
        process = subprocess.Popen([*command, source, ",".join(load.cluster.urls()), "", "200000", "0"], cwd=CHECKOUT, stdin=subprocess.PIPE, stdout=out, stderr=out,
                                   env={**os.environ, "PYTHONPATH": "clients/python/src"})
    assert process.stdin
    while not load.quiet.wait(0.2):
        for e in note_batch(load, seen, (source,), [draw_event(rng, source) for _ in range(100)], by_library=True)["events"]:
            process.stdin.write(as_line(rng.choice(["labelled", "handle"]), e))
        process.stdin.flush()
    process.communicate(b"close\t30000\n")


def questions() -> list[Record]:
    """A question with a view must in the end be answered from that. Where ids crowd a view or a scan, only its bounds must hold."""
    asked: list[Record] = [{"by": [key], "view": "(labels)", "crowded": key == "id"} for key in ("route", "code", "net", "build", "id")]
    asked += [{**view, "view": name, "where": {**view.get("where", {}), **({"merchant": CONTRACTS} if "merchants" in view else {})}} for name, view in VIEWS.items()]
    asked += [{"by": ["route"], "where": {"build": ["b1"]}}, {"by": ["source", "code"], "where": {"source": SOURCES[:1]}}]
    asked = [{"kind": "breakdown", "where": {}, "crowded": False, **question} for question in asked]
    for name, slo in OBJECTIVES.items():
        for merchant in [None, *slo.get("merchants", [])[:3]]:
            where: Conditions = {**slo["where"], **({"merchant": [merchant]} if merchant else {})}
            asked.append({"kind": "objective", "name": name, "merchant": merchant, "where": where})
    return asked


def ask(record: Record, url: str, question: Record, first: int, last: int, last_word: bool = False) -> None:
    if question["kind"] == "objective":
        path, query = f"/v1/slos/{question['name']}", [("merchant", question["merchant"])] * bool(question["merchant"])
    else:
        path, query = "/v1/breakdown", [("by", ",".join(question["by"])), *(("where", f"{key}:{value}") for key, values in question["where"].items() for value in values)]
    path += f"?from={first}&to={last}&{urlencode(query)}"
    began = time.time()
    status, body, _ = call(url, "GET", path, timeout=PATIENCE if last_word else 12, scope="admin")
    record["questions"].append({**question, "path": path, "status": status, "answer": json.loads(body) if status == 200 else None, "last_word": last_word,
                                "began": began, "ended": time.time()})


def analyst(rng: random.Random, load: Traffic) -> None:
    while not load.quiet.wait(0.4):
        if load.newest and load.newest >= load.record["defined"]:
            last = max(load.record["defined"], load.newest - rng.choice([0, 0, 0, -1, rng.randrange(8)]))
            ask(load.record, rng.choice(load.cluster.urls()), rng.choice(questions()), max(load.record["defined"], last - rng.choice([0, 0, 1, 3])), last)


def found(stage: Stage, window_ms: int, count: int, secure: bool = False) -> None:
    stage.java_options += " -Dmagpie.timeline=debug"
    stage.record.update(window_ms=window_ms, labelled=[], questions=[], harmed=[], upgraded=0, finalized=0)
    stage.found(count, secure, cluster__window=f"{window_ms}ms")


def begin(stage: Stage, other_senders: bool = True) -> None:
    stage.begin(other_senders)
    load = stage.load
    load.replays, load.rest = 0, 6
    for source in SOURCES:
        load.spawn(load.senders, lambda rng, name: (sender if name[-1].isdigit() else application)(rng, load, name), source)


def define(stage: Stage) -> None:
    for name, view in VIEWS.items():
        stage.expect("P165", stage.ask(stage.pick()[0], "PUT", f"/v1/views/{name}", json.dumps({"name": name, **view}))[0] == 200, "cannot add a view", name)
    for name, slo in OBJECTIVES.items():
        stage.expect("P166", stage.ask(stage.pick()[0], "PUT", f"/v1/slos/{name}", json.dumps({"period_ms": 86_400_000, **slo}))[0] == 200, "cannot set an objective", name)
    stage.record["defined"] = now_ms() // stage.record["window_ms"]
    stage.load.spawn(stage.load.readers, lambda rng: analyst(rng, stage.load))


def harm(stage: Stage, rounds: int) -> None:
    """Each kind of fault comes once in the last four tenths of a window, and once at its end. Half of them strike the publisher."""
    window = stage.record["window_ms"] / 1000
    faults = [(sign, at_end) for sign in (SIGKILL, SIGSTOP, SIGKILL, SIGSTOP, SIGTERM) for at_end in (False, True)]
    for sign, at_end in stage.rng.sample(faults, rounds):
        victim = stage.rng.choice([stage.publisher(), *stage.pick()])
        lead = stage.rng.uniform(-0.08, 0.15) if at_end else stage.rng.uniform(0.03, 0.35) * window
        time.sleep((-lead - time.time()) % window)
        stage.record["harmed"].append(round((time.time() + lead) / window) - 1)
        stage.outage([victim], sign, 1, 5)
        stage.settle()


def takeovers(stage: Stage) -> Counter:
    """By the nodes' timelines, how many of the groups' terms began with a snapshot (loaded), and how many with the log alone (replaying)."""
    began = Counter[str]()
    for node in stage.nodes:
        last = {}
        for step, log in re.findall(r" ms: (loaded|replaying|served) (group-\d+)", (stage.dir / node / "node.log").read_text(errors="replace")):
            if step != "served":
                last[log] = step
            elif log in last:
                began[last.pop(log)] += 1
    return began


def judge(stage: Stage, whole_replay: bool = True) -> None:
    stage.end(whole_replay)
    record, urls = stage.record, stage.urls()
    first, last = record["defined"], max(record["results"])
    for question in questions():
        ask(record, stage.rng.choice(urls), question, first, last, last_word=True)
        for window in record["harmed"] if question["kind"] == "objective" else stage.rng.sample(record["harmed"], 2):
            ask(record, stage.rng.choice(urls), question, window, window, last_word=True)
    record["saved"] = [saved for source in SOURCES
                       for saved in breakdowns.parse_replay(fetch(stage, urls[0], f"/v1/replay?from={record['first']}&to={last}&format=json&source={source}"))]
    for function, promise in breakdowns.JUDGES.items():
        record["findings"] += [(promise, case) for case in function(record)]
    results = list(map(json.loads, record["results"].values()))
    answers = Counter(each["answer"].get("verdict") or ("view" if "view" in each["answer"] else "scan") for each in record["questions"] if each["answer"])
    print(json.dumps({"takeovers": takeovers(stage), "labelled events": len(record["saved"]), "answers": answers, "events": sum(r["events"] for r in results),
                      "results": Counter(r["status"] + " and cut short" * r["cut_short"] for r in results)}), flush=True)
    stage.expect("P167", takeovers(stage)["loaded"], "no takeover began with a snapshot")


@drill
def labels(stage: Stage) -> None:
    """With TLS, and beside the ordinary senders and an exporter of spans."""
    found(stage, 10_000, 4, secure=True)
    stage.record["exports"] = []
    begin(stage)
    stage.load.spawn(stage.load.senders, lambda rng: spans.exporter(rng, stage.load, draw))
    define(stage)
    harm(stage, 8)
    judge(stage)
    stage.record["findings"] += [("P80", case) for case in spans.otlp_once(stage.record)]


@drill
def labels_at_speed(stage: Stage) -> None:
    """Beside 300,000 labelled events a second from `magpie load`. It needs eight cores. Of that load, only the harmed windows are counted here."""
    stage.java_options = "-XX:ActiveProcessorCount=2 -Xmx2g"
    found(stage, 10_000, 4)
    begin(stage, other_senders=False)
    define(stage)
    with open(stage.dir / "load.log", "w") as log:
        load = subprocess.Popen([MAGPIE, "load", "--url", ",".join(stage.urls()), "--rate", "300k", "--sources", "300", "--labels", "2000", "--amount-share", "0.5",
                                 "--new-key-share", "0.1", "--duration", "200s", "--seed", str(stage.rng.randrange(10**6))], stdout=subprocess.PIPE, stderr=log)
    time.sleep(20)
    harm(stage, 10)
    sent = json.loads(load.communicate()[0].splitlines()[-1])
    judge(stage, whole_replay=False)
    record, url = stage.record, stage.urls()[0]
    first, last = min(record["results"]), max(record["results"])
    stage.expect("P75", load.returncode == 0, "the Java client has not saved all", sent)
    results = list(map(json.loads, record["results"].values()))
    counted, saved = sum(result["events"] for result in results), sent["saved"] + len(record["saved"])
    stage.expect("P3", counted == saved or (counted < saved and any(result["missing_shards"] for result in results)), "results and receipts differ", counted, saved)
    for window in record["harmed"]:
        record["findings"] += [("P167", case) for case in sample(stage.urls(), window, window)]
    for name, promise in (("immutable", "P7"), ("in-order", "P8"), ("never-back", "P42")):
        record["findings"] += [(promise, case) for case in JUDGES[name](record)]
    verified = magpie("verify", "--url", url, "--from", first, "--to", last, "--by", "endpoint")
    stage.expect("P88", verified.returncode == 0, "verify fails", verified.stdout[-400:], verified.stderr[-400:])


@drill
def labels_in_an_upgrade(stage: Stage) -> None:
    """Needs MAGPIE_PREVIOUS, a built checkout of 0.5.0. With TLS, nodes fail while half are upgraded, and from just after finalizing."""
    if "MAGPIE_PREVIOUS" not in os.environ:
        raise RuntimeError("set MAGPIE_PREVIOUS to a built checkout of 0.5.0")
    stage.launchers = dict.fromkeys(("n1", "n2", "n3", "n4"), Path(os.environ["MAGPIE_PREVIOUS"]) / "magpie")
    found(stage, 2000, 4, secure=True)
    begin(stage)
    for done, node in enumerate(stage.pick(4)):
        if done == 2:
            harm(stage, 3)
        del stage.launchers[node]
        stage.outage([node], SIGTERM, 0, 0.5)
        stage.settle()
    stage.record.update(upgraded=time.time(), harmed=[])
    stage.expect("P112", not takeovers(stage)["loaded"], "a snapshot was used before finalizing")
    stage.expect("P165", stage.ask("n1", "PUT", "/v1/views/early", json.dumps({"name": "early", "by": ["net"]}))[0] == 409, "a view is taken before finalizing")
    finalized = magpie("upgrade", "--finalize", "--url", stage.url("n1"))
    stage.expect("P112", finalized.returncode == 0, "cannot finalize", finalized.stderr)
    stage.record["finalized"] = time.time()
    define(stage)
    harm(stage, 6)
    judge(stage)
    # The judges of ranges expect the fields on late events, which 0.5.0 lacks.
    stage.record["reads"] = [read for read in stage.record["reads"] if read["kind"] not in RANGES]
