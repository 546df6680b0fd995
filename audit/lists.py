"""Drills of form 6 and its lists of names: under faults, between two tokens, through an upgrade, and into a cluster with other shards."""

import csv
import io
import json
import os
import random
import shutil
import time
from collections import Counter
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from urllib.parse import quote, urlencode

import form6
from callers import add_token
from cluster import MAGPIE, PATIENCE
from coded import RETIRED, Json, Session, application, vandal
from receipts import JUDGES, queries, receipts
from run import fetch, magpie
from stage import Stage, drill
from traffic import Traffic
from views import RANGES
from wire import call

CHECKOUT = Path(MAGPIE).parent
LANGUAGES = ("java", "python", "node")


def found(stage: Stage, window_ms: int, count: int = 3, secure: bool = False) -> None:
    stage.record.update(window_ms=window_ms, coded=[], pieces=[], applications=[], queries=[])
    stage.found(count, secure, cluster__window=f"{window_ms}ms")


def querier(rng: random.Random, load: Traffic) -> None:
    while not load.quiet.wait(1):
        batch = rng.choice(load.record["coded"][-200:] or [{"events": []}])
        if load.newest and batch["events"] and not batch["flaw"]:
            _, merchant, region, latency, _ = batch["events"][0]
            filters = {"source": batch["id"][0], "merchant": merchant, "region": region, "min_latency_us": latency, "failed": "true"}
            wanted, last = dict(rng.sample(list(filters.items()), rng.randrange(3))), load.newest - rng.choice([0, 0, rng.randrange(30)])
            status, body, _ = call(rng.choice(load.cluster.urls()), "GET", f"/v1/query?from={last - rng.randrange(3)}&to={last}&{urlencode(wanted)}", scope="replay")
            if status == 200:
                load.record["queries"].append((wanted, body))


def begin(stage: Stage, teams: tuple[str, str], checkouts: list[Path]) -> None:
    """Sessions of one source share a group, and with one token a list. A group makes one from 2,000 events in a window."""
    stage.begin()
    load, rate = stage.load, 3_600_000 // stage.record["window_ms"]
    load.replays, load.rest = 0.2, 4
    sessions = [Session(load, *each) for each in [
        ("coded-0", teams[0], "plain", rate), ("coded-0", teams[1], "hoarder", rate), ("coded-0", teams[0], "stubborn", rate // 6),
        ("coded-1", teams[1], "stubborn", rate), ("coded-2", teams[0], "hoarder", 3 * rate), ("coded-2", teams[0], "spelling", rate // 6)]]
    for index, session in enumerate(sessions):
        load.spawn(load.senders, lambda rng, which: sessions[which].run(rng), index)
    for beside in range(2):
        load.spawn(load.senders, lambda rng, which: vandal(rng, sessions[which], sessions[1 - which]), beside)
    for checkout in checkouts:
        for index, language in enumerate(LANGUAGES):
            load.spawn(load.senders, lambda rng, *how: application(rng, load, *how), checkout, language, teams[index % 2], rate if checkout == CHECKOUT else rate // 6)
    load.spawn(load.readers, lambda rng: querier(rng, load))
    time.sleep(8)


def ration(stage: Stage, node: str, share: float, seconds: float) -> None:
    """As a quota of CPU time does, lets the node run for this share of each tenth of a second."""
    stage.note(f"{node} runs for {share} of the time")
    for _ in range(int(seconds * 10)):
        os.kill(stage.nodes[node]["pid"], SIGSTOP)
        time.sleep(0.1 * (1 - share))
        os.kill(stage.nodes[node]["pid"], SIGCONT)
        time.sleep(0.1 * share)


def harm(stage: Stage, *faults: str) -> None:
    """A fault begins at a window's end, or soon after the traffic has shifted, when lists are replaced."""
    for fault in faults:
        window = stage.record["window_ms"] / 1000
        time.sleep(-time.time() % window + stage.rng.choice([0, 0.1, stage.rng.uniform(0, window)]))
        if fault == "ration":
            ration(stage, stage.pick()[0], stage.rng.choice([0.15, 0.35]), 12)
        elif fault == "retire-regions":
            for region in {name for _, piece in stage.record["pieces"] for name in piece.regions}:
                stage.ask(stage.pick()[0], "DELETE", f"/v1/regions/{quote(region, safe='')}")
        elif fault == "at-close":
            stage.at_close()
        else:
            sign, count = {"kill": (SIGKILL, 1), "pause": (SIGSTOP, 1), "stop": (SIGTERM, 1), "pause-two": (SIGSTOP, 2), "crash-all": (SIGKILL, len(stage.nodes))}[fault]
            stage.outage(stage.pick(count), sign, 1, 4)
        stage.settle()


def binary_replay(body: bytes, window: int, window_ms: int) -> Counter:
    """It has rows or older forms, whatever was sent. Only rows are read here."""
    data, rows = form6.Reader(body), Counter[tuple]()
    while length := int.from_bytes(data.take(4), "big"):
        batch = form6.Reader(data.take(length))
        oldest, newest, _, form, source = batch.signed(), batch.signed(), batch.uint(), batch.uint(), batch.text()
        if form > 3:
            rows[source, f"form {form}", window] += 1
            continue
        _ = batch.text(), [batch.uint() for _ in range(1 + form)]
        for event in batch.rows():
            own = event[0] // window_ms
            rows[source, (*event[:4], event[4] & form6.FAILED), own if oldest <= own <= newest else oldest] += 1
    return Counter({row: times for row, times in rows.items() if row[2] == window})


def judge(stage: Stage) -> None:
    stage.end()
    record, url = stage.record, stage.urls()[0]
    rows = csv.reader(io.StringIO(record.pop("replay_text").decode(), newline=""))
    record["events"] = [(s, (int(t), m, r, int(latency), form6.FAILED * (failed in ("true", "1"))), int(w)) for t, s, m, r, latency, _, w, failed in list(rows)[1:]]
    first, last = min(record["results"]), max(record["results"])
    for window in stage.rng.sample(range(first, last), 4):
        rows_of = binary_replay(fetch(stage, url, f"/v1/replay?from={window}&to={window}&format=binary"), window, record["window_ms"])
        due = Counter(row for row in record["events"] if row[2] == window)
        stage.expect("P46", rows_of == due, "the binary replay differs", window, list(rows_of - due)[:3], list(due - rows_of)[:3])
    verified = magpie("verify", "--url", url, "--from", first, "--to", last)
    stage.expect("P88", verified.returncode == 0, "verify fails", verified.stdout[-400:], verified.stderr[-400:])
    for function, promise in JUDGES.items():
        record["findings"] += [(promise, case) for case in function(record)]
    seen = tally(record)
    print(json.dumps(seen), flush=True)
    stage.expect("P159", all(seen[key] for key in ("receipts with a list", "repeated receipts with a list", "withdrawn for a list")), "lists were not tried", seen)


def tally(record: Json) -> Counter:
    """What the run has met, so that a quiet one does not pass for a hard one."""
    seen = Counter({"lists": len({piece.id for _, piece in record["pieces"]}), "library events": sum(len(a["events"]) for a in record["applications"])})
    retired: dict[bytes, float] = {}
    for batch in record["coded"]:
        for answer in batch["answers"]:
            if answer.get("field") == RETIRED and not batch["flaw"]:
                retired[batch["list"]] = min(answer["at"], retired.get(batch["list"], answer["at"]))
    for batch in record["coded"]:
        got, listed = receipts(batch), batch["list"] != form6.NO_LIST
        if batch["flaw"]:
            seen[f"{'altered' if batch['flaw'] == 'perhaps' else 'malformed'}, {'saved' if got else 'refused'}"] += 1
            continue
        seen.update({f"batches in form {batch['form']}": 1, "receipts with a list": int(bool(got) and listed), "repeated receipts with a list": len(got[1:]) * listed,
                     "receipts after their list was retired": sum(a["at"] > retired.get(batch["list"], a["at"]) for a in got),
                     "withdrawn for a list": int(any(a.get("field") == RETIRED for a in batch["answers"])), "redated": len(got[0]["redated"]) if got else 0,
                     "stale tries that were too old": sum(a["status"] == 409 and a["field"] == "sequence" for a in batch["answers"])})
    for result in map(json.loads, record["results"].values()):
        seen.update({"results": 1, "partial": result["status"] == "partial", "inexact counts": sum(m["lower"] < m["upper"] for m in result["top_merchants"])})
    return seen


@drill
def lists(stage: Stage) -> None:
    """Nodes fail while lists are made, replaced and retired. Then a backup goes into a cluster with other shards."""
    found(stage, 2000)
    begin(stage, ("all", "all"), [CHECKOUT])
    harm(stage, "pause", "kill", "retire-regions", "ration", "stop", "pause-two", "crash-all", "pause")
    judge(stage)
    record, folder = stage.record, stage.dir / "backup"
    stage.expect("P108", magpie("backup", "--url", stage.url("n1"), "--to", folder).returncode == 0, "the backup fails")
    stage.kill()
    for node in stage.nodes:
        shutil.rmtree(stage.data(node))
        stage.add(node, cluster__shards=96, cluster__spread=12, cluster__groups=6)
    stage.start()
    stage.settle()
    restored = magpie("restore", "--url", stage.url("n2"), "--from", folder)
    if stage.expect("P109", restored.returncode == 0, "the restore fails", restored.stdout[-400:], restored.stderr[-400:]):
        first, last = min(record["results"]), max(record["results"])
        lines = fetch(stage, stage.url("n3"), f"/v1/windows?from={first}&to={last}").splitlines()
        stage.expect("P109", lines == list(record["results"].values()), "other results after the restore")
        spans = [(first, last), *((w, min(last, w + stage.rng.randrange(12))) for w in stage.rng.sample(range(first, last), 8))]
        rollups: list[tuple[Json, bytes]] = [({}, call(stage.url("n1"), "GET", f"/v1/rollup?from={a}&to={b}", timeout=PATIENCE)[1]) for a, b in spans]
        record["findings"] += [("P109", case) for case in queries({**record, "queries": rollups})]


@drill
def private_lists(stage: Stage) -> None:
    """Two tokens that may only send use the same groups. The windows are long enough for takeovers to be hurried."""
    found(stage, 4000, count=4, secure=True)
    for team in ("red", "blue"):
        add_token(stage, team, "ingest")
    time.sleep(3)
    begin(stage, ("red", "blue"), [CHECKOUT])
    harm(stage, "kill", "ration", "at-close", "stop", "retire-regions", "pause")
    judge(stage)


@drill
def rolling_upgrade(stage: Stage) -> None:
    """Needs MAGPIE_PREVIOUS, a built checkout of 0.5.0. Its cluster is upgraded, taken back, upgraded and finalized, with the clients of both releases."""
    if "MAGPIE_PREVIOUS" not in os.environ:
        raise RuntimeError("set MAGPIE_PREVIOUS to a built checkout of 0.5.0")
    previous = Path(os.environ["MAGPIE_PREVIOUS"])
    stage.launchers = dict.fromkeys(("n1", "n2", "n3"), previous / "magpie")
    found(stage, 2000)
    begin(stage, ("all", "all"), [CHECKOUT, previous])
    for checkout in (CHECKOUT, previous, CHECKOUT):
        for node in stage.pick(3):
            stage.launchers[node] = checkout / "magpie"
            stage.outage([node], stage.rng.choice([SIGTERM, SIGTERM, SIGKILL]), 0, 0.5)
            stage.settle()
    stage.expect("P112", all(batch["form"] < 6 for batch in stage.record["coded"]), "form 6 is offered before the upgrade is finalized")
    finalized = magpie("upgrade", "--finalize", "--url", stage.url("n1"))
    stage.expect("P112", finalized.returncode == 0, "cannot finalize", finalized.stderr)
    harm(stage, "pause", "kill", "pause", "crash-all")
    time.sleep(10)
    judge(stage)
    # The judges of ranges expect the fields on late events, which 0.5.0 lacks.
    stage.record["reads"] = [read for read in stage.record["reads"] if read["kind"] not in RANGES]
