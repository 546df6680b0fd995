"""Runs every check and test, with the stages of plan.py side by side.

Given names, it runs only those stages or test classes, on the build that is there. Name `build` too for a new one.
A class's name may have wildcards, or end in #METHOD.
"""

import argparse
import io
import itertools
import os
import shutil
import subprocess
import sys
import threading
import traceback
from collections import deque
from pathlib import Path
from typing import Optional

import classes
from classes import ROOT, TestClass
from plan import CORES, OVERLAP_FROM_CORES, STAGES, Command, Stage, Tests
from report import Report, Result
from worker import Worker

PROGRESS_EVERY_S = 60


class FreeCores:
    """Keeps a file with the number of cores that the real-time tests leave for the end-to-end tests."""

    def __init__(self, file: Path) -> None:
        self.file = file
        self.free = CORES
        self.lock = threading.Lock()
        self.add(0)

    def add(self, cores: int) -> None:
        with self.lock:
            self.free += cores
            self.file.with_suffix(".new").write_text(str(self.free))
            self.file.with_suffix(".new").replace(self.file)


class Run:
    def __init__(self, folder: Path, class_names: list[str], properties: list[str]) -> None:
        self.folder = folder
        self.class_names = class_names
        self.report = Report(folder)
        self.free_cores = FreeCores(folder / "free-cores")
        self.java_options = [f"-Dfree-cores={self.free_cores.file}", *(f"-D{setting}" for setting in properties)]
        self.worker_numbers = itertools.count(1)

    def run_stages(self, stages: list[Stage], overlap: bool) -> None:
        threads: dict[str, threading.Thread] = {}
        for stage in stages:
            earlier = [thread for name, thread in threads.items() if name in stage.after or not overlap]
            threads[stage.name] = threading.Thread(target=self.run_stage, args=[stage, earlier], daemon=True)
            threads[stage.name].start()
        for thread in threads.values():
            thread.join(PROGRESS_EVERY_S)
            while thread.is_alive():
                left = ", ".join(name for name, other in threads.items() if other.is_alive())
                self.report.say(f"{self.report.counts()}; not ended: {left}")
                thread.join(PROGRESS_EVERY_S)

    def run_stage(self, stage: Stage, earlier: list[threading.Thread]) -> None:
        for thread in earlier:
            thread.join()
        began = self.report.now()
        try:
            if "build" in stage.after and self.report.has_failed("build") and isinstance(stage, Tests):
                self.report.add(stage.name, Result("skipped", "", stage.name, 0, "the build failed"))
            elif isinstance(stage, Command):
                self.run_command(stage)
            elif isinstance(stage, Tests):
                self.run_tests(stage)
        except Exception:
            self.report.add(stage.name, Result("failed", "", stage.name, 0, traceback.format_exc()))
        self.report.end_stage(stage.name, began)

    def run_command(self, stage: Command) -> None:
        missing = [program for program in stage.programs if not shutil.which(program)]
        if missing:
            self.report.add(stage.name, Result("skipped", "", stage.name, 0, f"for lack of {missing[0]}"))
            return
        log = self.folder / f"{stage.name}.log"
        with log.open("wb") as file:
            status = subprocess.call([*stage.priority, "bash", "-c", stage.line], cwd=ROOT, stdin=subprocess.DEVNULL, stdout=file, stderr=file)
        output = log.read_text(errors="replace")
        self.report.left_out += [line for line in output.splitlines() if line.startswith("LEFT OUT")]
        self.report.add(stage.name, Result("failed" if status else "passed", "", stage.name, 0, f"{stage.line} ended with status {status}"), output)

    def classes_of(self, stage: Tests) -> list[TestClass]:
        found = classes.find_all()
        if self.class_names:
            found = list(dict.fromkeys(test for name in self.class_names for test in classes.named(name, found)))
        test_stages = sorted((other for other in STAGES if isinstance(other, Tests)), key=lambda other: not other.patterns)
        return classes.longest_first([test for test in found if stage is next(other for other in test_stages if test.matches(other.patterns or ["*"]))])

    def run_tests(self, stage: Tests) -> None:
        tests = self.classes_of(stage)
        if not tests and not self.class_names:
            raise FileNotFoundError("no test class is built; name the stage `build` too")
        jobs = deque([tests] if stage.together and tests else [[test] for test in tests])
        threads = [threading.Thread(target=self.work_through, args=[stage, jobs], daemon=True) for _ in range(stage.jvms)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def work_through(self, stage: Tests, jobs: deque[list[TestClass]]) -> None:
        """Takes the next job until none is left, and keeps its JVM for as long as the class path fits."""
        worker: Optional[Worker] = None
        while True:
            try:
                job = jobs.popleft()
            except IndexError:
                break
            cores = next((cores for pattern, cores in stage.cores.items() if job[0].matches([pattern])), 0)
            self.free_cores.add(-cores)
            try:
                if not (worker and worker.is_alive and worker.class_path == job[0].class_path()):
                    if worker:
                        worker.close()
                    log = self.folder / f"{stage.name}-{next(self.worker_numbers)}.log"
                    worker = Worker(job[0], stage.priority, [*stage.java_options, *self.java_options], log)
                self.run_job(stage, job, worker)
            except Exception:
                self.report.add(stage.name, Result("failed", job[0].name, "(runner)", 0, traceback.format_exc()))
                if worker:
                    worker.close()
            self.free_cores.add(cores)
        if worker:
            worker.close()

    def run_job(self, stage: Tests, job: list[TestClass], worker: Worker) -> None:
        began, cpu_before = self.report.now(), worker.cpu_seconds()
        for result in worker.run(job):
            self.report.add(stage.name, result, worker.new_output() if result.outcome == "failed" else "")
            if stage.together:
                self.report.time_class(stage.name, result.owner, result.seconds)
        if not stage.together:
            self.report.time_class(stage.name, job[0].name, self.report.now() - began)
        self.report.add_cpu(stage.name, "" if stage.together else job[0].name, max(0, worker.cpu_seconds() - cpu_before))

    def fail_unknown_names(self) -> None:
        found = classes.find_all()
        for name in self.class_names:
            if not classes.named(name, found):
                self.report.add("names", Result("failed", "", name, 0, "no stage and no built test class has this name"))


def main() -> int:
    stage_names = [stage.name for stage in STAGES]
    parser = argparse.ArgumentParser("scripts/test --full", description=__doc__, epilog=f"The stages: {', '.join(stage_names)}.")
    parser.add_argument("names", nargs="*", metavar="NAME", help="a stage or a test class")
    parser.add_argument("--one-by-one", action="store_true", help=f"let no stages overlap, as with fewer than {OVERLAP_FROM_CORES} cores")
    parser.add_argument("-D", action="append", default=[], dest="properties", metavar="KEY=VALUE", help="a system property for the tests")
    args = parser.parse_intermixed_args()
    class_names = [name for name in args.names if name not in stage_names]
    stages = [stage for stage in STAGES if not args.names or stage.name in args.names or (class_names and isinstance(stage, Tests))]

    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="replace")
    os.environ["PATH"] += f":{ROOT}/target/helm/bin:{ROOT}/target/seaweedfs/bin"
    folder = ROOT / "target" / ("full-part" if args.names else "full")
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    run = Run(folder, class_names, args.properties)
    run.run_stages(stages, overlap=CORES >= OVERLAP_FROM_CORES and not args.one_by_one)
    run.fail_unknown_names()
    return 0 if run.report.finish() else 1


if __name__ == "__main__":
    sys.exit(main())
