#!/usr/bin/env python3
"""Reads a cluster that something else loads and harms, and judges what it saw. It gets no event saved. See README.md."""

import argparse
import csv
import gc
import io
import json
import multiprocessing
import pickle
import sys
import time
from bisect import bisect_right
from collections import Counter, defaultdict
from itertools import accumulate
from pathlib import Path
from types import SimpleNamespace

import views
from doctors import judge_only
from judges import all_cases, sightings, unless
from traffic import Traffic
from wire import bearer, call, connect, use_secrets
from withdrawals import withdrawer

WITHOUT_REPLAY = ["errors", "labelled", "patient", "shapes", "immutable", "in-order", "never-back", "rollup-gaps",
                  "rollup-same", "rollup-agrees", "points", "complete-only", "metrics", "withdrawal-final"]


class Ranked:
    """Stands in for a sorted list that would be too long."""

    def __init__(self, counter):
        self.values = sorted(counter)
        self.ranks = list(accumulate(counter[value] for value in self.values))

    def __len__(self):
        return self.ranks[-1]

    def __getitem__(self, index):
        return self.values[bisect_right(self.ranks, index)]


def tally(url, window, group):
    connection = connect(url, 60)
    connection.request("GET", f"/v1/replay?from={window}&to={window}&group={group}", headers=bearer("replay"))
    answer, merchants, latencies = connection.getresponse(), Counter(), defaultdict(Counter)
    assert answer.status == 200, answer.read()
    rows = csv.reader(io.TextIOWrapper(answer, "utf-8", newline=""), strict=True)
    next(rows)
    for row in rows:
        merchants[row[2]] += 1
        latencies[row[3]][int(row[4])] += 1
    return merchants, dict(latencies)


def truth_of(tallies):
    counts, latencies = Counter(), defaultdict(Counter)
    for merchants, regions in tallies:
        counts.update(merchants)
        for region, values in regions.items():
            latencies[region].update(values)
    return SimpleNamespace(events=sum(counts.values()), counts=counts, latencies={r: Ranked(v) for r, v in latencies.items()})


def sample(urls, first, last):
    """A few windows, their rollup and some histories, against a replay that is counted here."""
    def get(path):
        return json.loads(call(urls[0], "GET", path, timeout=30)[1])

    results = {w: get(f"/v1/windows/{w}") for w in range(first, last + 1)}
    parts = [(w, g) for w, result in results.items() for g in range(16) if g * 16 not in result["missing_shards"]]
    with multiprocessing.get_context("fork").Pool() as pool:
        tallies = dict(zip(parts, pool.starmap(tally, [(urls[g % len(urls)], w, g) for w, g in parts], 1)))
    for window, result in results.items():
        yield from all_cases(result, truth_of(t for (w, _), t in tallies.items() if w == window))
    span, truth = f"from={first}&to={last}", truth_of(tallies.values())
    yield from all_cases({**get(f"/v1/rollup?{span}"), "window": span}, truth)
    ranking = truth.counts.most_common()
    for name, true in (ranking[4**power - 1] for power in range(12) if 4**power <= len(ranking)):
        answer = get(f"/v1/merchants/{name}?{span}")
        yield unless(answer["lower"] <= true <= answer["upper"], "count out of bounds", name, true, answer)
    print(f"Counted {truth.events:,} events of {len(ranking):,} merchants.")


def watch(urls, until, seed):
    settings = json.loads(call(urls[0], "GET", "/v1/status")[1])["settings"]
    first = json.loads(call(urls[0], "GET", f"/v1/windows?from=0&to={2**40}", timeout=30)[1].splitlines()[0])["window"]
    record = {"window_ms": settings["layout"]["window_ms"], "partial_after": f"{settings['partial_after_ms']}ms", "first": first,
              "reads": [], "streams": [], "batches": [], "replay": [], "faults": [], "results": {}, "withdrawn": []}
    load = Traffic(SimpleNamespace(urls=lambda: urls), record, seed)
    load.replays, load.rest, load.spare = 0, 2, {}
    load.watch()
    load.spawn(load.readers, lambda rng: withdrawer(rng, load, f"withdrawer-{seed}", sends=False))
    while not until.exists():
        time.sleep(0.5)
    load.quiet.set()
    load.over.set()
    for reader in load.readers:
        reader.join()
    time.sleep(record["window_ms"] / 1000 + 2)
    for url in urls:
        for question in load.questions:
            load.ask(url, *question)
    for url in urls:
        status, body = load.read(url, "range", f"/v1/windows?from={first}&to={2**40}", (first, 2**40), 30)
        record["results"].update({json.loads(line)["window"]: line for line in body.splitlines() if status == 200})
    return record


def costs(record, faults):
    """For each fault, what became of the windows that ended from 2 s before it until 2 s before the next."""
    seen, results = {}, views.results_of(record)
    for window, _, when, _ in sightings(record):
        seen[window] = min(when, seen.get(window, when))
    streamed = max(event["ended"] for stream in record["streams"] for event in stream)  # Later windows had no reader waiting.
    faults = sorted((float(start), what) for start, what in (line.split(None, 1) for line in faults.read_text().splitlines()))
    print("| Fault | Seconds after a window's end | Windows | Slowest result, s | Partial | Redated events |", "| --- " * 6 + "|", sep="\n")
    for (start, what), (end, _) in zip(faults, [*faults[1:], (streamed + 2, "")]):
        if hit := [r for r in results.values() if start - 2 <= r["end_ms"] / 1000 < end - 2]:
            print(f"| {what} | {(start + 2) % (record['window_ms'] / 1000) - 2:.1f} | {len(hit)} "
                  f"| {max(seen[r['window']] - r['end_ms'] / 1000 for r in hit):.1f} "
                  f"| {sum(r['status'] == 'partial' for r in hit)} | {sum(r['redated_events'] for r in hit):,} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls", nargs="+", help="nodes of a cluster with 16 groups, none of whose results has expired")
    parser.add_argument("--secrets", type=Path, help="a folder with ca.pem, read.token, replay.token and ingest.token")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--until", type=Path, default=Path("stop"), help="reads until this file exists (%(default)s)")
    parser.add_argument("--record", type=Path, default=Path("watch.pickle"), help="is written, or only judged if it exists")
    parser.add_argument("--sample", type=int, nargs=2, metavar="W", help="instead replays these windows, and judges them")
    parser.add_argument("--faults", type=Path, help="lines of UNIX_TIME WHAT; prints what each fault cost")
    parser.add_argument("--disks-full", type=float, nargs=2, action="append", default=[], metavar="UNIX_TIME",
                        help="the disks were full from then until then, so those windows may lack their summaries")
    options = parser.parse_args()
    if options.secrets:
        use_secrets(options.secrets)
    if options.sample:
        cases = list(sample(options.urls, *options.sample))
        print(len(cases), "cases; wrong:", wrong := [case for case in cases if case])
        return bool(wrong)
    gc.disable()
    if not options.record.exists():
        options.record.write_bytes(pickle.dumps(watch(options.urls, options.until, options.seed)))
    record = pickle.loads(options.record.read_bytes())
    record["disks_full"] = options.disks_full
    if options.faults:
        costs(record, options.faults)
    print(len(record["results"]), "results;", dict(Counter(r["status"] for r in record["reads"] if r["kind"] in views.RANGES)), "answers for ranges")
    return not judge_only(WITHOUT_REPLAY, record)


if __name__ == "__main__":
    sys.exit(main())
