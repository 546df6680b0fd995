"""Prints each failure when it happens, and the times and the verdict at the end."""

import re
import threading
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

SLOWEST_CLASSES = 30
OUTPUT_LINES = 5000
LISTED_OF_A_CLASS = 3
# The reason that Worker.java gives for a test that has failed as @ExpectedToFail says.
KNOWN_ISSUE = "a known issue"
# Shorter classes need no place in times.txt.
RECORDED_FROM_S = 5
FRAMEWORK_FRAME = re.compile(r"(?m)^\s+at (org\.junit|java\.base/(jdk\.internal\.reflect|java\.util\.stream|java\.util\.concurrent\.ForkJoin))\b.*\n")


@dataclass(frozen=True)
class Result:
    outcome: str  # passed, failed or skipped
    owner: str  # The test's class, if it has one.
    name: str
    seconds: float
    reason: str = ""

    @property
    def title(self) -> str:
        return f"{self.owner.rpartition('.')[2]} {self.name}".strip()


def clock(seconds: float) -> str:
    return f"{int(seconds) // 60:2}:{int(seconds) % 60:02}"


class Report:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.began = time.monotonic()
        self.lock = threading.RLock()
        self.results: list[tuple[str, Result]] = []
        self.stages: list[tuple[float, float, str]] = []
        self.class_seconds: dict[tuple[str, str], float] = {}
        self.cpu_seconds: dict[tuple[str, str], float] = {}
        self.left_out: list[str] = []

    def now(self) -> float:
        return time.monotonic() - self.began

    def say(self, text: str) -> None:
        with self.lock:
            print(f"[{clock(self.now())}] {text}", flush=True)

    def add(self, stage: str, result: Result, output: str = "") -> None:
        with self.lock:
            self.results.append((stage, result))
            with (self.folder / "results.tsv").open("a", encoding="utf-8") as file:
                print(f"{self.now():.0f}", stage, result.outcome, result.owner, result.name, result.seconds, sep="\t", file=file)
            if result.outcome == "failed":
                lines = output.splitlines()
                if len(lines) > OUTPUT_LINES:
                    lines = [f"({len(lines) - OUTPUT_LINES} earlier lines are in {self.folder})", *lines[-OUTPUT_LINES:]]
                self.say("\n".join([f"FAILED in {stage}: {result.title}", FRAMEWORK_FRAME.sub("", result.reason), *lines, ""]))

    def time_class(self, stage: str, name: str, seconds: float) -> None:
        with self.lock:
            self.class_seconds[stage, name] = self.class_seconds.get((stage, name), 0) + seconds

    def add_cpu(self, stage: str, name: str, seconds: float) -> None:
        with self.lock, (self.folder / "cpu.tsv").open("a", encoding="utf-8") as file:
            self.cpu_seconds[stage, name] = seconds
            print(stage, name, f"{seconds:.0f}", sep="\t", file=file)

    def end_stage(self, stage: str, began: float) -> None:
        with self.lock:
            self.stages.append((began, self.now(), stage))
            self.say(f"{stage} ended: {self.counts(stage)}")

    def has_failed(self, stage: str) -> bool:
        with self.lock:
            return any(owner == stage and result.outcome == "failed" for owner, result in self.results)

    def counts(self, stage: str = "") -> str:
        with self.lock:
            outcomes = Counter(result.outcome for owner, result in self.results if stage in ("", owner))
        return f"{outcomes['passed']} passed, {outcomes['failed']} failed, {outcomes['skipped']} skipped"

    def finish(self) -> bool:
        """Whether all has passed."""
        slowest = sorted(((seconds, name.rpartition(".")[2], stage) for (stage, name), seconds in self.class_seconds.items()), reverse=True)
        (self.folder / "times.txt").write_text(
            "# The seconds that classes took, so that the longest start first. The full run writes a new list to target/full.\n"
            + "".join(f"{seconds:.0f} {name}\n" for seconds, name, _ in slowest if seconds >= RECORDED_FROM_S))
        if slowest:
            print("\nThe slowest classes. An end-to-end class has the sum of its tests, which run side by side.")
        for seconds, name, stage in slowest[:SLOWEST_CLASSES]:
            print(f"  {clock(seconds)}  {name} ({stage})")
        print(f"\n{'Stage':19}began   took")
        for began, ended, stage in sorted(self.stages):
            cpu = sum(seconds for (owner, _), seconds in self.cpu_seconds.items() if owner == stage)
            print(f"  {stage:17}{clock(began)}  {clock(ended - began)}  {self.counts(stage)}" + (f"; {cpu / 60:.0f} minutes of CPU" if cpu else ""))
        print(f"  {'all':24}{clock(self.now())}\n")
        print(f"SKIPPED as known issues: {sum(result.reason == KNOWN_ISSUE for _, result in self.results)}")
        self._list("skipped")
        for line in self.left_out:
            print(line)
        self._list("failed")
        print(self.counts(), flush=True)
        return all(result.outcome != "failed" for _, result in self.results)

    def _list(self, outcome: str) -> None:
        """The first few tests of each class. results.tsv has them all."""
        by_class: dict[tuple[str, str], list[Result]] = {}
        for stage, result in self.results:
            if result.outcome == outcome and result.reason != KNOWN_ISSUE:
                by_class.setdefault((stage, result.owner), []).append(result)
        for (stage, owner), results in by_class.items():
            for result in results[:LISTED_OF_A_CLASS]:
                print(f"{outcome.upper()} in {stage}: {result.title}: {' '.join(result.reason.split())[:160]}")
            if len(results) > LISTED_OF_A_CLASS:
                print(f"{outcome.upper()} in {stage}: {len(results) - LISTED_OF_A_CLASS} more of {owner.rpartition('.')[2]}")
