#!/usr/bin/env python3
"""Sends to a cluster on other machines and reads it, while something else harms it. Then judges the record.

It imports nothing from Magpie or from the rest of the audit. Unlike run.py it replays as it goes, so the
cluster may trim its logs meanwhile. Nothing else may send to the cluster. See README.md.
"""

import argparse
import copy
import gc
import hashlib
import http.client
import itertools
import json
import multiprocessing
import random
import ssl
import sys
import threading
import time
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from pathlib import Path

GROUPS, SHARDS_IN_GROUP = 16, 16
SENDERS_IN_PROCESS, SENDING_PROCESSES = 24, 2
UNSETTLED = (0, 429, 503)


class Witness:
    """One process's connections, and its file of the record."""

    def __init__(self, options, name):
        self.options, self.lock, self.local = options, threading.Lock(), threading.local()
        self.file = open(options.folder / f"{name}.jsonl", "x", buffering=1)
        self.trust = ssl.create_default_context(cafile=options.secrets / "ca.pem")
        self.tokens = {scope: (options.secrets / f"{scope}.token").read_text().strip() for scope in ("ingest", "replay")}

    def note(self, kind, **fact):
        line = json.dumps({"kind": kind, **fact}) + "\n"
        with self.lock:
            self.file.write(line)

    def ask(self, host, path, body=None):
        """Gives the status, which is 0 if no whole answer came, and the text."""
        link = vars(self.local).pop(host, None) or http.client.HTTPSConnection(host, timeout=3, context=self.trust)
        try:
            token = self.tokens["ingest" if body else "replay"]
            link.request("POST" if body else "GET", path, body, {"Authorization": f"Bearer {token}"})
            answer = link.getresponse()
            text = answer.read().decode()
        except (OSError, http.client.HTTPException):
            link.close()
            return 0, ""
        vars(self.local)[host] = link
        return answer.status, text

    def reached(self, mark):
        return (self.options.folder / mark).exists()

    def side_by_side(self, jobs):
        threads = [threading.Thread(target=job, args=(self, random.Random(f"{self.options.seed} {job.__name__} {which}"), which))
                   for job, which in jobs]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()


def send(witness, rng, source):
    """Sends each batch until it has an answer. Now and then it repeats an old one, or puts other events under its number."""
    session, saved = f"{time.time_ns():x}", []

    def post(sequence, events):
        body = json.dumps({"source": source, "session": session, "sequence": sequence,
                           "events": [dict(zip(("time_ms", "merchant", "region", "latency_us"), e)) for e in events]})
        status, text = witness.ask(rng.choice(witness.options.hosts), "/v1/events", body)
        if status in UNSETTLED:
            witness.note("unsettled", status=status, at=time.time(), text=text[:300])
        return status, text

    for sequence in itertools.count():
        if witness.reached("stop"):
            return
        now = int(time.time() * 1000)
        events = [(now - rng.choice([0] * 30 + [1500, 60_000, -3_600_000]),
                   "hot" if rng.random() < 0.2 else f"m{int(rng.paretovariate(0.2)) % 10**6}",
                   f"r{int(rng.paretovariate(1)) % 12}", int(rng.lognormvariate(9, 1.5)) % 2**40) for _ in range(rng.choice([1, 5, 20]))]
        status, text = post(sequence, events)
        while status in UNSETTLED and not witness.reached("end"):
            time.sleep(0.1)
            status, text = post(sequence, events)
        witness.note("batch", source=source, sequence=sequence, events=events, status=status, text=text, began=now / 1000, at=time.time())
        saved = [*saved[-200:], (sequence, events)]
        if rng.random() < 0.2:
            old, same = rng.choice(saved[-rng.choice([3, 200]):])
            differs = rng.random() < 0.3
            status, text = post(old, [(*same[0][:3], same[0][3] ^ 1), *same[1:]] if differs else same)
            witness.note("again", source=source, sequence=old, differs=differs, status=status, text=text)
        time.sleep(rng.uniform(0, 0.2))


def read(witness, rng, host):
    """Asks one node for the latest result, for the next, and for any earlier one. At the end it asks for all."""
    first, newest, known = witness.options.first, witness.options.first, set()

    def look(asked):
        began = time.time()
        status, text = witness.ask(host, f"/v1/windows/{asked}")
        digest = status == 200 and hashlib.sha1(text.encode()).hexdigest()
        window = json.loads(text)["window"] if digest else None
        if digest and digest not in known:
            known.add(digest)
            witness.note("result", digest=digest, text=text)
        witness.note("read", host=host, asked=asked, status=status, window=window, digest=digest, began=began, at=time.time())
        return window or 0

    while not witness.reached("end"):
        newest = max(newest, look("latest"))
        look(rng.choice([newest, newest + 1, rng.randint(first, newest)]))
        time.sleep(0.1)
    for window in range(first, newest + 1):
        look(window)


def replay(witness, rng, group):
    """Replays each window of one group once it is sealed. In between it replays those again that have not yet expired."""
    oldest = following = witness.options.first

    def fetch(window):
        began = time.time()
        status, text = witness.ask(rng.choice(witness.options.hosts), f"/v1/replay?from={window}&to={window}&group={group}")
        rows = sorted(text.splitlines()[1:]) if status == 200 else []
        if status in (200, 410):
            witness.note("replay", window=window, group=group, status=status, began=began, at=time.time(), size=len(rows),
                         digest=hashlib.sha1("\n".join(rows).encode()).hexdigest(), rows=rows if window == following else None)
        return status

    while not witness.reached("end"):
        while (following + 1) * witness.options.window_ms / 1000 + 1 < time.time() and fetch(following) in (200, 410):
            following += 1
        if oldest < following:
            fetch(rng.randrange(max(oldest, following - rng.choice([4, 10**9])), following))
        while oldest < following and fetch(oldest) == 410:
            oldest += 1
        time.sleep(1)


def work(options, name, jobs):
    Witness(options, name).side_by_side(jobs)


def record(options):
    options.folder.mkdir(parents=True)
    witness = Witness(options, "run")
    settings = json.loads(witness.ask(options.hosts[0], "/v1/status")[1])["settings"]
    options.window_ms = settings["layout"]["window_ms"]
    options.first = json.loads(witness.ask(options.hosts[0], "/v1/windows/latest")[1])["window"]
    plans = {f"senders-{p}": [(send, f"own-{p}-{i}") for i in range(SENDERS_IN_PROCESS)] for p in range(SENDING_PROCESSES)}
    plans.update(readers=[(read, host) for host in options.hosts], replays=[(replay, group) for group in range(GROUPS)])
    processes = [multiprocessing.Process(target=work, args=(options, *plan)) for plan in plans.items()]
    for process in processes:
        process.start()
    while not witness.reached("stop"):
        time.sleep(0.5)
    for process in processes[:SENDING_PROCESSES]:
        process.join(60)
    last = int(time.time() * 1000) // options.window_ms + 1
    time.sleep(2 * options.window_ms / 1000 + 8)
    (options.folder / "end").touch()
    for process in processes:
        process.join()
    witness.note("run", first=options.first, last=last, window_ms=options.window_ms, retention=settings["retention_ms"] / 1000)


def judge_events(facts, run):
    """The replay must hold just the acknowledged events, each once and in its receipt's window."""
    balance = Counter()
    for batch in facts["batch"]:
        yield "each batch gets a receipt in the end", 1, batch["status"] == 200, batch
        if batch["status"] == 200:
            moved = {r["index"]: r["window"] for r in json.loads(batch["text"])["redated"]}
            balance.update(f"{t},{batch['source']},{merchant},{region},{latency} {moved.get(i, t // run['window_ms'])}"
                           for i, (t, merchant, region, latency) in enumerate(batch["events"]))
    promised, found = sum(balance.values()), 0
    for fact in facts["replay"]:
        found += len(fact["rows"] or ())
        balance.subtract(f"{event} {window}" for event, _, window in (row.rsplit(",", 2) for row in fact["rows"] or ()))
    lost, surplus = list(+balance), list(-balance)
    yield "no acknowledged event is lost", promised, not lost, (len(lost), lost[:3])
    yield "nothing else is saved, and nothing twice", found, not surplus, (len(surplus), surplus[:3])


def judge_retries(facts, _):
    receipts = {(batch["source"], batch["sequence"]): batch["text"] for batch in facts["batch"]}
    for fact in facts["again"]:
        if fact["status"] in UNSETTLED:
            continue
        if fact["differs"]:
            yield "other events under a used number get 409", 1, fact["status"] == 409, fact
        else:
            yield "a retry gets the same receipt", 1, fact["text"] == receipts[fact["source"], fact["sequence"]], fact


def first_replays(facts):
    return {(fact["window"], fact["group"]): fact for fact in facts["replay"] if fact["rows"] is not None}


def results_of(facts):
    return {result["window"]: result for result in map(json.loads, {fact["text"] for fact in facts["result"]})}


def judge_results(facts, run):
    replays, results = first_replays(facts), results_of(facts)
    for window in range(run["first"], run["last"] + 1):
        parts = [replays.get((window, group), {}) for group in range(GROUPS)]
        whole = window in results and all(part.get("status") == 200 for part in parts)
        yield "each window has a result, and all its groups can be replayed", 1, whole, window
        if not whole:
            continue
        result = results[window]
        missing = set(result["missing_shards"])
        rows = [row for part in parts for row in (line.split(",") for line in part["rows"]) if int(row[5]) not in missing]
        counts, latencies = Counter(row[2] for row in rows), defaultdict(list)
        for row in rows:
            latencies[row[3]].append(int(row[4]))
        told = result["status"], result["events"], result["redated_events"], {r["region"]: r["events"] for r in result["regions"]}
        true = ("partial" if missing else "complete", len(rows), sum(int(row[0]) // run["window_ms"] != window for row in rows),
                {region: len(values) for region, values in latencies.items()})
        yield f"a {true[0]} result counts each shard that it includes once", 1, told == true, (window, told, true)
        listed, ascending = {m["merchant"]: m for m in result["top_merchants"]}, sorted(counts.values())
        others = max((count for name, count in counts.items() if name not in listed), default=0)
        yield "counts lie within their bounds", 1, len(listed) == min(100, len(counts)) and others <= result["unlisted_upper"], window
        for name, m in listed.items():
            larger = len(ascending) - bisect_right(ascending, counts[name])
            yield "counts lie within their bounds", 1, m["lower"] <= counts[name] <= m["upper"] and not (m["certain"] and larger >= 100), (window, m)
        for region in result["regions"]:
            values = sorted(latencies[region["region"]])
            for p in region["percentiles"] if values else []:
                value = values[-(-round(p["q"] * 1000) * len(values) // 1000) - 1]
                yield "percentiles lie within their bounds", 1, p["lower_us"] <= value <= p["upper_us"], (window, p, value)


def judge_reads(facts, run):
    seen = sorted((fact["at"], fact["window"]) for fact in facts["read"] if fact["status"] == 200)
    newest, digests = [0, *itertools.accumulate((window for _, window in seen), max)], {}
    for fact in facts["read"]:
        known = newest[bisect_left(seen, (fact["began"], 0))]
        if fact["status"] == 200:
            same = digests.setdefault(fact["window"], fact["digest"]) == fact["digest"] and fact["asked"] in ("latest", fact["window"])
            yield "a result never changes", 1, same, fact
            yield "no result comes before its window ends", 1, fact["at"] + 0.25 >= (fact["window"] + 1) * run["window_ms"] / 1000, fact
        if fact["asked"] == "latest" and fact["status"] not in UNSETTLED:
            yield "no answer is stale", 1, (fact["window"] or 0) >= known, (known, fact)
        elif fact["status"] not in (200, *UNSETTLED):
            yield "no answer is stale", 1, fact["status"] == 404 and fact["asked"] > known, (known, fact)


def judge_replays(facts, run):
    """A retention begins no sooner than the last moment at which the window was known to be unpublished."""
    replays, unpublished = first_replays(facts), defaultdict(float)
    for fact in facts["read"]:
        if fact["asked"] == "latest" and fact["status"] == 200:
            unpublished[fact["window"] + 1] = max(unpublished[fact["window"] + 1], fact["began"])
    for window in range(run["first"], run["last"] + 1):
        unpublished[window] = max(unpublished[window], unpublished[window - 1], (window + 1) * run["window_ms"] / 1000)
    for fact in facts["replay"]:
        if fact["status"] == 410:
            yield "nothing expires early", 1, fact["at"] >= unpublished[fact["window"]] + run["retention"], fact
        elif fact["rows"] is None:
            yield "a later replay equals the first", 1, fact["digest"] == replays[fact["window"], fact["group"]]["digest"], fact


def verdicts(facts, judges):
    cases, wrong = Counter(), defaultdict(list)
    for judge in judges:
        for promise, count, right, about in judge(facts, facts["run"][0]):
            cases[promise] += count
            if not right:
                wrong[promise].append(about)
    return cases, wrong


def reworded(change):
    def lie(fact):
        result = json.loads(fact["text"])
        change(result)
        fact["text"] = json.dumps(result)
    return lie


def is_busy(status):
    return lambda fact: (result := json.loads(fact["text"]))["events"] > 0 and result["status"] == status


# The judge, the kind of fact, which ones will do, the lie, and the start of the promise that must then be called broken.
LIES = [
    (judge_events, "replay", lambda f: f["rows"], lambda f: f["rows"].pop(), "no acknowledged"),
    (judge_events, "replay", lambda f: f["rows"], lambda f: f["rows"].append(f["rows"][0]), "nothing else"),
    (judge_events, "batch", bool, lambda f: f.update(status=503), "each batch"),
    (judge_retries, "again", lambda f: f["status"] == 200, lambda f: f.update(text="{}"), "a retry"),
    (judge_retries, "again", lambda f: f["status"] == 409, lambda f: f.update(status=200), "other events"),
    (judge_results, "replay", lambda f: f["rows"], lambda f: f.update(status=410), "each window"),
    (judge_results, "result", is_busy("complete"), reworded(lambda r: r.update(events=r["events"] + 1)), "a complete"),
    (judge_results, "result", is_busy("partial"), reworded(lambda r: r.update(events=r["events"] + 1)), "a partial"),
    (judge_results, "result", is_busy("complete"), reworded(lambda r: r["top_merchants"][0].update(upper=0)), "counts"),
    (judge_results, "result", is_busy("complete"), reworded(lambda r: r["regions"][0]["percentiles"][0].update(upper_us=-1)), "percentiles"),
    (judge_reads, "read", lambda f: f["digest"], lambda f: f.update(digest="other"), "a result never"),
    (judge_reads, "read", lambda f: f["digest"], lambda f: f.update(at=f["at"] - 86_400), "no result comes"),
    (judge_reads, "read", lambda f: f["digest"] and f["asked"] == "latest", lambda f: f.update(window=f["window"] - 9), "no answer"),
    (judge_replays, "replay", lambda f: f["status"] == 200 and f["rows"] is None, lambda f: f.update(digest="other"), "a later"),
    (judge_replays, "replay", lambda f: f["rows"], lambda f: f.update(status=410, at=0), "nothing expires"),
]
FACTS: defaultdict[str, list] = defaultdict(list)


def complaints_after(index):
    """Tells one lie in a copy of the record, and gives the complaints about its promise. None if there is no fact for it."""
    judge, kind, suits, lie, promise = LIES[index]
    fitting = list(filter(suits, FACTS[kind]))
    if not fitting:
        return None
    honest = fitting[len(fitting) // 2]
    lie(spoilt := copy.deepcopy(honest))
    _, wrong = verdicts({**FACTS, kind: [spoilt if fact == honest else fact for fact in FACTS[kind]]}, [judge])
    return [found for name, found in wrong.items() if name.startswith(promise)]


def check(options):
    gc.disable()
    for file in sorted(options.folder.glob("*.jsonl")):
        for fact in map(json.loads, file.open()):
            FACTS[fact["kind"]].append(fact)
    cases, wrong = verdicts(FACTS, [judge_events, judge_retries, judge_results, judge_reads, judge_replays])
    for promise, count in cases.items():
        print(f"{promise}: {count:,} cases,", f"BROKEN {len(wrong[promise])} times: {wrong[promise][:3]!r:.900}" if promise in wrong else "kept", flush=True)
    with multiprocessing.get_context("fork").Pool(3) as pool:
        told = [(lie[4], found) for lie, found in zip(LIES, pool.map(complaints_after, range(len(LIES)), 1)) if found is not None]
    missed = [promise for promise, found in told if not found or found[0] in wrong.values()]
    print(f"{len(told) - len(missed)} of {len(told)} lies caught", *missed, sep="; missed: ")
    return bool(wrong or missed)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="for the record; a file named stop in it ends the run")
    parser.add_argument("hosts", nargs="*", help="HOST:PORT of each node of a secured cluster with 16 groups; with none, it judges the record")
    parser.add_argument("--secrets", type=Path, help="a folder with ca.pem, ingest.token and replay.token")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    return record(options) if options.hosts else check(options)


if __name__ == "__main__":
    sys.exit(main())
