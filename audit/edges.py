#!/usr/bin/env python3
"""Runs the release archive, and judges expiry, small nodes and the refusal of another format. See README.md."""

import argparse
import hashlib
import json
import random
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from signal import SIGKILL, SIGTERM

import cluster as clusters
from cluster import PATIENCE, Cluster
from doctors import DOCTORS, judge_only
from judges import judge, unless
from wire import call, connect, free_ports

KEPT_SECONDS = {"replay": 10, "window": 25}
SMALL_BYTES = 256 * 10**6


def run(*command):
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=2 * PATIENCE)


def unpack(archive, folder, checks):
    """Gives the launcher."""
    checks["the checksum"] = (hashlib.sha256(archive.read_bytes()).hexdigest(), Path(f"{archive}.sha256").read_text().split()[0])
    with tarfile.open(archive) as tar:
        tar.extractall(folder / "release")
    home = next((folder / "release").iterdir())
    for part in ("lib", "docs", "third-party", "LICENSE"):
        checks[f"the archive has {part}"] = ((home / part).exists(), True)
    return home / "bin/magpie"


def configure(file, **values):
    text = file.read_text()
    for key, value in values.items():
        text = re.sub(rf"(?m)^{key} = .*", f"{key} = {json.dumps(value)}", text, 1)
    file.write_text(text)


def first_streamed(url, window):
    connection = connect(url, 7)
    connection.request("GET", f"/v1/stream?from={window}")
    answer = connection.getresponse()
    return answer.status, next((line for line in answer if line.startswith(b"id:")), b"")


def ask_about_the_past(cluster, record, seconds):
    first, end = record["first"], time.time() + seconds
    while time.time() < end:
        url = cluster.rng.choice(cluster.urls())
        latest = json.loads(call(url, "GET", "/v1/windows/latest")[1] or "{}").get("window")
        if not latest:
            time.sleep(0.2)
            continue
        window = cluster.rng.choice([first, cluster.rng.randint(first, latest), cluster.rng.randint(max(first, latest - 30), latest)])
        for kind, path in dict(window=f"windows/{window}", replay=f"replay?from={window}&to={window}", stream=None,
                               range=f"windows?from={window}&to={latest}", rollup=f"rollup?from={window}&to={window}").items():
            try:
                status, body = call(url, "GET", f"/v1/{path}")[:2] if path else first_streamed(url, window)
            except OSError:
                continue
            record["past"].append({"kind": kind, "asked": window, "latest": latest, "status": status, "body": body, "ended": time.time()})
        time.sleep(0.1)


def whole(read):
    """Whether the answer has the window that was asked for."""
    if read["status"] != 200 or read["kind"] in ("window", "replay"):
        return read["status"] == 200
    if read["kind"] == "stream":
        return int(read["body"][3:]) == read["asked"]
    return json.loads(read["body"].splitlines()[0])["window"] == read["asked"] if read["kind"] == "range" else b"expired" not in read["body"]


@judge
def expiry(record):
    """Nothing expires early or in part. What has expired gets 410, never 404, and ranges and streams begin after it."""
    known, gone = {}, set()
    for read in (r for r in record["past"] if r["status"] not in (0, 503)):
        kind, about = read["kind"], {**read, "body": read["body"][:200]}
        yield unless(read["status"] in (200, 410 if kind in KEPT_SECONDS else 200), "wrong status", about)
        if not whole(read):
            gone.add(kind)
            yield unless(read["ended"] > read["asked"] + KEPT_SECONDS.get(kind, KEPT_SECONDS["window"]), "expired early", about)
        elif kind in ("window", "replay", "rollup"):
            yield unless(known.setdefault((kind, read["asked"]), sorted(read["body"].splitlines())) == sorted(read["body"].splitlines()), "changed", about)
        if kind == "range" and read["status"] == 200:
            windows = [json.loads(line)["window"] for line in read["body"].splitlines()]
            yield unless(windows == list(range(windows[0], read["latest"] + 1)), "a gap", about)
    yield unless(len(gone) == 5, "only these were seen to expire", gone)


@judge
def small(record):
    """A small node stays within 256 MB."""
    for node, peak in record["peaks"].items():
        yield unless(peak <= SMALL_BYTES, "too large", node, peak)


def with_past(**changes):
    def doctor(record):
        read = next(r for r in record["past"] if r["kind"] == "window" and r["status"] == 200)
        return {"past": [*record["past"], {**read, "ended": read["asked"] + 2, **changes}]}
    return doctor


DOCTORS += [
    ("expiry", "404 for an old window", with_past(status=404, ended=2e10)),
    ("expiry", "410 for a new one", with_past(status=410)),
    ("expiry", "a result changes", with_past(body=b"{}")),
    ("expiry", "nothing expires", lambda r: {"past": list(filter(whole, r["past"]))}),
    ("small", "one byte too many", lambda r: {"peaks": {"doctored": SMALL_BYTES + 1}}),
]


def expire(cluster, record, magpie):
    """Reads the past from every node under load, before and after a crash of all."""
    cluster.start("--base-port", str(free_ports(18)), "--window", "1s", "--retention", f"{KEPT_SECONDS['replay']}s")
    cluster.settle()
    record["first"] = json.loads(call(cluster.urls()[0], "GET", f"/v1/windows?from=0&to={2**40}")[1].splitlines()[0])["window"]
    cluster.send(cluster.nodes, SIGTERM)
    for node in cluster.nodes:
        configure(cluster.dir / node / "node.toml", results_retention=f"{KEPT_SECONDS['window']}s")
    cluster.start()
    with subprocess.Popen([magpie, "load", "--url", ",".join(cluster.urls()), "--rate", "500", "--sources", "40", "--duration", "100s", "--batch-interval", "100ms"],
                          stdout=subprocess.DEVNULL):
        ask_about_the_past(cluster, record, 60)
        cluster.send(cluster.nodes, SIGKILL)
        cluster.start()
        ask_about_the_past(cluster, record, 40)


def joiner(cluster, name, **values):
    """The configuration of a node that is no voter."""
    base, file = free_ports(6), cluster.dir.parent / name / "node.toml"
    file.parent.mkdir()
    shutil.copy(cluster.dir / "n1/node.toml", file)
    ports = ("port", "peer_port", "storage_port", "metadata_port", "quorum_port", "election_port")
    configure(file, **{"id": name, "machine": name, "roles": ["ingest", "shard", "api"], **values}, **dict(zip(ports, range(base, base + 6))))
    return file


def small_nodes(cluster, record, magpie):
    """Five join three others, so that none gets more than three groups when one of them dies."""
    cluster.start("--base-port", str(free_ports(18)))
    refused = run(magpie, "node", "--config", joiner(cluster, "stout", small=True, roles=["storage"]))
    record["surface"]["small with storage"] = ((refused.returncode, "small" in refused.stderr), (2, True))
    nodes = {name: subprocess.Popen([magpie, "node", "--config", joiner(cluster, name, small=True)], stderr=open(cluster.dir / f"{name}.log", "w"))
             for name in ("s1", "s2", "s3", "s4", "s5")}
    try:
        cluster.until(lambda: set(nodes) <= {g["owner"] for g in (cluster.status("n1") or {"groups": []})["groups"]}, "small owners")
        first = int(time.time()) // 10
        with subprocess.Popen([magpie, "load", "--url", cluster.urls()[0], "--rate", "200k", "--sources", "400", "--duration", "70s", "--batch-interval", "100ms"],
                              stdout=subprocess.DEVNULL) as load:
            time.sleep(35)
            nodes["s5"].kill()
        record["surface"]["all is saved by small nodes"] = (load.returncode, 0)
        record["surface"]["their results are true"] = (run(magpie, "verify", "--url", cluster.urls()[0], "--from", first).returncode, 0)
        for name in ("s1", "s2", "s3", "s4"):
            peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{nodes[name].pid}/status").read_text())
            record["peaks"][name] = int(peak[1]) * 1024 if peak else float("inf")  # It has exited.
    finally:
        for node in nodes.values():
            node.kill()


def formats(cluster, record, magpie, old):
    """The cluster is of an older release. A node of this release must join it neither empty nor from one of its folders."""
    def contents():
        return {f: hashlib.sha256(f.read_bytes()).digest() for f in cluster.data("n1").rglob("*") if f.is_file()}

    def refusal(config):
        done = run(magpie, "node", "--config", config)
        return done.returncode in (1, 2), "format" in done.stderr

    checks = record["surface"]
    checks["an older cluster starts"] = (run(old, "cluster", "start", "--dir", cluster.dir, "--base-port", free_ports(18)).returncode, 0)
    cluster.refresh()
    checks["a new node is refused by it"] = (refusal(joiner(cluster, "new")), (True, True))
    cluster.send(["n1"], SIGTERM)
    before = contents()
    checks["an older folder is refused"] = (refusal(cluster.dir / "n1/node.toml"), (True, True))
    checks["and left unchanged"] = (contents() == before, True)


def old_callers(cluster, record, old, template):
    """The cluster is of this release. An older release's client must work, and its node must not join."""
    checks, config = record["surface"], joiner(cluster, "old")
    known = set(re.findall(r"(?m)^(\w+ =|\[\w+])", template.read_text())) | {"id ="}
    config.write_text(re.sub(r"(?m)^(\w+ =|\[\w+]).*\n", lambda line: line[0] * (line[1] in known), config.read_text()))
    refused = run(old, "node", "--config", config)
    print("An older node says:", refused.stderr[-300:], file=sys.stderr)
    checks["an older node exits, and not for its configuration"] = ((refused.returncode in (1, 2), "unknown key" in refused.stderr), (True, False))
    checks["and is no member"] = ("old" in {n["id"] for n in cluster.status("n1")["nodes"]}, False)
    checks["an older client works"] = (run(old, "load", "--url", cluster.urls()[0], "--rate", "1k", "--sources", "20", "--duration", "3s").returncode, 0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path, help="from scripts/release, with its .sha256 beside it")
    parser.add_argument("old", type=Path, help="./magpie in a checkout of the release before")
    options, root = parser.parse_args(), Path(tempfile.mkdtemp(prefix="magpie-edges-"))
    record = {"window_ms": 1000, "past": [], "peaks": {}, "surface": {}}
    clusters.MAGPIE = magpie = unpack(options.archive, root, record["surface"])
    former, expiring, mixed = three = [Cluster(root / name, random.Random(), record, False) for name in ("former", "expiring", "mixed")]
    try:
        formats(former, record, magpie, options.old)
        former.send(former.nodes, SIGKILL)
        expire(expiring, record, magpie)
        old_callers(expiring, record, options.old, former.dir / "n1/node.toml")
        expiring.send(expiring.nodes, SIGKILL)
        small_nodes(mixed, record, magpie)
    finally:
        for cluster in three:
            cluster.refresh()
            cluster.send(cluster.nodes, SIGKILL)
    print("Small nodes' peaks, in MB:", {node: peak // 10**6 for node, peak in record["peaks"].items()})
    if judge_only(["expiry", "small", "surface"], record):
        return shutil.rmtree(root)
    return f"The nodes' logs are kept in {root}"


if __name__ == "__main__":
    sys.exit(main())
