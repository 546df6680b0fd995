#!/usr/bin/env python3
"""Sends spans to a local cluster whose nodes are pinned to cores, and checks that each counts once.

From the root of a built checkout: run.py [--nodes 5] [--cores 2] [--kill] [-Drate=300000 ...]
SpanLoad.java has the -D options. The last line is JSON.
"""
import argparse
import json
import os
import pathlib
import subprocess
import tempfile
import time
import urllib.request
from typing import Any

WINDOW_S = 10
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch(url: str) -> bytes:
    for _ in range(300):
        try:
            with HTTP.open(url, timeout=5) as answer:
                return bytes(answer.read())
        except OSError:
            time.sleep(0.2)
    raise TimeoutError(url)


def pinned(cores: list[int], *command: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


def cpu_s(nodes: list[subprocess.Popen[bytes]]) -> float:
    stats = [pathlib.Path(f"/proc/{node.pid}/stat").read_text().rsplit(")", 1)[1].split() for node in nodes]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def measure(args: argparse.Namespace, load: list[str], urls: list[str], nodes: list[subprocess.Popen[bytes]]) -> dict[str, Any]:
    for url in urls:
        fetch(url + "/-/ready")
    with subprocess.Popen([*load, *urls], stdout=subprocess.PIPE) as sender:
        try:
            time.sleep(args.seconds / 2)
            before = cpu_s(nodes)
            time.sleep(args.seconds / 4)
            cores = (cpu_s(nodes) - before) / (args.seconds / 4)
            if args.kill:
                nodes[-1].kill()
            figures: dict[str, Any] = json.loads(sender.communicate(timeout=args.seconds / 4 + 20)[0])
        finally:
            sender.kill()
    # A clock that is a little fast can date a span into the next window.
    last = int(time.time() // WINDOW_S)
    for window in (last, last + 1):
        fetch(f"{urls[0]}/v1/windows/{window}")
        results = [json.loads(line) for line in fetch(f"{urls[0]}/v1/windows?from={last - 1000}&to={window}").splitlines()]
        if sum(result["events"] for result in results) == figures["saved"]:
            break
    return figures | {
        "counted": sum(result["events"] for result in results),
        "redated": sum(result["redated_events"] for result in results),
        "thousands_per_s": [round(result["events"] / WINDOW_S / 1000, 1) for result in results],
        "partial": sum(result["status"] != "complete" for result in results),
        "server_cores": round(cores, 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--cores", type=int, default=2)
    parser.add_argument("--seconds", type=int, default=40)
    parser.add_argument("--kill", action="store_true", help="kill a node after three quarters of the time")
    args, options = parser.parse_known_args()
    cores = sorted(os.sched_getaffinity(0))
    source = pathlib.Path(__file__).with_name("SpanLoad.java")
    load = pinned(cores[args.nodes * args.cores:] or cores, "java", f"-Dseconds={args.seconds}", *options, source)
    nodes: list[subprocess.Popen[bytes]] = []
    with tempfile.TemporaryDirectory() as temporary:
        folder = pathlib.Path(temporary, "cluster")
        for verb in (["start", "--nodes", str(args.nodes), "--grace", "2s"], ["stop"]):
            subprocess.run(["./magpie", "cluster", *verb, "--dir", folder], check=True, stdout=subprocess.DEVNULL)
        members = json.loads((folder / "cluster.json").read_text())["nodes"]
        try:
            for i, member in enumerate(members):
                home = folder / member["id"]
                own = cores[i * args.cores:(i + 1) * args.cores] or cores
                with open(home / "node.log", "ab") as log:
                    nodes.append(subprocess.Popen(pinned(own, "./magpie", "node", "--config", home / "node.toml"), stdout=log, stderr=log))
            print(json.dumps(measure(args, load, [member["url"] for member in members], nodes)))
        finally:
            for node in nodes:
                node.kill()
                node.wait()


if __name__ == "__main__":
    main()
