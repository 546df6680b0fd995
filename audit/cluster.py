"""A local cluster, known only through `magpie`, cluster.json and HTTP, and the faults that hit it."""

import json
import os
import re
import shutil
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

from wire import call, use_secrets

MAGPIE = str(Path(__file__).resolve().parent.parent / "magpie")
PATIENCE = 120  # Seconds after which "slow" counts as "never".


class Stuck(Exception):
    """The cluster did not come back by itself."""


class Cluster:
    def __init__(self, folder, rng, record, own_network):
        self.dir, self.rng, self.record, self.own_network = folder, rng, record, own_network
        self.nodes, self.voters, self.guests = {}, ["n1", "n2", "n3"], []  # Guests are URLs that cluster.json lacks.
        self.ancient = rng.choice(["n1", "n2", "n3"])  # Its disk is copied before the first event.
        self.preload = {}
        if shutil.which("cc"):
            self.preload["LD_PRELOAD"] = library = str(folder.parent / "preload.so")
            subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("preload.c"), "-ldl"], check=True)

    def can(self, fault):
        return {"cut": self.preload and self.own_network, "clock": self.preload}.get(fault.split("-")[0], True)

    def start(self, *options):
        done = subprocess.run([MAGPIE, "cluster", "start", "--dir", self.dir, *options], env={**os.environ, **self.preload},
                              capture_output=True, text=True, errors="replace")
        self.refresh()
        if done.returncode:
            raise Stuck(f"cluster start exited with {done.returncode}: {done.stderr[-700:]}")

    def found(self, *options):
        """The first start. Then the nodes get standbys of every kind, which takes a second one."""
        self.start(*options)
        if "--secure" in options:
            use_secrets(self.dir / "secrets")
        for node, kind in zip(self.pick(len(self.nodes)), ["follow", "early", "replay", "early", "follow"]):
            config = self.dir / node / "node.toml"
            config.write_text(re.sub(r'(?m)^standby = .*', f'standby = "{kind}"', config.read_text()))
        self.send(self.nodes, signal.SIGKILL)
        self.start()

    def refresh(self):
        if (self.dir / "cluster.json").exists():
            self.nodes = {n["id"]: n for n in json.loads((self.dir / "cluster.json").read_text())["nodes"]}

    def urls(self):
        return [n["url"] for n in self.nodes.values()] + self.guests

    def alive(self, node):
        try:
            return bytes(self.dir) in Path(f"/proc/{self.nodes[node]['pid']}/cmdline").read_bytes()
        except OSError:
            return False

    def threads(self, node):
        """The state of each thread, as a letter."""
        states = set()
        try:
            for task in list(Path(f"/proc/{self.nodes[node]['pid']}/task").iterdir()):
                states.add((task / "stat").read_text().rsplit(")", 1)[1].split()[0])
        except (FileNotFoundError, ProcessLookupError):
            return {"?"} if Path(f"/proc/{self.nodes[node]['pid']}").exists() else set()
        return states

    def send(self, nodes, sign):
        """Signals the nodes, and returns when the signal has had its effect."""
        nodes = [n for n in nodes if self.alive(n)]
        for node in nodes:
            os.kill(self.nodes[node]["pid"], sign)
        if sign != signal.SIGCONT:
            goal = {"T", "Z"} if sign == signal.SIGSTOP else {"Z"}
            self.until(lambda: all(self.threads(n) <= goal for n in nodes), f"{sign.name} of {nodes}", 0.02)

    def until(self, condition, what, step=0.3):
        deadline = time.time() + PATIENCE
        while not condition():
            if time.time() > deadline:
                waits = {n: (self.status(n) or {}).get("waiting_for") for n in self.nodes}
                raise Stuck(f"waited {PATIENCE} s for {what}; the nodes wait for {waits}")
            time.sleep(step)

    def status(self, node):
        code, body, _ = call(self.nodes[node]["url"], "GET", "/v1/status")
        return json.loads(body) if code == 200 else None

    def settle(self, asked=None, members=None):
        """Waits until every node says that all are up and repaired, and results have caught up."""
        asked = asked or list(self.nodes)
        window = int(time.time() * 1000) // self.record["window_ms"] - 1

        def well(status):
            return (status and status["ready"] and (status["latest_window"] or 0) >= window
                    and all(n["up"] and n["short_segments"] == 0 for n in status["nodes"])
                    and {n["id"] for n in status["nodes"]} == set(members or self.nodes))

        def all_well():
            for node in asked:
                if not self.alive(node):
                    raise Stuck(f"{node} exited by itself")
            return all(well(self.status(n)) for n in asked)

        self.until(all_well, "repair and new results")

    def publisher(self):
        named = [(self.status(n) or {}).get("publisher") for n in self.nodes]
        return next((n for n in named if n), "n1")

    def pick(self, count=1, but=None):
        return self.rng.sample([n for n in self.nodes if n != but], count)

    def wait(self, least, most):
        time.sleep(self.rng.uniform(least, most))

    def note(self, text):
        self.record["faults"][-1]["steps"].append(f"{time.time():.2f} {text}")

    def outage(self, nodes, sign, least, most):
        self.note(f"{sign.name} {' '.join(nodes)}")
        self.send(nodes, sign)
        began = time.time()
        self.wait(least, most)
        self.record["down"].append((began, time.time()))
        if len(self.nodes) - len(nodes) == 1:
            self.record["alone"].append((began, time.time()))
        self.note("back")
        if sign == signal.SIGSTOP:
            self.send(nodes, signal.SIGCONT)
        else:
            self.start()

    def data(self, node):
        return Path(self.nodes[node]["data_dir"])

    def snapshot(self, node, name):
        self.send([node], signal.SIGSTOP)
        subprocess.run(["cp", "-a", self.data(node), self.dir.parent / name], check=True)
        self.send([node], signal.SIGCONT)

    def spoil(self, node, disk):
        self.note(f"{disk} disk on {node}")
        if disk in ("damaged", "rotten"):
            self.damage(node, disk == "rotten")
        else:
            shutil.rmtree(self.data(node))
        if disk == "old":
            (self.dir.parent / "old").rename(self.data(node))
        elif disk == "ancient":
            shutil.copytree(self.dir.parent / "ancient", self.data(node))

    def disk_fault(self, disk, everyone=False):
        victim = self.ancient if disk == "ancient" else self.rng.choice([self.publisher(), *self.pick()])
        if disk == "old":
            self.snapshot(victim, disk)
            self.wait(3, 6)
        self.send(self.nodes if everyone else [victim], signal.SIGKILL)
        self.spoil(victim, disk)
        self.start()

    def last_copy(self, disk):
        """One node misses some writes and a second forgets them. Both return while a third is paused."""
        laggard, victim, keeper = self.pick(3)
        if disk == "old":
            self.snapshot(victim, disk)
        self.note(f"SIGKILL {laggard}; later SIGSTOP {keeper} and SIGKILL {victim}")
        self.send([laggard], signal.SIGKILL)
        self.wait(4, 6)
        self.send([keeper], signal.SIGSTOP)
        self.send([victim], signal.SIGKILL)
        self.spoil(victim, disk)
        threading.Timer(12, self.send, ([keeper], signal.SIGCONT)).start()
        self.start()

    def damage(self, node, logs_only):
        """Harms a third of all files, or only the logs of data, which leaves a store that may still open."""
        for file in sorted(f for f in self.data(node).rglob("*") if f.is_file() and f.stat().st_size):
            is_log = re.fullmatch(r"\w+\.txn|\w+\.data|\d+\.entries|log\.\w+", file.name)
            if file.name == "ballast" or self.rng.random() > ((0.6 if is_log else 0) if logs_only else 0.3):
                continue
            content = bytearray(file.read_bytes())
            used = max(1, len(content.rstrip(b"\0")))
            how = self.rng.choice(["flip", "flip", "zero", "truncate", "delete"])
            at = self.rng.randrange(used)
            if how == "flip":
                for place in {at, *(self.rng.randrange(used) for _ in range(used // 50_000))}:
                    content[place] ^= 1 << self.rng.randrange(8)
            elif how == "zero":
                content[at:at + 4096] = bytes(len(content[at:at + 4096]))
            elif how == "truncate":
                del content[at:]
            file.unlink() if how == "delete" else file.write_bytes(content)
            self.note(f"{how} at {at} in {file.relative_to(self.data(node))}")

    def gid(self, node):
        return os.stat(f"/proc/{self.nodes[node]['pid']}").st_gid

    def ports(self, node):
        own = (self.dir / node / "node.toml").read_text().split("\n[")[0]
        return ", ".join(re.findall(r"^\w*port = (\d+)", own, re.M))

    def partition(self, side, others=None, both_ways=True):
        """Drops every packet of connections between two sets of nodes. Clients still reach all."""
        others = others or [n for n in self.nodes if n not in side]
        assert len(set(map(self.gid, self.nodes))) == len(self.nodes), "two nodes share a group id"
        pairs = [(a, b) for a in side for b in others]
        pairs += [(b, a) for a, b in pairs] if both_ways else []
        marks = "".join(f"meta skgid {self.gid(a)} tcp dport {{ {self.ports(b)} }} ct mark set 1\n" for a, b in pairs)
        rules = (f"table inet cut {{\nchain out {{\ntype filter hook output priority 0\n{marks}}}\n"
                 "chain in {\ntype filter hook input priority 0\nct mark 1 counter drop\n}\n}\n")
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        self.note(f"cut {' '.join(side)} {'from' if both_ways else 'dialling'} {' '.join(others)}")
        self.wait(5, 9)
        listed = subprocess.check_output(["nft", "list", "table", "inet", "cut"], text=True)
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
        dropped = int(re.search(r"packets (\d+)", listed)[1])
        assert dropped, "the partition dropped nothing"
        self.note(f"healed after {dropped} dropped packets")

    def set_clock(self, node, seconds):
        self.note(f"clock of {node} at {seconds:+} s")
        with open(self.dir / node / "node.toml.clock", "r+b") as file:
            file.write(struct.pack("l", seconds))

    def wrong_clock(self, offsets, everyone):
        """The publisher's clock leaps, and is still wrong when it, or every node, crashes and returns."""
        node = self.publisher()
        self.set_clock(node, self.rng.choice(offsets))
        self.wait(3, 5)
        self.outage(list(self.nodes) if everyone else [node], signal.SIGKILL, 0, 1)
        self.settle()
        self.wait(2, 3)
        self.set_clock(node, 0)

    def flap(self):
        for _ in range(5):
            self.outage([self.rng.choice([self.publisher(), *self.pick()])], signal.SIGSTOP, 0.4, 1.6)
            self.wait(0, 0.7)

    def at_close(self):
        """Owners fall silent around a seal: too briefly for a takeover, just long enough, or for longer."""
        for _ in range(8):
            node, length = self.pick(), self.record["window_ms"] / 1000
            time.sleep((0.5 + self.rng.uniform(-0.05, 0.06) - time.time()) % length)
            self.outage(node, signal.SIGSTOP, *self.rng.choice([(0.2, 0.6), (0.6, 1), (1, 3)]))
            self.wait(0.5, 2)

    def cascade(self):
        """A second node dies while it may be taking over from the first."""
        first = self.publisher()
        self.note(f"SIGKILL {first}")
        self.send([first], signal.SIGKILL)
        self.wait(0.3, 1.5)
        self.outage([first, *self.pick(but=first)], signal.SIGKILL, 2, 4)

    def stop_and_start(self):
        self.note("cluster stop")
        done = subprocess.run([MAGPIE, "cluster", "stop", "--dir", self.dir], capture_output=True)
        if done.returncode or any(map(self.alive, self.nodes)):
            raise Stuck(f"cluster stop exited with {done.returncode}, or left a node running")
        self.start()


KILL, STOP, TERM = signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM
FAULTS = {
    "kill": lambda c: c.outage(c.pick(), KILL, 0, 4),
    "kill-publisher": lambda c: c.outage([c.publisher()], KILL, 0, 4),
    "kill-two": lambda c: c.outage(c.pick(2, but=c.publisher()), KILL, 6, 9),
    "cascade": Cluster.cascade,
    "pause-publisher": lambda c: c.outage([c.publisher()], STOP, 2, 9),
    "pause-two": lambda c: c.outage(c.pick(2, but=c.publisher()), STOP, 6, 9),
    "pause-all-but-one": lambda c: c.outage(c.pick(len(c.nodes) - 1), STOP, 4, 13),
    "flap": Cluster.flap,
    "at-close": Cluster.at_close,
    "clean-stop": lambda c: c.outage(c.pick(), TERM, 0, 2),
    "stop-all": Cluster.stop_and_start,
    "crash-all": lambda c: c.outage(list(c.nodes), KILL, 0, 10),
    "wiped": lambda c: c.disk_fault("wiped"),
    "old": lambda c: c.disk_fault("old"),
    "damaged": lambda c: c.disk_fault("damaged"),
    "ancient": lambda c: c.disk_fault("ancient"),
    "rotten": lambda c: c.disk_fault("rotten"),
    "last-copy-old": lambda c: c.last_copy("old"),
    "last-copy-wiped": lambda c: c.last_copy("wiped"),
    "last-copy-rotten": lambda c: c.last_copy("rotten"),
    "crash-all-wiped": lambda c: c.disk_fault("wiped", everyone=True),
    "crash-all-old": lambda c: c.disk_fault("old", everyone=True),
    "crash-all-damaged": lambda c: c.disk_fault("damaged", everyone=True),
    "clock-fast": lambda c: c.wrong_clock([30, 7200, 40 * 86_400], everyone=False),
    "clock-slow": lambda c: c.wrong_clock([-30, -7200, -40 * 86_400], everyone=False),
    "clock-weeks-slow": lambda c: c.wrong_clock([-40 * 86_400], everyone=False),  # Before the certificates were made.
    "clock-fast-crash-all": lambda c: c.wrong_clock([30, 7200, 40 * 86_400], everyone=True),
    "add-node": lambda c: c.start("--nodes", str(len(c.nodes) + 1)),
    "cut-publisher": lambda c: c.partition([c.publisher()]),
    "cut-minority": lambda c: c.partition(c.pick((len(c.nodes) - 1) // 2)),
    "cut-one-link": lambda c: c.partition([p := c.publisher()], c.pick(but=p)),
    "cut-outgoing": lambda c: c.partition(c.pick(), both_ways=False),
}
