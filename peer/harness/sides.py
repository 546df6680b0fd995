"""The processes of each side, and their settings."""

import subprocess
from pathlib import Path

import plan as plans

PEER = Path(__file__).resolve().parents[1]
CLUSTER_ID = "bWFncGllLXBlZXItY2x1cw"
CONTROLLERS = 3

# Magpie's launcher asks for huge pages, so every process gets them.
JAVA = ["java", "-XX:+UseTransparentHugePages", "-Xlog:disable"]
# The collector's settings are those of Kafka's start script.
KAFKA_JVM = "-Xms1g -Xmx1g -XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:InitiatingHeapOccupancyPercent=35".split()
FLINK_JVM = ["-XX:+UseG1GC"] + [
    f"--add-opens=java.base/{package}=ALL-UNNAMED" for package in ("java.lang", "java.util", "java.nio", "sun.nio.ch")
]
LOAD_JVM = "-Xms4g -Xmx8g -XX:+UseParallelGC -Xss256k".split()
# Without these, a profile charges inlined code to the wrong method.
PROFILED_JVM = ["-XX:+UnlockDiagnosticVMOptions", "-XX:+DebugNonSafepoints"]

# With more in flight, a leader's failure left some producers out of sequence for two minutes.
ONE_AT_A_TIME = {"max.in.flight.requests.per.connection": 1}
# A source's records must leave in one request, and a shared producer gathers many sources' in one.
BATCHING = {
    ("events", "own"): {"linger.ms": 5, "batch.size": 1 << 16, **ONE_AT_A_TIME},
    ("batches", "own"): {"linger.ms": 0, "batch.size": 1 << 16, **ONE_AT_A_TIME},
    ("events", "shared"): {"linger.ms": 20, "batch.size": 1 << 19, "buffer.memory": 1 << 30},
    ("batches", "shared"): {"linger.ms": 20, "batch.size": 1 << 19, "buffer.memory": 1 << 30},
}


def lib(module):
    return f"{PEER}/{module}/target/lib/*"


def java(options, class_path, main, *args):
    logging = f"-Dlogback.configurationFile={PEER}/conf/logback.xml"
    return [*JAVA, logging, *options, "-cp", class_path, main, *map(str, args)]


def driver(options, *args, first=""):
    return java(options, first + lib("driver"), "dev.magpie.peer.driver.Driver", *args)


def changes(run, prefix):
    """A variant may end in changes such as ',broker:num.io.threads=4'."""
    pairs = ((key.partition(":"), value) for key, value in run.changes.items())
    return {key[2]: value for key, value in pairs if key[0] == prefix}


def flags(settings):
    return [f"--{key}={value}" for key, value in settings.items()]


def workload(run):
    traffic = changes(run, "traffic")
    if "surge" in traffic:
        traffic["surges-at"] = ",".join(str(int(fault["at"] * 1000)) for fault in run.faults)
    return flags(traffic) + (
        f"--rate {run.rate} --sources {run.sources} --seed {run.seed}"
        f" --from {run.load_from * 1000} --to {run.load_to * 1000}"
    ).split()


def check(run, arrivals):
    return driver(["-Xmx6g", "-XX:+UseParallelGC"], "check", *workload(run), "--until", run.end * 1000, arrivals)


def of(plan, run, folder):
    if run.side == "nowhere":
        return Side(plan, run, folder)
    return (Magpie if run.side in plan["magpies"] else FlinkOnKafka)(plan, run, folder)


class Side:
    """By itself it has no servers, and measures what making up the events costs."""

    threads_per_million = 1

    def __init__(self, plan, run, folder):
        self.plan, self.run, self.folder = plan, run, folder
        self.servers = plan["servers"][: run.servers]

    def port(self, server, kind):
        """Servers have different ports, so that they can share a machine."""
        return self.plan["port"] + 100 * kind + server

    def address(self, server, kind):
        return f"{self.servers[server]}:{self.port(server, kind)}"

    def server(self, index):
        """Yields the name and command of each process. The next is asked for once it has started."""
        return ()

    def loader(self, index):
        yield "senders", self.send(index, "--target", "nowhere")

    def reader(self, index):
        return ()

    def send(self, index, *args, first="", jvm=LOAD_JVM, alone=False):
        run, parts = self.run, len(self.plan["loaders"])
        own = {"threads": self.threads_per_million * (1 + run.rate // parts // 1_000_000), **changes(run, "load")}
        measure = ("--measure", run.measure_from * 1000, run.measure_to * 1000)
        part = ("--part", "1/1" if alone else f"{index + 1}/{parts}", *flags(own))
        return driver(jvm, "send", *workload(run), *measure, *part, *args, first=first)


class Magpie(Side):
    """A built checkout's launcher and client, with default settings but for the retention."""

    def __init__(self, plan, run, folder):
        super().__init__(plan, run, folder)
        self.checkout = plan["magpies"][run.side]
        self.secrets = run.changes.get("tls") and Path(plan["secrets"], run.side)
        scheme = "https" if self.secrets else "http"
        self.urls = ",".join(f"{scheme}://{self.address(i, 0)}" for i in range(len(self.servers)))

    def client_jars(self):
        """Without the version's own load generator, so that all versions get the same events."""
        checkout = self.plan["magpies"][self.run.changes.get("client", self.run.side)]
        return "".join(f"{jar}:" for jar in Path(checkout, "cli/target/lib").glob("*.jar") if "magpie-lab" not in jar.name)

    def with_token(self, scope, command):
        if not self.secrets:
            return command
        return ["env", f"MAGPIE_CA={self.secrets}/ca.pem", f"MAGPIE_TOKEN_FILE={self.secrets}/{scope}.token", *command]

    def server(self, index):
        seats = 5 if len(self.servers) >= 5 else 3
        voters = ", ".join(
            f'{{ id = "n{i}", host = "{self.servers[i]}", port = {self.port(i, 0)} }}' for i in range(seats)
        )
        lines = [f'id = "n{index}"', f'machine = "m{index}"', 'data_dir = "data"', f"voters = [{voters}]"]
        lines += [f'host = "{self.servers[index]}"', f"port = {self.port(index, 0)}"]
        lines += [f"cluster.{key} = {value}" for key, value in {"retention": '"40s"', **changes(self.run, "cluster")}.items()]
        lines += [f'{key} = "{value}"' for key, value in changes(self.run, "node").items()]
        if self.secrets:
            files = {"ca": "ca.pem", "certificate": f"n{index}.pem", "key": f"n{index}.key", "tokens": "tokens.toml"}
            lines += [f'security.{key} = "{self.secrets / name}"' for key, name in files.items()]
        else:
            lines += ["insecure = true"]
        config = self.folder / "node.toml"
        config.write_text("\n".join(lines) + "\n")
        options = [*changes(self.run, "jvm").values(), *(PROFILED_JVM if "profile" in self.run.changes else [])]
        (self.folder / "jvm.options").write_text(" ".join(options))
        yield "node", [*plans.launcher(self.checkout), "node", "--config", config]

    def loader(self, index):
        stalling = int(self.run.changes.get("stalling", 0))
        send = lambda *args, **more: self.with_token(
            "ingest", self.send(index, "--target", "magpie", "--url", self.urls, *args, first=self.client_jars(), **more)
        )
        yield "senders", send("--set-apart", stalling)
        if stalling and index == 0:
            yield "stalling", send("--first-source", self.run.sources - stalling, jvm=["-Xmx256m"], alone=True)

    def reader(self, index):
        yield "reader", self.with_token("read", driver(["-Xmx256m"], "read-magpie", self.urls, first=self.client_jars()))


class FlinkOnKafka(Side):
    """Each server has a broker and a task manager. Three are controllers, and the last has the job manager."""

    def __init__(self, plan, run, folder):
        super().__init__(plan, run, folder)
        self.job, self.producers, self.disk = run.side.split("-")
        if (self.job, self.producers) not in BATCHING or self.disk not in ("fsync", "nofsync"):
            raise ValueError(run.side)
        if self.producers == "own":
            # Waking a producer's thread for each batch takes time, which must not hold the others up.
            self.threads_per_million = 8

    def settings(self, name, more):
        path = PEER / "conf" / f"{name}.properties"
        lines = path.read_text().splitlines() if path.exists() else []
        fixed = dict(line.split("=", 1) for line in lines if line and not line.startswith("#"))
        return {**fixed, **more, **changes(self.run, name)}

    def write(self, name, settings):
        path = self.folder / f"{name}.properties"
        path.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
        return path

    def write_clients(self):
        brokers = ",".join(self.address(i, 0) for i in range(len(self.servers)))
        common = self.settings("client", {"bootstrap.servers": brokers})
        for name in ("admin", "source", "sink", "reader", "producer"):
            more = BATCHING[self.job, self.producers] if name == "producer" else {}
            self.write(name, {**common, **self.settings(name, more)})

    def broker(self, index):
        votes = index < CONTROLLERS
        listener = f"PLAINTEXT://{self.address(index, 0)}"
        more = {
            "node.id": index,
            "process.roles": "broker,controller" if votes else "broker",
            "listeners": listener + (f",CONTROLLER://{self.address(index, 1)}" if votes else ""),
            "advertised.listeners": listener,
            "controller.listener.names": "CONTROLLER",
            "controller.quorum.voters": ",".join(f"{i}@{self.address(i, 1)}" for i in range(CONTROLLERS)),
            "log.dirs": self.folder / "data",
        }
        if self.disk == "fsync":
            more["log.flush.interval.messages"] = 1
        return self.write("broker", self.settings("broker", more))

    def write_flink(self, index):
        last = len(self.servers) - 1
        host = self.servers[index]
        more = {
            "jobmanager.rpc.address": self.servers[last],
            "jobmanager.rpc.port": self.port(last, 2),
            "jobmanager.bind-host": host,
            "rest.address": self.servers[last],
            "rest.bind-address": host,
            "rest.port": self.port(last, 3),
            "blob.server.port": self.port(last, 4),
            "taskmanager.host": host,
            "taskmanager.bind-host": host,
            "taskmanager.rpc.port": self.port(index, 5),
            "taskmanager.data.port": self.port(index, 6),
            "metrics.internal.query-service.port": f"{self.port(0, 7)}-{self.port(99, 7)}",
            "taskmanager.numberOfTaskSlots": -(-self.run.parallelism // last),
            "parallelism.default": self.run.parallelism,
            "io.tmp.dirs": self.folder,
        }
        settings = self.settings("flink", more)
        (self.folder / "config.yaml").write_text("".join(f"{key}: {value}\n" for key, value in settings.items()))

    def server(self, index):
        self.write_clients()
        self.write_flink(index)
        broker = self.broker(index)
        is_new = not (self.folder / "data" / "meta.properties").exists()
        if is_new:
            tool = java(["-XX:TieredStopAtLevel=1"], lib("kafka"), "kafka.tools.StorageTool")
            subprocess.run([*tool, "format", "-t", CLUSTER_ID, "-c", broker], check=True, stdout=subprocess.DEVNULL)
        yield "broker", java(KAFKA_JVM, lib("kafka"), "kafka.Kafka", broker)
        flink = lambda heap, main, *args: java(heap + FLINK_JVM, lib("flink"), main, "--configDir", self.folder, *args)
        yield "flink", flink(["-Xms1536m", "-Xmx1536m"], "org.apache.flink.runtime.taskexecutor.TaskManagerRunner")
        if index == len(self.servers) - 1:
            if is_new:
                topics = driver(["-Dpeer.log=ERROR"], "topics", self.folder, len(self.servers), self.run.partitions)
                subprocess.run(topics, check=True, timeout=self.run.measure_from - self.run.begin)
            main = "org.apache.flink.container.entrypoint.StandaloneApplicationClusterEntryPoint"
            job = ("--job-classname", "dev.magpie.peer.flink.Job", self.job.upper(), self.folder)
            yield "jobmanager", flink(["-Xmx512m"], main, *job)

    def loader(self, index):
        self.write_clients()
        sharing = ["--shared"] if self.producers == "shared" else []
        command = self.send(index, "--target", self.job, "--settings", self.folder, *sharing)
        # Thousands of producers would each log every broken connection.
        yield "senders", [command[0], "-Dpeer.log=ERROR", *command[1:]]

    def reader(self, index):
        self.write_clients()
        yield "reader", driver(["-Xmx256m"], "read-kafka", self.folder)
