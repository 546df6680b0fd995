#!/usr/bin/env python3
"""Runs clusters under hostile traffic and faults, judges what was seen, and writes a report. See README.md."""

import argparse
import gc
import json
import multiprocessing
import pickle
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import changes  # noqa: F401 (it adds faults)
import pressure
import traffic
from cluster import FAULTS, MAGPIE, PATIENCE, Cluster, Stuck
from doctors import DOCTORS, try_doctors
from judges import JUDGES, answers, verdicts
from topic import Topic, find_jars
from views import RANGES
from wire import TOKENS, call, free_ports, knock
from withdrawals import verdict_on, withdrawer

HERE = Path(__file__).resolve().parent
RUNS = {
    "a": dict(nodes=3, spread=16, window_ms=1000, partial_after="1s", client=True, faults=
              "kill-publisher pause-all-but-one flap wiped last-copy-old damaged rotten crash-all-old cut-publisher cut-one-link twin overload"),
    "b": dict(nodes=5, spread=256, window_ms=2000, partial_after="1500ms", client=True, faults=
              "kill-two pause-two pause-publisher cascade clean-stop damaged last-copy-wiped crash-all-old cut-minority clock-slow"),
    "c": dict(nodes=3, spread=1, window_ms=2000, partial_after="never", client=False, faults=
              "kill kill-two pause-publisher stop-all crash-all-wiped crash-all-damaged ancient last-copy-rotten cut-outgoing add-node clock-fast-crash-all hoard"),
    "d": dict(nodes=5, spread=1, window_ms=1000, partial_after="3s", client=True, faults=
              "kill-two pause-all-but-one flap wiped old rotten last-copy-old crash-all cut-publisher clock-fast"),
    "e": dict(nodes=5, spread=16, window_ms=1000, partial_after="1s", client=True, faults=
              "drain-two replace-paused-voter twin twin-in-pause at-close kill-two crash-all-old cut-publisher overload"),
    "f": dict(nodes=4, spread=256, window_ms=2000, partial_after="2s", client=False, faults=
              "drain-one replace-voter replace-dead-voter-crash-all twin-in-pause at-close pause-two last-copy-old clock-weeks-slow"),
    "g": dict(nodes=3, spread=16, window_ms=2000, partial_after="3s", client=True, faults=
              "kill-publisher pause-publisher at-close flap cut-publisher crash-all"),
}
PLAIN, KAFKA = "c", "be"  # The runs without TLS and tokens, and those with bridges.
DEFAULT_INTERVAL = "g"  # The runs whose Java client has its default batch interval. The others send five times as often.
# These judges hold the cluster's time to this machine's clock.
NEED_A_STEADY_CLOCK = ("own-window", "redating", "timed", "patient", "recovers", "marked", "export-grace", "late-events", "late-marks", "late-refusals")
PAGES = ["/v1/status", "/-/healthy", "/-/ready", "/", "/metrics", "/openapi.json"]
UNJUDGED = {"faults": [], "verdicts": {}, "doctors": {}, "figures": {}, "unfinished": "the audit itself failed"}
CLIENT_SECONDS, CLIENT_RATE = 90, 2500


def magpie(*arguments):
    return subprocess.run([MAGPIE, *map(str, arguments)], capture_output=True, timeout=5 * PATIENCE)


def fetch(cluster, url, path):
    got = []
    cluster.until(lambda: got.append(call(url, "GET", path, timeout=PATIENCE)) or got[-1][0] == 200, f"{url}{path}")
    return got[-1][1]


def check_pages(record, url, window):
    for page in [*PAGES, f"/v1/rollup?from={window}&to={window}"]:
        record["surface"][url + page] = (call(url, "GET", page, timeout=PATIENCE)[0], 200)
    record["surface"][url + "/v1/traces"] = (call(url, "POST", "/v1/traces", b"", {"Content-Type": "application/x-protobuf"}, PATIENCE)[0], 200)


def revoke_a_token(cluster, record):
    """It must first have worked on every node. The intruder goes on trying it."""
    file = cluster.dir / "secrets/tokens.toml"
    TOKENS["revoked"] = magpie("token", "add", "--file", file, "leaver", "read").stdout.decode().strip()
    TOKENS["false"] = TOKENS["admin"][:-4] + TOKENS["read"][-4:]
    cluster.until(lambda: all(call(url, "GET", "/v1/status", scope="revoked")[0] == 200 for url in cluster.urls()), "a new token")
    record["surface"]["magpie token revoke"] = (magpie("token", "revoke", "--file", file, "leaver").returncode, 0)
    time.sleep(5)


def knock_on_inner_ports(cluster, record, folder):
    """With no certificate, and with another cluster's. A node's own shows that the knock can tell the difference."""
    magpie("secrets", "--dir", folder / "foreign", "n1=127.0.0.1")
    own, foreign = ((f / "n1.pem", f / "n1.key") for f in (cluster.dir / "secrets", folder / "foreign"))
    for node in cluster.nodes:
        ports = list(map(int, cluster.ports(node).split(", ")[1:]))
        for port in ports:
            record["knocks"].update({(node, port, "no certificate"): knock(port), (node, port, "foreign"): knock(port, *foreign)})
    record["surface"]["a node's certificate on a peer port"] = (knock(ports[0], *own), "kept")


def exercise(cluster, load, topic, record, folder, faults):
    """Traffic and faults, until every sender has its answers."""
    url = cluster.urls()[0]
    regions = json.dumps({"regions": traffic.REGIONS, "limit": traffic.REGION_LIMIT})
    cluster.until(lambda: call(url, "PUT", "/v1/regions", regions)[0] == 200, "the regions")
    if TOKENS:
        revoke_a_token(cluster, record)
    cluster.settle()
    cluster.snapshot(cluster.ancient, "ancient")
    record["first"] = json.loads(fetch(cluster, url, f"/v1/windows?from=0&to={2**40}").splitlines()[0])["window"]
    client = record["client"] and subprocess.Popen(
        [MAGPIE, "load", "--url", ",".join(cluster.urls()), "--csv", folder / "client.csv",
         *["--batch-interval", "100ms"] * (folder.name not in DEFAULT_INTERVAL)],
        stdout=subprocess.PIPE, stderr=open(folder / "client.log", "w"))
    try:
        if topic:
            topic.start()
        load.start()
        for index in range(3):
            load.spawn(load.senders, lambda rng, i: withdrawer(rng, load, f"withdrawer-{i}"), index)
        for name in faults:
            cluster.wait(1, 3)
            fault = {"name": name, "steps": [], "stuck": None}
            record["faults"].append(fault)
            try:
                FAULTS[name](cluster)
                load.watch()
                cluster.settle()
                cluster.note("repaired")
            except Stuck as stuck:
                fault["stuck"] = str(stuck)
                cluster.send(cluster.nodes, signal.SIGCONT)
                break
            finally:
                print(folder.name, name, fault["stuck"] or "", file=sys.stderr)
        if client:
            record["client"]["report"] = json.loads(client.communicate(timeout=3 * PATIENCE)[0].splitlines()[-1])
    finally:
        if client:
            client.kill()
    load.quiet.set()
    deadline = time.time() + PATIENCE
    for sender in load.senders:
        sender.join(max(0, deadline - time.time()))
    if topic:
        topic.catch_up()
    time.sleep(4)  # The senders whose clocks are 3 s fast have written that far ahead.
    load.over.set()
    for thread in load.senders + load.readers:
        thread.join()


def collect(cluster, load, record, folder):
    """The last word: every result from every node, the whole replay, and what the commands say."""
    urls = [n["url"] for name, n in cluster.nodes.items() if cluster.alive(name)]
    first, last = record["first"], int(time.time() * 1000) // record["window_ms"]
    for url in urls:
        fetch(cluster, url, f"/v1/windows/{last}")
        body = fetch(cluster, url, f"/v1/windows?from={first}&to={last}")
        record["reads"].append({"url": url, "kind": "range", "asked": (first, last), "began": time.time(),
                                "ended": time.time(), "status": 200, "body": body, "strict": False})
        record["results"] = {json.loads(line)["window"]: line for line in body.splitlines()}
        record["regions"][url] = json.loads(fetch(cluster, url, "/v1/regions"))
        check_pages(record, url, first)
        for question in [("rollup", (first, last)), *load.questions]:
            if question[1][1] <= last:
                cluster.until(lambda: load.ask(url, *question)[0] == 200, f"{question} from {url}")
    if TOKENS:
        knock_on_inner_ports(cluster, record, folder)
    span = ("--url", urls[-1], "--from", first, "--to", last)
    blank = [w for w, body in record["results"].items() if len(json.loads(body)["missing_shards"]) == 256]
    commands = [(("replay", *span), 0), (("verify", *span), int(bool(blank))), (("verify", "--rollup", *span), 0),
                (("status", "--url", urls[0]), 0),
                (("verify", "--url", urls[0], "--from", last + 10**6, "--to", last + 10**6), 1), (("replay",), 2)]
    if blank:  # `verify` must not pass a result that lacks every shard, but it must pass all that lie between them.
        commands += [(("verify", "--url", urls[-1], "--from", before + 1, "--to", after - 1), 0)
                     for before, after in zip([first - 1, *blank], [*blank, last + 1]) if after - before > 1]
    if record["client"]:
        commands.append((("fold", folder / "client.csv", "--window", "20s", "--spread", record["spread"]), 0))
    with ThreadPoolExecutor(3) as pool:
        outputs = pool.map(lambda command: magpie(*command[0]), commands)
        record["replay"] = traffic.parse_replay(fetch(cluster, urls[0], f"/v1/replay?from={first}&to={last}"))
    for (command, expected), done in zip(commands, outputs):
        if command[0] == "status" and done.stdout.startswith(b"NOT READY"):  # It must then fail, so that a script stops.
            expected = 1
        record["surface"]["magpie " + " ".join(map(str, command))] = (done.returncode, expected)
        if command[0] == "replay" and done.returncode == 0:
            record["replays"].append({"url": "magpie replay", "asked": (first, last), "rows": traffic.parse_replay(done.stdout)})
        elif command[0] == "fold":
            record["fold"] = [json.loads(line) for line in done.stdout.splitlines()]
    record["replays"][:0] = [{"url": r["url"], "asked": r["asked"], "rows": traffic.parse_replay(r["body"])}
                             for r in record["reads"] if r["kind"] == "replay" and r["status"] == 200]


def figures(record):
    results = [json.loads(body) for body in record["results"].values()]
    statuses = Counter(a["status"] for b in record["batches"] for a in b["attempts"])
    saved = Counter(bool(listed := verdict_on(b)[1] or []) + (len(listed) == len(b["events"])) for b in record["withdrawn"])
    return {
        "batches sent over HTTP": len(record["batches"]),
        "answers to them (0 is none)": ", ".join(f"{s}: {n}" for s, n in sorted(statuses.items())),
        "batches with several receipts": sum(len(answers(b, 200)) > 1 for b in record["batches"]),
        "reasons for 429": "; ".join(f"{why}: {n}" for why, n in pressure.reasons(record).most_common()),
        "withdrawn with none, some and all saved": ", ".join(str(saved[key]) for key in (0, 1, 2)),
        "events in the replay": len(record["replay"]),
        "of them from the Java client": sum(row[1].startswith("java-") for row in record["replay"]),
        "OTLP exports, and those with several 200s": f'{len(record["exports"])}, {sum(len(answers(e, 200)) > 1 for e in record["exports"])}',
        "Kafka records, those of a refused region, and blows to bridges":
            f'{len(t["committed"])}, {len(set(t["dead"]))}, {t["blows"]}' if (t := record["kafka"]) else "",
        "answers for ranges": sum(r["kind"] in RANGES and r["status"] == 200 for r in record["reads"]),
        "reads": len(record["reads"]) + sum(map(len, record["streams"])),
        "results": len(results),
        "partial results": sum(r["status"] == "partial" for r in results),
        "results with a second round": sum(r["fold"]["second_round"] for r in results),
        "inexact counts": sum(m["lower"] < m["upper"] for r in results for m in r["top_merchants"]),
        "inexact percentiles": sum(p["lower_us"] < p["upper_us"] for r in results for g in r["regions"] for p in g["percentiles"]),
    }


def one_run(name, seed, folder, own_network, only_faults):
    gc.disable()  # The record is large and has no cycles; collections would only stall the senders.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    plan, rng = RUNS[name], random.Random(f"{seed} {name}")
    record = {**plan, "faults": [], "batches": [], "reads": [], "streams": [], "alone": [], "replays": [], "fold": [],
              "regions": {}, "surface": {}, "exports": [], "intrusions": [], "knocks": {}, "kafka": None, "withdrawn": [],
              "down": [], "calm": [], "silenced": [], "unfinished": None, "region_limit": traffic.REGION_LIMIT}
    if plan["client"]:
        record["client"] = {"events": traffic.client_file(folder / "client.csv", rng, CLIENT_SECONDS, CLIENT_RATE)}
    cluster = Cluster(folder / "cluster", rng, record, own_network)
    faults = list(filter(cluster.can, (only_faults or plan["faults"]).split()))
    rng.shuffle(faults)
    cluster.load = load = traffic.Traffic(cluster, record, f"{seed} {name}")
    topic = Topic(cluster, load, folder) if name in KAFKA else None
    booted = time.time() - time.monotonic()
    try:
        cluster.found(*map(str, ["--nodes", plan["nodes"], "--voters", len(cluster.voters), "--base-port", free_ports(40), "--spread", plan["spread"],
                                 "--window", f"{plan['window_ms']}ms", "--partial-after", plan["partial_after"],
                                 *["--secure"] * (name not in PLAIN)]))
        exercise(cluster, load, topic, record, folder, faults)
        collect(cluster, load, record, folder)
    except Stuck as stuck:
        record["unfinished"] = str(stuck)
    finally:
        if topic:
            topic.close()
        cluster.refresh()
        cluster.send(cluster.nodes, signal.SIGKILL)
        record["clock_step"] = time.time() - time.monotonic() - booted
        (folder / "record.pickle").write_bytes(pickle.dumps(record))


def judge_run(folder):
    gc.disable()
    record = pickle.loads((folder / "record.pickle").read_bytes())
    summary = {**UNJUDGED, **{key: record[key] for key in ("faults", "unfinished")}}
    if not record["unfinished"]:
        summary.update(verdicts=verdicts(record), doctors=try_doctors(record), figures=figures(record))
    return allow_for_clock_step(summary, record["clock_step"])


def allow_for_clock_step(summary, seconds):
    """After a suspension the cluster rightly waits before it follows the clocks. Such a run can neither pass nor be called late."""
    if abs(seconds) <= 1:
        return summary
    unjudged = {"cases": 0, "wrong": 0, "examples": []}
    return {**summary, "unfinished": f"this machine's clock stepped by {seconds:.0f} s, so nothing was judged by it",
            "faults": [{**fault, "stuck": None} for fault in summary["faults"]],
            "verdicts": {name: unjudged if name in NEED_A_STEADY_CLOCK else found for name, found in summary["verdicts"].items()}}


def report(seed, commit, seconds, runs):
    """Gives the report, and whether all is well."""
    def table(head, rows):
        return ["", *("| " + " | ".join(map(str, row)) + " |" for row in [head, ["---"] * len(head), *rows]), ""]

    doctors = [(lie, caught) for run in runs.values() for lie, caught in run["doctors"].items()]
    trouble = [f"Run {n} could not be judged: {run['unfinished']}" for n, run in runs.items() if run["unfinished"]]
    trouble += [f"Run {n}, {f['name']}: {f['stuck']}" for n, run in runs.items() for f in run["faults"] if f["stuck"]]
    trouble += [f"A judge missed a lie: {lie}" for lie, caught in doctors if not caught]
    promises = []
    for name, function in JUDGES.items():
        found = {n: run["verdicts"][name] for n, run in runs.items() if run["verdicts"]}
        cases, wrong = (sum(v[key] for v in found.values()) for key in ("cases", "wrong"))
        lies = len({lie for lie, caught in doctors if caught and lie.startswith(name + ":")})
        promises.append([name, " ".join(function.__doc__.split()), "**broken**" if wrong else "kept" if cases else "not checked",
                         f"{cases:,}", wrong, f"{lies} of {sum(d[0] == name for d in DOCTORS)}"])
        trouble += [f"Run {n}, {name}: {example}" for n, v in found.items() for example in v["examples"][:3]]
    lines = ["# Audit report", "", f"Commit `{commit}`, by `audit/run.py --seed {seed}`, in {seconds:.0f} s.",
             "[README.md](README.md) says how each promise is judged, and lists those that are **not checked** at all."]
    lines += table(["Judge", "Promise", "Verdict", "Cases", "Wrong", "Lies caught"], promises)
    if trouble:
        lines += ["## What went wrong", "", "```", *trouble, "```", ""]
    rows = [[key, *(RUNS[n][key] for n in runs)] for key in ("nodes", "spread", "window_ms", "partial_after")]
    rows += [["TLS and tokens", *("no" if n in PLAIN else "yes" for n in runs)]]
    rows += [["faults, in order", *(", ".join(f["name"] for f in run["faults"]) for run in runs.values())]]
    keys = dict.fromkeys(key for run in runs.values() for key in run["figures"])
    rows += [[key, *(run["figures"].get(key, "") for run in runs.values())] for key in keys]
    return "\n".join([*lines, "## The runs", *table(["", *runs], rows)]), not trouble


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--runs", default="".join(RUNS), help="which runs, as letters (%(default)s)")
    parser.add_argument("--faults", default="", help="these in place of each run's own: " + " ".join(FAULTS))
    parser.add_argument("--at-once", type=int, default=2, help="how many runs go side by side (%(default)s)")
    parser.add_argument("--report", type=Path, help="also writes the report there")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("--own-network", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        return one_run(options.runs, options.seed, options.inside, options.own_network, options.faults)

    subprocess.run([MAGPIE, "--version"], check=True, stdout=sys.stderr)
    commit = subprocess.check_output(["git", "describe", "--always", "--dirty"], cwd=HERE, text=True).strip()
    began, root = time.time(), Path(tempfile.mkdtemp(prefix=f"magpie-audit-{options.seed}-"))
    if set(options.runs) & set(KAFKA):
        find_jars(root)
    namespace = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]
    own_network = bool(shutil.which("unshare")) and subprocess.run([*namespace, "nft", "list", "ruleset"]).returncode == 0
    print(f"Seed {options.seed}, in {root}." + ("" if own_network else " No partitions: they need root and nft."), file=sys.stderr)

    def launch(name):
        (root / name).mkdir()
        command = [sys.executable, __file__, "--inside", root / name, "--runs", name,
                   "--seed", str(options.seed), "--faults", options.faults]
        with clusters:
            done = subprocess.run([*namespace, *command, "--own-network"] if own_network else command)
        return UNJUDGED if done.returncode else judging.submit(judge_run, root / name).result()

    clusters = threading.Semaphore(options.at_once)
    with ProcessPoolExecutor(4, multiprocessing.get_context("spawn")) as judging, ThreadPoolExecutor(len(RUNS)) as pool:
        runs = dict(zip(options.runs, pool.map(launch, options.runs)))
    text, well = report(options.seed, commit, time.time() - began, runs)
    if options.report:
        options.report.write_text(text)
    print(text)
    if well:
        shutil.rmtree(root)
    else:
        print(f"The records and the nodes' logs are kept in {root}", file=sys.stderr)
    return 0 if well else 1


if __name__ == "__main__":
    sys.exit(main())
