"""Drills of what people use directly: the Java client, the Kafka bridge, the commands, the library and the dashboard."""

import json
import os
import re
import shutil
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path
from signal import SIGCONT, SIGINT, SIGKILL, SIGSTOP, SIGTERM

from cluster import MAGPIE, PATIENCE, Cluster, Stuck
from judges import Truth, all_cases
from run import magpie
from stage import WINDOW_MS, WITHOUT_DATA, drill
from topic import Topic
from traffic import REGIONS, client_file, now_ms
from wire import use_secrets

HERE = Path(__file__).resolve().parent


def java(program, *arguments, heap="1g"):
    return ["java", f"-Xmx{heap}", "-cp", f"{Path(MAGPIE).parent}/cli/target/lib/*", HERE / "java" / program, *map(str, arguments)]


class Application:
    """java/Application.java. Every answer of it is held against the client's promises."""

    def __init__(self, stage, source, buffer_bytes, heap="1g"):
        self.stage, self.source = stage, source
        self.process = subprocess.Popen(java("Application.java", source, buffer_bytes, ",".join(stage.urls()), heap=heap), text=True,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(stage.dir / f"{source}.log", "w"))

    def do(self, command):
        print(command, file=self.process.stdin, flush=True)
        if not (line := self.process.stdout.readline()):
            raise Stuck(f"the application {self.source} failed at {command}")
        self.stats = stats = json.loads(line)
        self.stage.note(f"{self.source} {command}: {stats}")
        self.stage.expect("P75", not stats["thrown"] and stats["slowest_ms"] < 5000, "record threw or waited", command, stats)
        counted = sum(stats[key] for key in ("saved", "pending", "dropped", "invalid", "refused", "unknown"))
        self.stage.expect("P77", counted == stats["offered"] and not (command in ("flush", "close") and stats["pending"]), "wrong counts", command, stats)
        return stats

    def compare_with_replay(self):
        stats, rows = self.stats, [row for row in self.stage.record["replay"] if row[1] == self.source]
        redated = sum(row[0] // WINDOW_MS != row[6] for row in rows)
        self.stage.expect("P76", max(Counter(row[4] for row in rows).values(), default=1) == 1, "an event counts twice", self.source)
        self.stage.expect("P77", 0 <= len(rows) - stats["saved"] <= stats["unknown"] and 0 <= redated - stats["redated"] <= stats["unknown"],
                          "the counts differ from the replay", stats, len(rows), redated)


@drill
def client(stage):
    """Applications record bad events and bad regions, and far more than their buffers hold while no node answers."""
    stage.found()
    stage.ask("n1", "PUT", "/v1/regions", json.dumps({"regions": REGIONS, "fixed": True}))
    stage.begin()
    app = Application(stage, "java-app", 2**21)
    for command in ("record 1000 rare", "invalid", "flush", "record 3000 rare forbidden constant"):
        app.do(command)
    stats = app.do("flush")
    stage.expect("P78", (stats["saved"], stats["refused"], stats["invalid"]) == (3000, 1000, 6), "a bad region cost other events", stats)
    for sign in (SIGKILL, SIGSTOP, SIGKILL, SIGSTOP):
        app.do("record 20000 rare constant")
        stage.outage(stage.pick(stage.rng.choice([1, 2])), sign, 1, 3)
        app.do("record 20000 rare constant")
        stage.expect("P76", app.do("flush")["unknown"] == 0, "events are in doubt after a short outage", app.stats)
        stage.settle()
    tight = Application(stage, "java-tight", 2**25, heap="100m")  # The README allows twice the buffer, and the compiler needs some.
    tight.do("flush")
    stage.send(stage.nodes, SIGSTOP)
    stage.expect("P77", app.do("record 400000 rare")["dropped"] > 0, "the buffer has no bound", app.stats)
    tight.do("record 6000000 rare")
    tight.process.kill()
    tight.process.wait()
    stage.send(stage.nodes, SIGCONT)
    app.do("flush")
    stage.settle()
    stage.send(stage.nodes, SIGSTOP)
    app.do("record 100 rare")
    app.do("close")
    app.do("record 1 rare")
    stage.send(stage.nodes, SIGCONT)
    stage.settle()
    stage.end()
    app.compare_with_replay()


@drill
def bridge(stage):
    """Two bridges are killed and paused, as in run.py, while nodes crash and the broker pauses."""
    stage.found(secure=True)
    stage.begin()
    topic = Topic(stage, stage.load, stage.dir.parent)
    topic.start()
    for _ in range(2):
        stage.wait(8, 10)
        stage.restart(*stage.pick(stage.rng.choice([1, 3])))
        topic.processes[1].send_signal(SIGSTOP)
        stage.wait(5, 14)
        topic.processes[1].send_signal(SIGCONT)
    stage.load.quiet.set()
    for sender in stage.load.senders:
        sender.join(PATIENCE)
    topic.catch_up()
    topic.close()


@drill
def library(stage):
    """The summary library, and `magpie fold`."""
    done = subprocess.run(java("Library.java", stage.rng.getrandbits(60)), capture_output=True, text=True)
    for line in [*done.stdout.splitlines(), done.stderr if done.returncode else "ok"]:
        stage.expect("P90", line == "ok", "the library is wrong", line)
    rows = defaultdict(list)
    for event in client_file(stage.dir / "events.csv", stage.rng, 60, 5000):
        rows[event[0] // 20_000].append((*event, 0, event[0] // 20_000))
    for options in (["--spread", 1], ["--spread", 256, "--counter-tree", "chain", "--latency-tree", "balanced"], []):
        results = list(map(json.loads, magpie("fold", stage.dir / "events.csv", "--window", "20s", *options).stdout.splitlines()))
        stage.expect("P89", [result["window"] for result in results] == sorted(rows), "wrong windows", options)
        stage.record["findings"] += [("P89", case) for result in results for case in all_cases(result, Truth(rows[result["window"]], 20_000))]


def java_processes():
    return subprocess.run(["pgrep", "-a", "-r", "R,S,D,T", "java"], capture_output=True, text=True).stdout.splitlines()


@drill
def commands(stage):
    """The exit statuses of the commands, `cluster start` after the loss of a node's folder, and what `demo` leaves behind."""
    def exits(due, *command):
        done = magpie(*command)
        stage.expect("P88", done.returncode == due, "wrong exit status", command, done.returncode, done.stderr[-300:])
        return done

    for sign in (None, SIGINT, SIGTERM, SIGKILL):
        (scratch := stage.dir / f"demo-{sign}").mkdir()
        demo = subprocess.Popen([MAGPIE, "demo", "--rate", "1k", *["--duration", "3s"] * (not sign)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
                                env={**os.environ, "TMPDIR": str(scratch), "MAGPIE_JAVA_OPTS": f"-Djava.io.tmpdir={scratch}"})
        if sign:
            stage.until(lambda: list(scratch.rglob("identity")), "the demo's nodes")
            stage.wait(0, 8)
            demo.send_signal(sign)
        demo.wait(PATIENCE)
        clean = stage.within(20, lambda: not java_processes() and not list(scratch.iterdir()))
        stage.expect("P91", clean, "the demo left something", sign, java_processes(), list(scratch.iterdir()))

    local = Cluster(stage.dir / "local", stage.rng, stage.record, own_network=True)
    local.start("--secure", "--window", "1s", "--retention", "forever")
    use_secrets(local.dir / "secrets")
    url = ("--url", local.nodes["n3"]["url"])
    first = now_ms() // WINDOW_MS
    saved = json.loads(exits(0, "load", *url, "--rate", "2k", "--sources", 8, "--duration", "4s").stdout.splitlines()[-1])["saved"]
    span = (*url, "--from", first, "--to", now_ms() // WINDOW_MS)
    time.sleep(3)
    local.settle()
    exits(0, "verify", *span)
    for command in ("verify", "replay"):
        exits(1, command, *url, "--from", first, "--to", first + 10**4)
        exits(1, command, "--url", "https://127.0.0.1:9", "--from", first, "--to", first)
    for usage in (["nothing"], ["replay"], ["verify", "--from", "x"], ["load", *url, "--rate", "-5"], ["give-up", "n1", *url], ["fold", "--window", "0s", "x"]):
        exits(2, *usage)
    with open("/dev/full", "w") as full:
        status = subprocess.run([MAGPIE, "replay", *map(str, span)], stdout=full, stderr=subprocess.DEVNULL).returncode
        stage.expect("P88", status == 1, "a replay to a full disk did not fail", status)
    magpie("regions", "fix", "other", *url)
    exits(1, "load", *url, "--rate", "100", "--sources", 1, "--duration", "1s")

    for lost in (None, "n2", "n1"):
        local.send([lost or "n3"], SIGKILL)
        if lost:
            shutil.rmtree(local.dir / lost)
        try:
            local.start()
            back = len(local.nodes) == 3 and all(url.startswith("https") for url in local.urls())
            back = back and not local.settle() and len({json.dumps(local.status(node)["settings"]) for node in local.nodes}) == 1
        except Stuck as stuck:
            back = not stage.note(str(stuck)) and False
        if not stage.expect("P91", back, "`cluster start` did not bring back the same cluster", lost, local.urls()):
            return
    stage.expect("P88", len(exits(0, "replay", *span).stdout.splitlines()) == saved + 1, "the replay is not whole")
    exits(0, "cluster", "stop", "--dir", local.dir)
    stage.expect("P91", not java_processes(), "`cluster stop` left a node", java_processes())


class Browser:
    """One page of a headless Chromium, through its debugging pipe."""

    def __init__(self, url, folder):
        command = 'exec chromium --headless --no-sandbox --window-size=1400,1000 --remote-debugging-pipe --user-data-dir="$0" 3<&0 4>&1 >/dev/null 2>&1'
        self.process, self.calls = subprocess.Popen(["sh", "-c", command, folder], stdin=subprocess.PIPE, stdout=subprocess.PIPE), 0
        page = self.order("Target.createTarget", url=url)["targetId"]
        self.session = self.order("Target.attachToTarget", targetId=page, flatten=True)["sessionId"]

    def order(self, method, session=None, **params):
        self.calls += 1
        self.process.stdin.write(json.dumps({"id": self.calls, "method": method, "params": params, **({"sessionId": session} if session else {})}).encode() + b"\0")
        self.process.stdin.flush()
        while (answer := json.loads(b"".join(iter(lambda: self.process.stdout.read(1) or b"\0", b"\0")))).get("id") != self.calls:
            pass
        return answer.get("result", {})

    def value(self, expression):
        return self.order("Runtime.evaluate", self.session, expression=expression).get("result", {}).get("value") or ""

    def text(self):
        return self.value("document.body.innerText")

    def expect_mark(self, stage, in_title, banner, seconds):
        marked = stage.within(seconds, lambda: in_title in self.value("document.title").lower() and banner in self.text())
        stage.expect("P54", marked, f"the page does not say {banner}", self.value("document.title"), self.text()[:400])


@drill
def dashboard(stage):
    """A real browser watches results that are redated, delayed and partial, and then a cluster that is gone."""
    for node in ("n1", "n2", "n3"):
        stage.add(node, roles=["voter", "storage", "ingest", "api"])
    stage.add("n4", hidden=True, roles=WITHOUT_DATA)
    stage.found()
    stage.begin()  # A tenth of its events have odd times.
    browser = Browser(stage.url("n1"), stage.dir / "browser")
    browser.expect_mark(stage, "redated", "Heavily redated", 40)
    stage.send(["n4"], SIGSTOP)
    browser.expect_mark(stage, "delayed", "Delayed:", 10)
    stage.send(["n4"], SIGCONT)
    stage.settle()
    stage.kill()
    browser.expect_mark(stage, "disconnected", "Connection lost", 20)
    stage.start()
    stage.settle()
    browser.process.kill()


@drill
def dashboard_in_part(stage):
    """A real browser opens a result that lacks some shards, but not all."""
    stage.common["cluster.partial_after"] = stage.record["partial_after"] = "1s"
    for node in ("n1", "n2", "n3"):
        stage.add(node, failure_timeout="4s")
    stage.found()
    stage.begin()
    stage.outage(stage.pick(but=stage.publisher()), SIGSTOP, 3, 3.5)
    stage.settle()
    results = map(json.loads, stage.ask("n1", "GET", f"/v1/windows?from={stage.record['first']}&to={2**40}")[1].splitlines())
    window = next(result["window"] for result in results if result["missing_shards"] and result["events"])
    browser = Browser(f"{stage.url('n1')}/#at={window}", stage.dir / "browser")
    browser.expect_mark(stage, "partial", "shards are missing", 40)
    row = stage.within(10, lambda: re.search(r"(?s)\bhot\b.{40}", browser.text()))
    stage.expect("P54", row and "exact" not in row[0], "the count of a partial result is called exact", row and row[0])
    browser.process.kill()
