"""A real Kafka topic, fed in transactions and read by two bridges that are killed and paused. And its judge."""

import json
import re
import signal
import subprocess
from collections import Counter
from pathlib import Path

from cluster import MAGPIE
from judges import judge, unless
from traffic import FICKLE, FIELDS, draw, now_ms
from wire import free_ports

HERE = Path(__file__).resolve().parent / "kafka"
BROKER = """process.roles=broker,controller
node.id=1
listeners=PLAINTEXT://127.0.0.1:{0},CONTROLLER://127.0.0.1:{1}
controller.listener.names=CONTROLLER
controller.quorum.voters=1@127.0.0.1:{1}
log.dirs={2}
offsets.topic.replication.factor=1
offsets.topic.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.num.partitions=1
transaction.state.log.min.isr=1
group.initial.rebalance.delay.ms=0
"""


def find_jars(root):
    """Maven may need the network, so this comes before a run has its own."""
    subprocess.run(["mvn", "-B", "-q", "-f", HERE / "pom.xml", "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath",
                    f"-Dmdep.outputFile={root / 'kafka.classpath'}"], check=True, stdout=2)


class Topic:
    def __init__(self, cluster, load, folder):
        self.cluster, self.load, self.folder, self.processes = cluster, load, folder, []
        self.record = cluster.record["kafka"] = {"committed": [], "bad": 0, "exits": [], "blows": 0, "counts": None, "dead": []}
        self.log = open(folder / "kafka.log", "a")

    def run(self, *command, **options):
        self.processes.append(subprocess.Popen(command, **{"stdout": self.log, "stderr": self.log, **options}))
        return self.processes[-1]

    def start(self):
        port, config = free_ports(2), self.folder / "broker.properties"
        config.write_text(BROKER.format(port, port + 1, self.folder / "broker"))
        java = ("java", "-Xmx512m", "-cp", (self.folder.parent / "kafka.classpath").read_text())
        self.run(*java, "kafka.tools.StorageTool", "format", "-t", "AAAAAAAAAAAAAAAAAAAAAg", "-c", config).wait()
        self.run(*java, "kafka.Kafka", config)
        self.bridge = (MAGPIE, "bridge", "kafka", "--bootstrap-server", f"127.0.0.1:{port}", "--topic", "requests")
        self.feed = self.run(*java, HERE / "Feed.java", f"127.0.0.1:{port}", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.transact([], "commit")
        self.load.spawn(self.load.senders, self.produce)
        self.load.spawn(self.load.senders, self.torment)

    def transact(self, lines, end):
        print(*lines, end, sep="\n", file=self.feed.stdin, flush=True)
        assert self.feed.stdout.readline() == end + "\n", "Kafka failed"

    def produce(self, rng):
        while not self.load.quiet.wait(0.1):
            events = [draw(rng, now_ms(), f"kafka:requests:{rng.randrange(4)}") for _ in range(rng.choice([1, 10, 60]))]
            events += events[:rng.choice([0, 2])]
            if self.load.fickle.is_set() and rng.random() < 0.3:
                events += [(*event[:3], FICKLE, rng.getrandbits(40)) for event in events[:3]]
            bad = rng.sample(["0 {", "1 []", '2 {"time_ms": 1}', "3 "], rng.choice([0, 0, 0, 2]))
            lines = [f"{e[1][-1]} {json.dumps(dict(zip(FIELDS, (e[0], *e[2:]))))}" for e in events] + bad
            self.transact(rng.sample(lines, len(lines)), end := rng.choice(["commit"] * 5 + ["abort"]))
            if end == "commit":
                self.record["committed"] += events
                self.record["bad"] += len(bad)

    def torment(self, rng):
        """A long pause outlasts the bridge's session, so it wakes up replaced."""
        def launch():
            return self.run(*self.bridge, "--url", ",".join(n["url"] for n in self.cluster.nodes.values()),
                            "--token-file", self.cluster.dir / "secrets/ingest.token", "--dead-letter-topic", "dead", "--since", "earliest")

        bridges = [launch(), launch()]
        while not self.load.quiet.wait(rng.uniform(6, 14)):
            self.record["exits"] += [b.returncode for b in bridges if b.poll() is not None]
            victim, sign = rng.choice(bridges), rng.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP, signal.SIGSTOP])
            victim.send_signal(sign)
            self.record["blows"] += 1
            if sign == signal.SIGSTOP:
                self.load.quiet.wait(rng.choice([3, 16]))
                victim.send_signal(signal.SIGCONT)
            else:
                bridges[bridges.index(victim)] = launch()

    def catch_up(self):
        def done():
            lines = subprocess.run([*self.bridge, "--counts"], capture_output=True).stdout.splitlines()
            self.record["counts"] = json.loads(lines[-1]) if lines else {}
            return sum(self.record["counts"].values()) >= len(self.record["committed"]) + self.record["bad"]
        self.cluster.until(done, "the bridges to catch up")
        print("dead", file=self.feed.stdin, flush=True)
        for line in iter(self.feed.stdout.readline, "dead\n"):
            partition, value = re.fullmatch(r"requests-(\d)@\d+ (.*)\n", line).groups()
            if '"merchant"' in value:
                time_ms, *rest = map(json.loads(value).get, FIELDS)
                self.record["dead"].append((time_ms, f"kafka:requests:{partition}", *rest))

    def close(self):
        for process in self.processes:
            process.kill()


@judge
def kafka(record):
    """Each committed record is saved once or set aside for its region, never both, and no aborted one. The bridges' counts are exact, and none exits."""
    if topic := record["kafka"]:
        sent, found = Counter(topic["committed"]), Counter(row[:5] for row in record["replay"] if row[1].startswith("kafka:"))
        dead = Counter(set(topic["dead"]))  # A copy can be there twice.
        for event in sent | found | dead:
            yield unless(sent[event] == found[event] + dead[event] and (event[3] == FICKLE or not dead[event]),
                         "committed, saved, and set aside", event, sent[event], found[event], dead[event])
        due = {"saved": len(topic["committed"]) - len(dead), "set_aside": topic["bad"] + len(dead), "skipped_in_doubt": 0}
        yield unless(topic["counts"] == due and not topic["exits"], "wrong counts, or an exit", topic["counts"], due, topic["exits"])
