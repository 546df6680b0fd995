"""One server's, loader's or reader's share of a plan. Started again after a power cut, it rejoins the run."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import plan as plans
import sides

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
# Loaders start only this long before the load, so that the servers are listening.
CONNECT_S = 10
SLICES_PER_S = 10
STALL_S = 0.3


def follow(plan, role, index, data, out):
    for run in plans.runs_of(plan):
        if time.time() < run.load_to and (role != "server" or index < run.servers):
            plans.sleep_until(run.begin)
            Machine(plan, run, role, index, data, out).work()


class Machine:
    def __init__(self, plan, run, role, index, data, out):
        self.run, self.role, self.index = run, role, index
        self.folder = data / f"{run.name}-{role}{index}"
        self.out = out / run.name / f"{role}{index}"
        self.folder.mkdir(parents=True, exist_ok=True)
        self.out.mkdir(parents=True, exist_ok=True)
        self.side = sides.of(plan, run, self.folder)
        self.checks = plan["reader_checks"]
        self.profiler = plan["profiler"]
        self.commands = {}
        self.processes = {}
        self.log_sizes = {}
        self.down_until = 0

    def work(self):
        threading.Thread(target=self.start_all, daemon=self.role != "reader").start()
        try:
            with open(self.out / "meter.jsonl", "a", buffering=1) as meter:
                while time.time() < self.run.end:
                    print(json.dumps(self.next_sample()), file=meter)
                    self.revive()
        finally:
            self.down_until = float("inf")
            self.stop()
        shutil.rmtree(self.folder, ignore_errors=True)

    def start_all(self):
        if self.role != "server":
            plans.sleep_until(self.run.load_from - CONNECT_S)
        for name, command in getattr(self.side, self.role)(self.index):
            self.commands[name] = command
            self.start(name)
        if self.role == "reader" and self.checks and self.commands:
            # It is not among the processes that are stopped, since it may finish after the run.
            with open(self.out / "check.out", "w") as out:
                subprocess.run(["nice", *sides.check(self.run, self.out / "reader.out")], stdout=out)
            # With many regions the results are large, and they have been judged.
            subprocess.run(["gzip", self.out / "reader.out"])
        if "profile" in self.run.changes and self.role != "reader":
            threading.Thread(target=self.profile, daemon=True).start()
        if "busy" in self.run.changes and self.role == "server":
            spin = [sys.executable, Path(__file__).with_name("spin.py"), self.run.changes["busy"]]
            subprocess.Popen([*spin, str(self.run.measure_from - plans.WINDOW_S), str(self.run.measure_to)])
        if "stalling" in self.commands:
            self.stall()
        for fault in self.run.faults:
            mine = (self.role, self.index) == ("server", fault["server"])
            if mine and fault["kind"] in plans.LOCAL_FAULTS and time.time() < fault["at"]:
                self.suffer(fault)

    def start(self, name):
        if time.time() < self.down_until:
            return
        with open(self.out / f"{name}.out", "a") as out, open(self.out / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(self.commands[name], stdout=out, stderr=log)

    def revive(self):
        """As a service manager would."""
        for name, process in list(self.processes.items()):
            if self.role == "server" and process.poll() is not None:
                self.start(name)

    def profile(self):
        def tell(name, action):
            load = ["JVMTI.agent_load", self.profiler, f'"{action},threads,collapsed,file={self.out.resolve()}/{name}.stacks"']
            subprocess.run(["jcmd", str(self.processes[name].pid), *load], stdout=subprocess.DEVNULL)

        name = "node" if self.role == "server" else "senders"
        plans.sleep_until(self.run.measure_to + 0.2)
        tell(name, "start,event=cpu,interval=5ms")
        time.sleep(plans.PROFILE_S)
        tell(name, "stop")
        subprocess.run(["gzip", "-f", self.out / f"{name}.stacks"])

    def stall(self):
        """Stops a few senders across each window's end, as a collector's pause would."""
        for end in range(self.run.load_from + plans.WINDOW_S, self.run.load_to, plans.WINDOW_S):
            plans.sleep_until(end - random.uniform(0, STALL_S))
            self.processes["stalling"].send_signal(signal.SIGSTOP)
            time.sleep(STALL_S)
            self.processes["stalling"].send_signal(signal.SIGCONT)

    def suffer(self, fault):
        if fault["kind"] == "slow":
            return self.crawl(fault["at"] - plans.WINDOW_S / 2, fault["at"] + 1.5 * plans.WINDOW_S)
        plans.sleep_until(fault["at"])
        if fault["kind"] == "restart":
            return self.send(signal.SIGTERM)
        self.down_until = fault["at"] + fault["seconds"]
        self.send(signal.SIGKILL if fault["kind"] == "kill" else signal.SIGSTOP)
        plans.sleep_until(self.down_until)
        self.send(signal.SIGCONT)

    def crawl(self, start, end):
        """Lets the processes run for a fifth of the time."""
        plans.sleep_until(start)
        while time.time() < end:
            self.send(signal.SIGSTOP)
            time.sleep(0.04)
            self.send(signal.SIGCONT)
            time.sleep(0.01)

    def send(self, number):
        for process in list(self.processes.values()):
            process.send_signal(number)

    def stop(self):
        self.send(signal.SIGKILL)
        for process in self.processes.values():
            process.wait()

    def running(self):
        return {name: process.pid for name, process in list(self.processes.items()) if process.poll() is None}

    def next_sample(self):
        """Waits for the next whole second. CPU time is also read in between, to show the burst at a window's close."""
        second, slices = int(time.time()), []
        for part in range(1, SLICES_PER_S + 1):
            plans.sleep_until(second + part / SLICES_PER_S)
            slices.append(round(sum(map(cpu_seconds, self.running().values())), 4))
        processes = {name: usage(pid) for name, pid in self.running().items()}
        sample = {"time": time.time(), "processes": processes, "slices": slices, **machine_seconds()}
        if self.run.measure_from <= second + 1 <= self.run.measure_to and (second + 1) % plans.WINDOW_S == 0:
            sample["threads"] = {name: thread_seconds(pid) for name, pid in self.running().items()}
        return {**sample, "stored": self.stored()}

    def stored(self):
        """All that was ever written to Kafka's segments or to Magpie's store."""
        for folder, _, names in os.walk(self.folder / "data"):
            for path in (os.path.join(folder, name) for name in names if name.endswith((".log", ".data", ".entries", ".index"))):
                try:
                    self.log_sizes[path] = os.path.getsize(path)
                except FileNotFoundError:
                    pass
        return sum(self.log_sizes.values())


def usage(pid):
    with open(f"/proc/{pid}/stat") as stat:
        fields = stat.read().rpartition(")")[2].split()
    return {
        "pid": pid,
        "cpu": (int(fields[11]) + int(fields[12])) / TICKS_PER_S,
        "mb": int(fields[21]) * os.sysconf("SC_PAGE_SIZE") >> 20,
    }


def cpu_seconds(pid):
    """Linux numbers each process's CPU clock so. It is exact, where /proc counts ticks."""
    try:
        return time.clock_gettime(~pid << 3 | 2)
    except OSError:
        return 0


def thread_seconds(pid):
    """By the thread's name without its numbers, and then its id."""
    seconds = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            name = re.sub(r"[-#: ]*\d+", "", (task / "comm").read_text().strip()).rstrip("-")
            seconds[f"{name}/{task.name}"] = int((task / "schedstat").read_text().split()[0]) / 1e9
        except OSError:
            pass
    return seconds


def machine_seconds():
    """The whole machine's, with the kernel's own threads and every other program."""
    with open("/proc/stat") as stat:
        user, nice, system, _, _, irq, soft_irq, stolen = map(int, stat.readline().split()[1:9])
    return {"busy": (user + nice + system + irq + soft_irq) / TICKS_PER_S, "stolen": stolen / TICKS_PER_S}
