"""The stages of the full run: what each does, what it waits for, and which test classes it takes."""

import os
from dataclasses import dataclass, field

CORES = len(os.sched_getaffinity(0))

# Work that no clock judges runs on the processor time that the other tests leave.
IDLE = ("chrt", "--idle", "0")
LOW = ("nice", "-n", "19")
OWN_NETWORK = (os.path.abspath(f"{__file__}/../../own-network"),)

# With the JVM's own settings, compiling takes more processor time than the simulation does.
# See journal/decisions/testing/overlapping-stages.md.
FRUGAL_JVM = (
    "-XX:FreqInlineSize=125",
    "-XX:InlineSmallCode=1000",
    "-XX:+UseParallelGC",
    f"-XX:ParallelGCThreads={min(CORES, 4)}",
    "-Xmn768m",
    "-Xmx6g",
)


@dataclass(frozen=True)
class Stage:
    """A stage begins when those in `after` have ended. To take back an overlap, add a name there."""

    name: str
    after: tuple[str, ...] = ()
    priority: tuple[str, ...] = ()


@dataclass(frozen=True)
class Command(Stage):
    line: str = ""
    programs: tuple[str, ...] = ()  # It is skipped if one is missing.


@dataclass(frozen=True)
class Tests(Stage):
    """A class belongs to the first stage with a pattern that matches MODULE:CLASS, and else to the stage without patterns."""

    patterns: tuple[str, ...] = ()
    jvms: int = 1
    java_options: tuple[str, ...] = ()
    # Its classes share one JVM, in which @EndToEnd hands out the cores.
    together: bool = False
    # The cores that a running class keeps from the end-to-end tests, by the first pattern that matches.
    cores: dict[str, int] = field(default_factory=dict)


TOOLS = ("tools",)
BUILT = ("tools", "build")
# ChurnTest has failed beside the other tests, so they wait for it.
READY = BUILT + ("voter-churn",)
# So has a test of the voters beside these stages, which fill the cores and the disk.
LAST = READY + ("voter-processes", "real-time")

STAGES: list[Stage] = [
    Command("tools", line="scripts/full/install-tools"),
    # Two Mavens must not download into one repository at once, so those that call it take turns.
    Command("build", line="scripts/full/maven build"),
    Command("last-release", ("build",), line="scripts/full/maven last-release"),
    Tests("voter-churn", BUILT, patterns=("server:*.ChurnTest",)),
    Command("format", ("last-release", "voter-churn"), LOW, "scripts/full/maven format"),
    Command("error-prone", ("format",), LOW, "scripts/full/maven error-prone"),
    Command("models", TOOLS, LOW, "scripts/models", ("cc", "spin")),
    Command("lint-js", TOOLS, LOW, "scripts/lint-js", ("npm",)),
    Command("lint-python", TOOLS, LOW, "scripts/lint-python", ("flake8", "mypy")),
    Command("journal-index", line="scripts/journal-index --check"),
    Command("chart", TOOLS, (), "scripts/check-chart", ("helm",)),
    Command("node-client", TOOLS, (), "npm test --prefix clients/node --silent -- --test-reporter=dot", ("npm",)),
    Command("python-client", TOOLS, (), "PYTHONPATH=clients/python/src python3 -B -m unittest discover -s clients/python/tests"),
    Command("audit", TOOLS, (), "python3 -B -m unittest discover -s audit -p 'test_*.py'"),
    # Voters as processes of their own. The JVM runs one such test for every four of its cores.
    Tests("voter-processes", READY, patterns=("server:*IT",), java_options=(f"-XX:ActiveProcessorCount={min(CORES, 8)}",), cores={"*": 8}),
    Tests(
        "real-time",
        READY,
        jvms=max(1, CORES // 2),
        # Most wait for longer than they compute. The first three run their tests side by side.
        cores={"*.FormerVotersTest": 4, "*.VoterSearchTest": 4, "*.BackupSequencesTest": 4, "*.AnswerPropertiesTest": 4, "*": 1},
    ),
    # AWS's library looks for credentials and regions on the network, unless it has none.
    Tests("s3", LAST, OWN_NETWORK, patterns=("archive:*.S3StoreTest", "cli:*.ExportIT", "cli:*.S3BackupIT"), jvms=2, cores={"*.ExportIT": 5, "*": 3}),
    Tests("end-to-end", LAST + ("last-release",), patterns=("cli:*IT",), together=True),
    Tests(
        "deterministic",
        LAST,
        IDLE,
        patterns=(
            "summary:*",
            "protocol:*",
            "server:*.server.sim.*",
            "server:*.server.ingest.*",
            "server:*.server.group.*",
            "server:*.server.result.*",
            "server:*.server.history.*",
            "server:*.server.failover.*",
        ),
        jvms=max(1, CORES // 2),
        java_options=FRUGAL_JVM,
    ),
]

# With fewer cores, an overlap would only starve the tests that depend on time.
OVERLAP_FROM_CORES = 16
