"""Starts a JVM with Worker.java, gives it classes, and reads its results."""

import base64
import functools
import os
import queue
import re
import signal
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Iterator, Optional

from classes import ROOT, TestClass
from plan import CORES
from report import Result

JAVA = os.path.join(os.environ["JAVA_HOME"], "bin/java") if os.environ.get("JAVA_HOME") else "java"
# A JVM that ends no test for so long has hung. The 2,000 seeds are one test, and take longer on fewer cores.
SILENCE_LIMIT_S = 1800 * max(1, 16 // CORES)
EXIT_LIMIT_S = 30


@functools.lru_cache(maxsize=None)
def java_options() -> tuple[str, ...]:
    # Each planted bug loads the server afresh, and a full cache would stop the compiler.
    options = ("-ea", "-XX:ReservedCodeCacheSize=1g")
    version = re.search(r'version "(\d+)', subprocess.run([JAVA, "-version"], capture_output=True, text=True).stderr)
    if version and int(version[1]) >= 25:
        return options + ("--enable-native-access=ALL-UNNAMED", "-Dsun.misc.unsafe.memory.access=allow")
    return options


class Worker:
    """It serves the classes that have the class path of its first."""

    def __init__(self, first: TestClass, priority: tuple[str, ...], options: list[str], log: Path) -> None:
        self.class_path = first.class_path()
        self.is_alive = True
        self.log = log
        self.shown_bytes = 0
        self.lines: queue.Queue[Optional[str]] = queue.Queue()
        # In a file, so that a list of processes stays readable.
        arguments = log.with_suffix(".arguments")
        arguments.write_text(f'-cp "{self.class_path}"')
        results, pipe = os.pipe()
        with log.open("ab") as output:
            self.process = subprocess.Popen(
                [*priority, str(ROOT / "scripts/steady-clock"), JAVA, *java_options(), *options, f"@{arguments}", "Worker", f"/dev/fd/{pipe}"],
                cwd=ROOT / first.module, stdin=subprocess.PIPE, stdout=output, stderr=output, pass_fds=[pipe], bufsize=0)
        os.close(pipe)
        threading.Thread(target=self._read, args=[results], daemon=True).start()
        self.java_pid = int(self.lines.get() or 0)
        self.is_alive = self.java_pid != 0

    def run(self, tests: list[TestClass]) -> Iterator[Result]:
        """Yields each test's result. If the JVM ends or hangs, the last is a failure that says so."""
        assert self.process.stdin
        self.shown_bytes = self.log.stat().st_size if self.is_alive else 0
        with suppress(BrokenPipeError):
            self.process.stdin.write(" ".join(test.selector for test in tests).encode() + b"\n")
        trouble = "the JVM ended before its tests did"
        while self.is_alive:
            try:
                line = self.lines.get(timeout=SILENCE_LIMIT_S)
            except queue.Empty:
                trouble = f"no test has ended for {SILENCE_LIMIT_S} s; the output ends with a thread dump"
                self._signal(signal.SIGQUIT)
                time.sleep(5)
                break
            if line is None:
                break
            if line == "done":
                return
            outcome, owner, name, ms, reason = line.split("\t")
            yield Result(outcome, owner, name, int(ms) / 1000, base64.b64decode(reason).decode(errors="replace"))
        self.close()
        yield Result("failed", tests[0].name if len(tests) == 1 else "", "(JVM)", 0, f"{trouble} (status {self.process.returncode})")

    def cpu_seconds(self) -> float:
        """The processor time of the JVM so far, and of its children that have ended."""
        if not self.is_alive:
            return 0
        with suppress(OSError):
            fields = Path(f"/proc/{self.java_pid}/stat").read_text().rpartition(")")[2].split()
            return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
        return 0

    def new_output(self) -> str:
        """What the JVM has printed since its classes began, or since the last call."""
        with self.log.open("rb") as log:
            log.seek(self.shown_bytes)
            output = log.read()
        self.shown_bytes += len(output)
        return output.decode(errors="replace")

    def close(self) -> None:
        assert self.process.stdin
        self.is_alive = False
        self.process.stdin.close()
        try:
            self.process.wait(EXIT_LIMIT_S)
        except subprocess.TimeoutExpired:
            self._signal(signal.SIGKILL)
            self.process.wait()

    def _signal(self, number: int) -> None:
        with suppress(ProcessLookupError):
            os.kill(self.java_pid or self.process.pid, number)

    def _read(self, results: int) -> None:
        with open(results, "rb") as pipe:
            for line in pipe:
                if line.endswith(b"\n"):
                    self.lines.put(line[:-1].decode(errors="replace"))
        self.lines.put(None)
