#!/usr/bin/env python3
"""ways.py CHECKOUT NODES WAY...: a local cluster's CPU for each event that comes in by one way.

A way is json, otlp, or a checkout whose Java client sends. SERVERS and SENDERS name the cores, RATE is the
Java client's, and ASPROF, if set, names libasyncProfiler.so for a profile of each node afterwards.
"""
import collections
import glob
import http.client
import itertools
import os
import random
import re
import shutil
import struct
import subprocess
import sys
import tempfile
import threading
import time

PORT, WARM_S, SPAN_S, PROFILE_S, EVENTS = 12100, 35, 20, 10, 500
RATES = {"json": 200_000, "otlp": 50_000, "java": int(os.environ.get("RATE", 1_500_000))}
WEIGHTS = list(itertools.accumulate(rank**-1.1 for rank in range(1, 1_000_001)))
NAMES = ["acct_%016x" % (rank * 0x9E3779B97F4A7C15 % 2**64) for rank in random.choices(range(10**6), cum_weights=WEIGHTS, k=500_000)]


def latency_us() -> int:
    return int(random.lognormvariate(10, 1))


def field(number: int, body: bytes) -> bytes:
    size, left = b"", len(body)
    while left > 127:
        size, left = size + bytes([left & 127 | 128]), left >> 7
    return bytes([number << 3 | 2]) + size + bytes([left]) + body


def attribute(number: int, key: str, value: str) -> bytes:
    return field(number, field(1, key.encode()) + field(2, field(1, value.encode())))


ROWS = [',"merchant":"%s","region":"eu","latency_us":%d}' % (name, latency_us()) for name in NAMES]
TAILS = [b"\x30\x02" + attribute(9, "merchant.id", name) for name in NAMES]


def request(way: str, source: str, sequence: int) -> tuple[str, str, bytes]:
    first = random.randrange(len(NAMES) - EVENTS)
    if way == "json":
        head = '{"time_ms":%d' % (time.time() * 1000)
        events = head + ("," + head).join(ROWS[first:first + EVENTS])
        return "/v1/events", "application/json", f'{{"source":"{source}","session":"s","sequence":{sequence},"events":[{events}]}}'.encode()
    now = time.time_ns()
    spans = b""
    for tail in TAILS[first:first + EVENTS]:
        times = b"\x39" + struct.pack("<Q", now - 1000 * latency_us()) + b"\x41" + struct.pack("<Q", now)
        spans += field(2, field(1, random.randbytes(16)) + field(2, random.randbytes(8)) + times + tail)
    resource = field(1, attribute(1, "service.instance.id", source) + attribute(1, "cloud.region", "eu"))
    return "/v1/traces", "application/x-protobuf", field(1, resource + field(2, spans))


def post(way: str, number: int, until: float, sent: list[int]) -> None:
    link, due = http.client.HTTPConnection("127.0.0.1", PORT), time.time()
    for sequence in itertools.takewhile(lambda _: time.time() < until, itertools.count()):
        path, kind, body = request(way, f"{way}-{number}", sequence)
        link.request("POST", path, body, {"Content-Type": kind})
        answer = link.getresponse()
        text = answer.read()
        assert answer.status == 200 and (way == "json" or len(text) < 3), text
        sent[number] += EVENTS
        due += EVENTS * len(sent) / RATES[way]
        time.sleep(max(0, due - time.time()))


def read(path: str) -> str:
    try:
        with open(path, errors="replace") as file:
            return file.read()
    except OSError:
        return ""


def cpu_ns(pids: list[str]) -> collections.Counter[str]:
    used: collections.Counter[str] = collections.Counter()
    for task in (task for pid in pids for task in glob.glob(f"/proc/{pid}/task/*")):
        used[re.sub(r"[-#\d:. ]+$|\d+", "", read(task + "/comm").strip())] += int((read(task + "/schedstat") or "0").split()[0])
    return used


def profile(pids: list[str], command: str) -> None:
    for pid in pids:
        subprocess.run(["jcmd", pid, "JVMTI.agent_load", os.environ["ASPROF"], '"%s"' % command.replace("PID", pid)], stdout=subprocess.DEVNULL)


def measure(way: str, pids: list[str]) -> None:
    seconds, sent = WARM_S + SPAN_S + 4 + (PROFILE_S + 5 if "ASPROF" in os.environ else 0), [0] * 64
    load = f"{way}/magpie load --url http://127.0.0.1:{PORT} --rate {RATES['java']} --sources {RATES['java'] // 500} --duration {seconds}s | tail -1"
    senders = [threading.Thread(target=post, args=(way, i, time.time() + seconds, sent)) for i in range(len(sent))]
    senders = senders if way in RATES else [threading.Thread(target=os.system, args=(load,))]
    for sender in senders:
        sender.start()
    time.sleep(WARM_S)
    before, first = cpu_ns(pids), sum(sent)
    time.sleep(SPAN_S)
    used, events = cpu_ns(pids) - before, sum(sent) - first or SPAN_S * RATES["java"]
    ns = {name: value / events for name, value in used.most_common() if "Compiler" not in name}
    print(f"{way} {events // SPAN_S}/s: {sum(ns.values()):.0f} ns;", ", ".join(f"{name} {ns[name]:.0f}" for name in list(ns)[:7]), flush=True)
    if "ASPROF" in os.environ:
        profile(pids, "start,event=itimer,interval=1ms,threads")
        time.sleep(PROFILE_S)
        profile(pids, f"stop,collapsed,threads,file={os.getcwd()}/PID.collapsed")
    for sender in senders:
        sender.join()


def main(root: str, nodes: str, *ways: str) -> None:
    folder = tempfile.mkdtemp(dir=os.getcwd())
    os.sched_setaffinity(0, map(int, os.environ["SENDERS"].split(",")))
    start = f"taskset -c {os.environ['SERVERS']} {root}/magpie cluster start --dir {folder} --nodes {nodes} --base-port {PORT} --retention 1m"
    subprocess.run(start.split(), check=True, stdout=subprocess.DEVNULL)
    try:
        lines = {path.split("/")[2]: read(path) for path in glob.glob("/proc/[0-9]*/cmdline")}
        pids = [pid for pid, line in lines.items() if folder in line and "java" in line.split("\0")[0] and "Xshare:dump" not in line]
        for way in ways:
            measure(way, pids)
    finally:
        subprocess.run([f"{root}/magpie", "cluster", "stop", "--dir", folder], stdout=subprocess.DEVNULL)
        shutil.rmtree(folder, ignore_errors=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
