"""What a drill works with: nodes that it configures and starts one by one, recorded traffic, and a list of findings."""

import json
import os
import shutil
import subprocess
import time
from contextlib import contextmanager
from signal import SIGCONT, SIGKILL

import traffic
from cluster import MAGPIE, PATIENCE, Cluster
from judges import answers, sightings, unless
from run import fetch, magpie
from wire import call, use_secrets
from withdrawals import withdrawer

DRILLS = {}
PORTS = ("port", "peer_port", "storage_port", "metadata_port", "quorum_port", "election_port")
WINDOW_MS, PROMPT_S = 1000, 11
WITHOUT_DATA = ["shard", "ingest", "api"]


def drill(function):
    DRILLS[function.__name__.replace("_", "-")] = function
    return function


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {toml(each)}" for key, each in value.items()) + " }"
    return "[" + ", ".join(map(toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


def address_of(node):
    """Each drill has a network of its own, so a node's number can fix its ports."""
    return {"id": node, "host": "127.0.0.1", **{key: 7400 + int(node[1:]) + 100 * i for i, key in enumerate(PORTS)}}


def voters(*nodes):
    return list(map(address_of, nodes))


class Stage(Cluster):
    def __init__(self, folder, rng, record):
        folder.mkdir()
        super().__init__(folder, rng, record, own_network=True)
        self.settings, self.hidden, self.processes = {}, set(), {}  # The traffic does not use hidden nodes.
        self.common = {"voters": voters("n1", "n2", "n3"), "cluster.window": f"{WINDOW_MS}ms"}
        self.launchers = {}  # For nodes that run another release.
        self.secure, self.load = False, None
        self.java_options = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"  # In short lives the optimising compiler only costs.

    def urls(self):
        return [node["url"] for name, node in list(self.nodes.items()) if name not in self.hidden]

    def url(self, node):
        return f"{'https' if self.secure else 'http'}://127.0.0.1:{address_of(node)['port']}"

    def add(self, node, hidden=False, **settings):
        """Writes the node's file. In a key, two underscores stand for a dot, and None leaves the key out."""
        self.settings[node] = {**address_of(node), "machine": node, "data_dir": "data", **self.common}
        if self.secure:
            files = {"ca": "ca.pem", "certificate": f"{node}.pem", "key": f"{node}.key", "tokens": "tokens.toml"}
            self.settings[node]["security"] = {key: f"../secrets/{file}" for key, file in files.items()}
        self.settings[node].update({key.replace("__", "."): value for key, value in settings.items()})
        (self.dir / node).mkdir(exist_ok=True)
        lines = [f"{key} = {toml(value)}\n" for key, value in self.settings[node].items() if value is not None]
        (self.dir / node / "node.toml").write_text("".join(lines))
        if hidden:
            self.hidden.add(node)
        self.nodes.setdefault(node, {"id": node, "url": self.url(node), "pid": 0, "data_dir": self.dir / node / "data"})

    def found(self, count=3, secure=False, **common):
        """Adds whichever of the first nodes the drill has not added itself, and starts all."""
        self.common.update({key.replace("__", "."): value for key, value in common.items()})
        names = [f"n{i + 1}" for i in range(count)]
        if secure:
            self.secure = True
            magpie("secrets", "--dir", self.dir / "secrets", *(f"{node}=127.0.0.1" for node in names))
            use_secrets(self.dir / "secrets")
        for node in names:
            if node not in self.nodes:
                self.add(node)
        self.start()
        self.settle()

    def start(self, *nodes):
        """Starts these nodes, or all that are down, and does not wait for them."""
        for node in nodes or list(self.nodes):
            if not self.alive(node):
                with open(self.dir / node / "node.log", "a") as log:
                    self.processes[node] = process = subprocess.Popen(
                        [self.launchers.get(node, MAGPIE), "node", "--config", self.dir / node / "node.toml"], stdout=log, stderr=log,
                        env={**os.environ, **self.preload, "MAGPIE_JAVA_OPTS": self.java_options})
                self.nodes[node]["pid"] = process.pid
                self.note(f"start {node}")

    def alive(self, node):
        return node in self.processes and self.processes[node].poll() is None

    def kill(self, *nodes):
        self.note(f"SIGKILL {' '.join(nodes) or 'all'}")
        self.send(nodes or list(self.nodes), SIGKILL)

    def restart(self, *nodes):
        self.kill(*nodes)
        self.start(*nodes)
        self.settle()

    def settle(self, asked=None, members=None):
        super().settle(asked, members)
        self.note("all is well")

    def within(self, seconds, condition):
        deadline = time.monotonic() + seconds
        while not (met := condition()) and time.monotonic() < deadline:
            time.sleep(0.2)
        return met

    def is_refused(self, node, seconds=25):
        """Starts the node, and says whether it exits with a failure in that time."""
        self.start(node)
        self.within(seconds, lambda: not self.alive(node))
        self.note(f"{node} has the exit status {self.processes[node].poll()}")
        return bool(self.processes[node].poll())

    def give_disk(self, node, folder):
        shutil.rmtree(self.data(node), ignore_errors=True)
        shutil.copytree(folder, self.data(node))
        self.note(f"{node} gets the disk {folder.name}")

    def ask(self, node, method, path, body=None, **options):
        status, answer, _ = call(self.url(node), method, path, body, **{"timeout": 30, **options})
        if method != "GET":
            self.note(f"{method} {path[:80]} at {node} gave {status} {answer[:200]!r}")
        return status, answer

    @contextmanager
    def dropping(self, *rules):
        table = "".join(f"{rule} drop\n" for rule in rules)
        self.note(f"drop {rules}")
        subprocess.run(["nft", "-f", "-"], text=True, check=True,
                       input=f"table inet drill {{\nchain out {{\ntype filter hook output priority 0\n{table}}}\n}}\n")
        try:
            yield
        finally:
            subprocess.run(["nft", "delete", "table", "inet", "drill"], check=True)
            self.note("the network is mended")

    def expect(self, promise, right, complaint, *about):
        self.record["findings"].append((promise, unless(right, complaint, *about)))
        return right

    @contextmanager
    def unharmed(self, promise, what):
        """Meanwhile the ordinary senders must not be refused, and receipts and complete results must be prompt."""
        began = time.time()
        yield
        self.record["unharmed"].append((promise, what, began, time.time()))

    def begin(self, senders=True):
        """Starts the recorded traffic, or only its readers."""
        self.load = load = traffic.Traffic(self, self.record, self.rng.random())
        self.record["first"] = json.loads(fetch(self, self.urls()[0], f"/v1/windows?from=0&to={2**40}").splitlines()[0])["window"]
        load.rest = 2
        if senders:
            for index in range(12):
                load.spawn(load.senders, load.sender, f"api-{index}", "s", 0)
            load.spawn(load.senders, load.repeater)
            load.spawn(load.senders, load.walker)
            load.spawn(load.senders, lambda rng: withdrawer(rng, load, "withdrawer-0"))
        load.watch()
        time.sleep(4)

    def end(self, whole_replay=True):
        """Ends the traffic, and takes the last word: every result from every node, and the whole replay."""
        load, record = self.load, self.record
        self.send(self.nodes, SIGCONT)
        load.quiet.set()
        self.within(PATIENCE / 2, lambda: not any(sender.is_alive() for sender in load.senders))
        time.sleep(max(3, record["window_ms"] / 1000))  # An event may count in the next window.
        load.over.set()
        for thread in load.senders + load.readers:
            thread.join()
        first, last = record["first"], traffic.now_ms() // record["window_ms"]
        urls = [self.url(node) for node in self.nodes if self.alive(node) and node not in self.hidden]
        for url in urls:
            fetch(self, url, f"/v1/windows/{last}")
            self.until(lambda: load.read(url, "range", f"/v1/windows?from={first}&to={last}", (first, last), PATIENCE)[0] == 200, "all results")
        record["results"] = {json.loads(line)["window"]: line for line in record["reads"][-1]["body"].splitlines()}
        if not whole_replay:
            return
        record["replay_text"] = fetch(self, urls[0], f"/v1/replay?from={first}&to={last}")
        record["replay"] = traffic.parse_replay(record["replay_text"])
        record["replays"] = [{"url": r["url"], "asked": r["asked"], "rows": traffic.parse_replay(r["body"])}
                             for r in record["reads"] if r["kind"] == "replay" and r["status"] == 200]


def harm_done(record):
    """Judges the spans that `Stage.unharmed` has marked."""
    shown = {}
    for window, _, when, _ in sightings(record):
        shown[window] = min(when, shown.get(window, when))
    for promise, what, began, ended in record["unharmed"]:
        for result in map(json.loads, record["results"].values()):
            if began < (end := result["end_ms"] / 1000) < ended:
                late = shown[result["window"]] - end
                yield promise, unless(result["status"] == "complete" and late < PROMPT_S, f"a partial or late result under {what}",
                                      result["window"], result["status"], late)
        for batch in record["batches"]:
            if batch["id"][0].startswith("api-") and batch["attempts"] and began < (sent := batch["attempts"][0]["began"]) < ended:
                waited = min((a["ended"] for a in answers(batch, 200)), default=float("inf")) - sent
                refusals = [a["body"] for a in answers(batch, 429) if a["ended"] < ended]
                yield promise, unless(waited < PROMPT_S and not refusals, f"a light sender waited or was refused under {what}",
                                      batch["id"], waited, refusals[:1])
