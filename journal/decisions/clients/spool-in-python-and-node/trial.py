"""Workers share one spool and send through a link that fails, while they are killed. Then the replay must hold each event once, at its own time.

    trial.py python|node|java PORT FOLDER WORKERS RATE SECONDS SEED [pauses]

PORT is a node's on this machine. Its regions must be fixed to `eu`. With `pauses`, workers are also stopped until others adopt their files.
"""

import asyncio
import collections
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

HERE = Path(__file__).resolve().parent
LANGUAGE, PORT, FOLDER = sys.argv[1], int(sys.argv[2]), Path(sys.argv[3])
WORKERS, RATE, SECONDS, SEED = map(int, sys.argv[4:8])
PAUSES = "pauses" in sys.argv
SOURCE = f"{LANGUAGE}-{os.getpid()}"
PER_LIFE = 100_000_000
chance = random.Random(SEED)
link = {"mode": "up", "port": ""}
sockets: set[asyncio.StreamWriter] = set()
lives: list[dict] = []


async def relay(reader, writer):
    """`deaf` saves batches and loses their receipts, `silent` passes nothing, and `down` hangs up."""
    async def pump(source, sink, modes):
        with contextlib.suppress(OSError):
            greeted = False
            while data := await source.read(1 << 16):
                if link["mode"] in modes or (link["mode"] == "deaf" and not greeted):
                    sink.write(data)
                    await sink.drain()
                else:
                    modes = ()
                greeted = True
        sink.close()

    if link["mode"] != "down":
        with contextlib.suppress(OSError):
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", PORT)
            sockets.add(writer)
            await asyncio.gather(pump(reader, node_writer, ("up", "deaf")), pump(node_reader, writer, ("up",)))
    writer.close()


def set_link(mode):
    if link["mode"] != "up" or mode == "down":
        while sockets:
            sockets.pop().close()
    link["mode"] = mode


def start(rate, kill_at):
    life = {"first": len(lives) * PER_LIFE, "log": FOLDER / f"{len(lives)}.log", "barred": chance.choice([0, 0, max(2, RATE)]), "paused": []}
    programs: dict[str, list] = {"python": [sys.executable, "-B", HERE / "worker.py"], "node": ["node", HERE / "worker.mjs"], "java": ["java", "-Xmx128m", "Worker"]}
    program = programs[LANGUAGE]
    arguments = SOURCE, f"http://127.0.0.1:{link['port']}", FOLDER / "spool", life["first"], rate, kill_at, life["barred"]
    with open(life["log"], "w") as out, open(FOLDER / "warnings.log", "a") as warnings:
        environment = {**os.environ, "PYTHONPATH": str(HERE.parents[3] / "clients/python/src")}
        life["process"] = subprocess.Popen([*program, *map(str, arguments)], stdout=out, stderr=warnings, env=environment)
    lives.append(life)
    return life


async def live(until):
    while time.time() < until:
        life = start(RATE, chance.randint(1, 60))
        process, end = life["process"], min(until, time.time() + chance.uniform(4, 25))
        while process.poll() is None and time.time() < end:
            await asyncio.sleep(0.1)
            if PAUSES and chance.random() < 0.01:
                life["paused"].append(time.time())
                process.send_signal(signal.SIGSTOP)
                await asyncio.sleep(8)
                process.send_signal(signal.SIGCONT)
        process.send_signal(chance.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
        while process.poll() is None:
            await asyncio.sleep(0.05)


async def run():
    server = await asyncio.start_server(relay, "127.0.0.1", 0)
    link["port"] = server.sockets[0].getsockname()[1]
    until = time.time() + SECONDS
    workers = asyncio.gather(*(live(until) for _ in range(WORKERS)))
    while not workers.done():
        for mode in "up", chance.choice(["down", "deaf", "deaf", "silent"]):
            set_link(mode)
            await asyncio.wait([workers], timeout=chance.uniform(3, 14))
    set_link("up")
    files = list(FOLDER.glob("spool/*/*/*"))
    began, drainers = time.time(), [start(0, 0) for _ in range(WORKERS)]
    while any(names for _, _, names in os.walk(FOLDER / "spool")):
        await asyncio.sleep(0.2)
    print(f"drained {len(files)} files in {time.time() - began:.0f} s")
    await asyncio.sleep(8)
    for life in drainers:
        life["process"].terminate()
        life["process"].wait()


def judge(began: float) -> bool:
    saved: dict[int, list[tuple[int, str]]] = collections.defaultdict(list)
    url = f"http://127.0.0.1:{PORT}/v1"
    latest = json.load(urllib.request.urlopen(f"{url}/windows/latest"))
    first_window = int(began * 1000) // (latest["end_ms"] - latest["start_ms"])
    with urllib.request.urlopen(f"{url}/replay?from={first_window}&to={latest['window']}&source={SOURCE}&labels=v") as replay:
        columns = replay.readline().decode().strip().split(",")
        for line in replay:
            row = dict(zip(columns, line.decode().strip().split(",")))
            saved[int(row["latency_us"])].append((int(row["time_ms"]), f"{row['label.v']} {row['amount']}"))
    tally = collections.Counter({"twice": sum(len(tries) > 1 for tries in saved.values()), "missing": 0, "wrong": 0})
    kills: collections.Counter[str] = collections.Counter()
    for life in lives:
        lines = [line.split(" ", 1) for line in life["log"].read_text().splitlines()]
        kills.update(" ".join(rest.split()) for word, rest in lines if word == "killed")
        steps = [tuple(map(float, rest.split())) for word, rest in lines if word == "recorded"]
        closes = [json.loads(rest) for word, rest in lines if word == "closed"]
        tally.update({f"counted {fate}": stats[fate] for stats in closes for fate in ("dropped", "unknown")})
        last = 0
        for count, before, after in steps:
            # A process that is stopped cannot write, so that time does not count.
            is_promised = closes or after < steps[-1][2] - 3 - 8 * sum(after - 1 < at < steps[-1][2] for at in life["paused"])
            for number in range(last + 1, int(count) + 1):
                tries = saved.get(life["first"] + number)
                if tries:
                    tally["saved"] += 1
                    tally["wrong"] += not (1000 * before - 150 <= tries[0][0] <= 1000 * after + 150 and tries[0][1] == f"{number % 3} {number}")
                elif is_promised and not (life["barred"] and number % life["barred"] == 0):
                    tally["missing"] += 1
                    tally[f"missing of {life['log'].name}"] += 1
            last = int(count)
    print(f"{len(lives)} lives", dict(tally), dict(kills), sep="\n")
    return tally["twice"] + tally["missing"] + tally["wrong"] == 0 < tally["saved"]


FOLDER.mkdir(parents=True)
start_time = time.time()
asyncio.run(run())
sys.exit(0 if judge(start_time) else 1)
