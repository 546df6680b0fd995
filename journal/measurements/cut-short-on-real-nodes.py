"""Holds cut_short against what senders recorded, while three real nodes meet faults.

python3 cut-short-on-real-nodes.py watermarks|none [LAST_RELEASE]

Run it from the root of a built checkout, in a network namespace of its own. With the path of a
built 0.5.0, the cluster begins with that release, and is upgraded and finalized between faults.
"""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter

WATERMARKS = sys.argv[1] == "watermarks"
OLD = sys.argv[2] if len(sys.argv) > 2 else None
WINDOW_MS, STEP_MS, NODES = 5000, 20, (1, 2, 3)
KEYS = ["port", "peer_port", "storage_port", "metadata_port", "quorum_port", "election_port"]
FOLDER = tempfile.mkdtemp(prefix="magpie-marks-")
processes: dict[int, subprocess.Popen[bytes]] = {}
releases = dict.fromkeys(NODES, OLD or ".")
recorded: Counter[int] = Counter()
faults: dict[int, str] = {}
lock, ended = threading.Lock(), threading.Event()


def now_ms() -> int:
    return time.time_ns() // 10**6


def port(node: int) -> int:
    return 21000 + 10 * node


def call(node: int, path: str, body: str | None = None, timeout: float = 3) -> bytes | None:
    link = http.client.HTTPConnection("127.0.0.1", port(node), timeout=timeout)
    try:
        link.request("POST" if body else "GET", path, body)
        answer = link.getresponse()
        return answer.read() if answer.status == 200 else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        link.close()


def magpie(release: str, *arguments: str) -> subprocess.Popen[bytes]:
    env = {
        "MAGPIE_LIB": os.path.abspath(f"{release}/cli/target/lib"),
        "MAGPIE_JAVA_OPTS": "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1",
    }
    with open(f"{FOLDER}/log", "a") as log:
        command = [f"{release}/cli/src/release/magpie", *arguments]
        return subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | env)


def start() -> None:
    for node in set(NODES) - set(processes):
        processes[node] = magpie(releases[node], "node", "--config", f"{FOLDER}/n{node}.toml")
    limit = time.time() + 120
    while any(call(node, "/-/ready") is None for node in NODES):
        assert time.time() < limit, "the nodes did not become ready"
        time.sleep(0.3)


def restart(nodes: tuple[int, ...], how: signal.Signals, down_s: float) -> None:
    faults[now_ms() // WINDOW_MS] = f"{how.name} of {nodes}"
    for node in nodes:
        processes[node].send_signal(how)
    for node in nodes:
        processes.pop(node).wait()
    time.sleep(down_s)
    start()


def pause(node: int, seconds: float) -> None:
    faults[now_ms() // WINDOW_MS] = f"pause of {node}"
    processes[node].send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    processes[node].send_signal(signal.SIGCONT)


def send(index: int, nodes: tuple[int, ...], back_off_s: float) -> None:
    """50 events a second, in one batch at a time, at most four a second."""
    sequence, done, turn = 0, now_ms() // STEP_MS * STEP_MS, index
    while not ended.wait(0.26 - time.time() % 0.25):
        times = range(done, now_ms(), STEP_MS)
        done += STEP_MS * len(times)
        with lock:
            recorded.update(at // WINDOW_MS for at in times)
        events = [{"time_ms": at, "merchant": f"m{at % 97}", "region": "r", "latency_us": 5} for at in times]
        batch = {"source": f"api-{index}", "session": "s", "sequence": sequence, "events": events}
        body = json.dumps(batch | ({"watermark_ms": done} if WATERMARKS else {}))
        while call(nodes[turn % len(nodes)], "/v1/events", body) is None:
            turn += 1
            time.sleep(back_off_s)
        sequence += 1


def plain_faults() -> None:
    for fault in (
        lambda: restart((1,), signal.SIGKILL, 8),
        lambda: pause(2, 4),
        lambda: restart((3,), signal.SIGKILL, 3),
        lambda: pause(1, 25),
        lambda: restart((2,), signal.SIGTERM, 0),
        lambda: restart(NODES, signal.SIGKILL, 4),
    ):
        fault()
        time.sleep(75)


def upgrade() -> None:
    """Each fault strands a sender for 40 s, across the next takeover."""
    for node, release in ((1, "."), (2, OLD), (1, "."), (3, "."), (1, OLD), (2, "."), (1, ".")):
        releases[node] = release or "."
        restart((node,), signal.SIGKILL, 3)
        time.sleep(15)
    assert magpie(".", "upgrade", "--finalize", "--url", f"http://127.0.0.1:{port(1)}").wait() == 0
    restart((2,), signal.SIGKILL, 3)
    time.sleep(110)


def run() -> None:
    ports = {n: [f"{key} = {port(n) + i}" for i, key in enumerate(KEYS)] for n in NODES}
    voters = ", ".join(f'{{ id = "n{n}", host = "127.0.0.1", {", ".join(ports[n])} }}' for n in NODES)
    for n in NODES:
        lines = [f'id = "n{n}"', f'machine = "m{n}"', f'data_dir = "data{n}"', *ports[n]]
        with open(f"{FOLDER}/n{n}.toml", "w") as file:
            file.write("\n".join([*lines, f"voters = [{voters}]", 'cluster.window = "5s"', ""]))
    start()
    # Six senders know all nodes. Two know only one, and back off.
    habits = [(NODES, 0.1)] * 6 + [((1,), 40 if OLD else 20), ((2,), 40 if OLD else 5)]
    senders = [threading.Thread(target=send, args=(i, *one), daemon=True) for i, one in enumerate(habits)]
    for sender in senders:
        sender.start()
    first = now_ms() // WINDOW_MS + 1
    time.sleep(30)
    upgrade() if OLD else plain_faults()
    last = now_ms() // WINDOW_MS - 1
    time.sleep(3)
    ended.set()
    verdicts: Counter[str] = Counter()
    story = ""
    for window in range(first, last + 1):
        result = json.loads(call(1, f"/v1/windows/{window}") or "")
        lack = 1 - (result["events"] - result["redated_events"]) / recorded[window]
        kind = "partial" if result["missing_shards"] else "short" if lack > 0.01 else "whole" if lack == 0 else "nearly whole"
        verdicts[f"{kind}, {'marked' if result['cut_short'] else 'unmarked'}"] += 1
        letter = kind[0].upper() if result["cut_short"] else kind[0]
        story += (f"\n{faults[window]}: " if window in faults else "") + letter
    print(story, dict(verdicts), sep="\n")


try:
    run()
    shutil.rmtree(FOLDER, ignore_errors=True)
finally:
    for process in processes.values():
        process.kill()
