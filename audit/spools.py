"""Drills of the three clients' spools. Applications die, pause and share a folder, while the cluster or their disk fails."""

import json
import os
import random
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import breakdowns
import labels
import spooled
from breakdowns import Event
from judges import Record
from run import fetch
from spooled import Counts, Life
from stage import Stage, drill

LANGUAGES = ("java", "python", "node")
CLIENT_PORTS = "7401-7404"
DRAINING_S = 240


class Process:
    """One life of an application."""

    def __init__(self, stage: Stage, source: str, buffer: int) -> None:
        command = {"python": ["python3", "-B", "clients/conformance/driver.py"], "node": ["node", "clients/conformance/driver.mjs"],
                   "java": ["java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData", "-cp", f"cli/target/lib/*:{stage.dir}", "Spooler"]}
        self.life = Life(source, [], [Counts()])
        stage.record["lives"].append(self.life)
        with open(stage.dir / f"{source}.log", "a") as log:
            self.process = subprocess.Popen([*command[source.split("-")[1]], source, ",".join(stage.urls()), "", str(buffer), "0"], cwd=labels.CHECKOUT,
                                            env={**os.environ, "PYTHONPATH": "clients/python/src", "DRIVER_SPOOL": str(folder_of(stage, source))},
                                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)

    def tell(self, events: list[Event], command: str = "stats") -> Counts:
        assert self.process.stdin and self.process.stdout
        self.life.events.extend(events)
        self.process.stdin.write(b"".join(labels.as_line("labelled", event) for event in events) + f"{command}\n".encode())
        self.process.stdin.flush()
        lines = [self.process.stdout.readline() for _ in range(len(events) + 1)]
        self.life.counts.append(Counts(*map(int, lines[-1].split())) if lines[-1] else None)
        return self.life.counts[-1] or Counts()

    def end(self) -> None:
        self.process.kill()
        self.process.wait()


def folder_of(stage: Stage, source: str) -> Path:
    return stage.dir / "spools" / source


def files_of(stage: Stage, source: str) -> list[Path]:
    return [Path(folder, name) for folder, _, names in os.walk(folder_of(stage, source)) for name in names if name != "filler" and not name.endswith(".lock")]


def application(rng: random.Random, stage: Stage, source: str, seen: set[Event], buffer: int) -> None:
    """Lives for some seconds at a time. A pause must not let another process adopt its files."""
    while not stage.load.quiet.is_set():
        process, until = Process(stage, source, buffer), time.monotonic() + rng.choice([1, 3, 6, 12, 30]) * rng.uniform(0.7, 1.3)
        process.tell([])
        while time.monotonic() < until and not stage.load.quiet.wait(0.2):
            fresh = {event.bare(): event for _ in range(rng.choice([1, 20, 120])) if (event := labels.draw_event(rng, source)).bare() not in seen}
            seen.update(fresh)
            process.tell(list(fresh.values()))
            if rng.random() < 0.005:
                process.process.send_signal(SIGSTOP)
                time.sleep(8)
                process.process.send_signal(SIGCONT)
        if rng.random() < 0.3:
            process.tell([], "close\t10000")
        else:
            time.sleep(rng.choice([0, rng.uniform(0, 3)]))
            process.tell([])
        process.end()


def begin(stage: Stage, kinds: list[str], secure: bool) -> list[str]:
    """Two applications share each folder. The second has so small a buffer that it must send from its files."""
    sources = [f"labelled-{language}-{kind}" for language in LANGUAGES for kind in kinds]
    subprocess.run(["javac", "-proc:none", "-cp", "cli/target/lib/*", "-d", stage.dir, "audit/java/Spooler.java"], cwd=labels.CHECKOUT, check=True)
    labels.found(stage, 2000, 4, secure)
    stage.record.update(lives=[], ruined=set())
    stage.begin()
    stage.load.replays, stage.load.rest = 0, 6
    labels.define(stage)
    for source in sources:
        folder_of(stage, source).mkdir(parents=True)
        if not source.endswith("sound"):
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "none", folder_of(stage, source)], check=True)
        seen: set[Event] = set()
        for buffer in (200_000, 3000):
            stage.load.spawn(stage.load.senders, lambda rng, name, size, known=seen: application(rng, stage, name, known, size), source, buffer)
    return sources


def outage(stage: Stage, kind: str) -> None:
    if kind in ("sport", "dport"):
        with stage.dropping(f"tcp {kind} {CLIENT_PORTS}"):
            stage.wait(10, 20)
    else:
        stage.outage(list(stage.nodes) if kind == "all" else stage.pick(), SIGSTOP if kind == "pause" else SIGKILL, 6, 14)
    stage.settle()
    stage.wait(3, 8)


def judge(stage: Stage, sources: list[str]) -> None:
    record: Record = stage.record
    stage.load.quiet.set()
    for thread in stage.load.senders:
        thread.join(60)
    heirs, began = [Process(stage, source, 200_000) for source in sources], time.monotonic()
    drained = stage.within(DRAINING_S, lambda: not any(files_of(stage, source) for source in sources))
    stage.expect("P170", drained, "files stay in a spool", [str(file) for source in sources for file in files_of(stage, source)[:2]])
    draining_s = time.monotonic() - began
    for heir in heirs:
        heir.tell([], "close\t10000")
        heir.end()
    stage.end()
    first, last, urls = record["defined"], max(record["results"]), stage.urls()
    for question in labels.questions():
        for until in (last, stage.rng.randrange(first, last)):
            labels.ask(record, stage.rng.choice(urls), question, first, until, last_word=True)
    replay = "/v1/replay?format=json&source={}&from={}&to={}"
    record["saved"] = [saved for source in sources for saved in breakdowns.parse_replay(fetch(stage, urls[0], replay.format(source, record["first"], last)))]
    record["by_own_time"] = []
    for source in sources * 3:
        start = stage.rng.randrange(first, last - 10)
        rows = breakdowns.parse_replay(fetch(stage, stage.rng.choice(urls), replay.format(source, start, start + 10) + "&dated=event"))
        record["by_own_time"].append((source, start, start + 10, rows))
    judges = {**breakdowns.JUDGES, **spooled.JUDGES}
    del judges[breakdowns.labels_kept]
    record["findings"] += [(promise, case) for function, promise in judges.items() for case in function(record)]
    for source in sources:
        lives, saved = [life for life in record["lives"] if life.source == source], [each for each in record["saved"] if each.event.source == source]
        last_counts = dict(zip(Counts._fields, map(sum, zip(*(life.counts[-1] or Counts() for life in lives)))))
        late = sum(each.window > each.event.time_ms // record["window_ms"] for each in saved)
        print(source, json.dumps({"lives": len(lives), "recorded": sum(len(life.events) for life in lives), "in the replay": len(saved), "late": late, **last_counts}))
        stage.expect("P168", last_counts["spooled"] and late, "no application ended with files, so this drill shows nothing", source)
    print(f"The last files were sent in {draining_s:.0f} s", flush=True)


@drill
def spools(stage: Stage) -> None:
    """With TLS. Lost answers leave files whose batches are saved already."""
    sources = begin(stage, ["sound"], secure=True)
    for kind in stage.rng.sample(["sport", "sport", "dport", "all", "kill", "pause"], 6):
        outage(stage, kind)
    judge(stage, sources)


def spoil(rng: random.Random, stage: Stage, source: str) -> None:
    """A disk that is only full or read-only loses nothing. A ruined one has files that are changed, cut or deleted."""
    folder = folder_of(stage, source)
    while not stage.load.quiet.wait(rng.uniform(2, 6)):
        if source in stage.record["ruined"]:
            for file in files_of(stage, source)[::3]:
                with suppress(FileNotFoundError), open(file, "r+b") as content:
                    content.seek(rng.randrange(1 + os.fstat(content.fileno()).st_size))
                    if (draw := rng.randrange(3)) == 0:
                        content.write(b"\xa5")
                    elif draw == 1:
                        content.truncate()
                    else:
                        file.unlink()
        elif rng.random() < 0.5:
            with suppress(OSError):
                (folder / "filler").write_bytes(bytes(4 << 20))
            time.sleep(rng.uniform(1, 7))
            (folder / "filler").unlink(missing_ok=True)
        else:
            subprocess.run(["mount", "-o", "remount,ro", folder], check=False, capture_output=True)  # It fails while a file is being written.
            time.sleep(rng.uniform(1, 7))
            subprocess.run(["mount", "-o", "remount,rw", folder], check=True)


@drill
def spools_on_bad_disks(stage: Stage) -> None:
    sources = begin(stage, ["stubborn", "ruined"], secure=False)
    stage.record["ruined"].update(source for source in sources if source.endswith("ruined"))
    for source in sources:
        stage.load.spawn(stage.load.senders, lambda rng, name: spoil(rng, stage, name), source)
    for kind in stage.rng.sample(["sport", "sport", "dport", "all", "kill"], 5):
        outage(stage, kind)
    judge(stage, sources)
