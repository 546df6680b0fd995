"""Measures Magpie and Flink on Kafka in turn. See peer/README.md."""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import hot
import machine
import plan as plans
import plot
import report
import sides
import tables

EVERY_VARIANT = ["magpie"] + [f"{job}-{how}-{disk}" for job, how in sides.BATCHING for disk in ("fsync", "nofsync")]


def add_plan_options(parser):
    words = lambda text: text.split(",")
    option = parser.add_argument
    option("variants", nargs="*", default=EVERY_VARIANT, help="what to run in turn")
    option("--rounds", type=int, default=3, help="how often")
    option("--rate", default="3e6", help="events a second")
    option("--sources", default=6000, help="API servers")
    option("--startup", default=25, help="seconds before the load")
    option("--warmup", default=60, help="seconds of load before the measurement")
    option("--duration", default=60, help="seconds measured")
    option("--partitions", default=10, help="of Kafka's topic")
    option("--parallelism", default=10, help="of Flink's job")
    option("--faults", type=words, default=[], help="as kill,pause,kill; other kinds are left to you")
    option("--fault-gap", type=int, default=30, help="seconds from one to the next")
    option("--fault-length", type=int, default=8, help="seconds")
    option("--servers", type=words, default=["127.0.0.1"] * 5, help="hosts")
    option("--loaders", type=words, default=["127.0.0.1"] * 3, help="hosts")
    option("--port", type=int, default=9200, help="the first of 800")
    option("--delay", type=int, default=1, help="seconds before the first run")
    option("--secrets", help="for variants with tls=yes: a folder that the plan fills, and that every machine needs")
    option("--profiler", help="for variants with profile=yes: the path of libasyncProfiler.so")
    built = f"magpie={sides.PEER.parent}"
    option("--magpie", action="append", default=[built], metavar="NAME=FOLDER", help="a variant from another built checkout")


def print_plan(args):
    plan = plans.make(args, reader_checks=True)
    print(json.dumps(plan, indent=1))
    print("ends at", time.ctime(plan["runs"][-1]["end"]), file=sys.stderr)


def follow_plan(args):
    machine.follow(json.loads(args.plan.read_text()), args.role, args.index, args.data.resolve(), args.out)


def print_records(args):
    plan = json.loads(args.plan.read_text())
    for run in plans.runs_of(plan):
        if all(any((out / run.name / f"loader{i}").exists() for out in args.outs) for i in range(len(plan["loaders"]))):
            print(json.dumps(report.record(plan, run, args.outs)), flush=True)


def printer_of(render):
    return lambda args: print(render([json.loads(line) for path in args.records for line in path.open()]))


def print_profile(args):
    print(hot.summary(args.profiles))


def run_here(args):
    plan = plans.make(args, reader_checks=False)
    out = Path(tempfile.mkdtemp(prefix="peer-", dir=args.dir))
    (out / "plan.json").write_text(json.dumps(plan))
    print(f"until {time.ctime(plan['runs'][-1]['end'])}; logs and records go to {out}", file=sys.stderr)
    with tempfile.TemporaryDirectory(dir=out) as data:
        follow = [sys.executable, __file__, "follow", out / "plan.json", "--data", data, "--out", out]
        roles = [(role, i) for role in ("server", "loader") for i in range(len(plan[role + "s"]))] + [("reader", 0)]
        machines = [subprocess.Popen([*follow, role, str(i)]) for role, i in roles]
        try:
            failed = [process.wait() for process in machines]
        finally:
            for process in machines:
                process.terminate()
                process.wait()
    records = [report.record(plan, run, [out]) for run in plans.runs_of(plan)]
    (out / "records.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))
    print(tables.everything(records))
    sys.exit(any(failed))


def main():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    parser = argparse.ArgumentParser(prog="scripts/peer", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(name, action, text):
        sub = commands.add_parser(name, help=text, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        sub.set_defaults(action=action)
        return sub

    sub = command("run", run_here, "everything on this machine, and then the tables")
    add_plan_options(sub)
    sub.add_argument("--dir", help="on a real disk, or fsync is free")
    add_plan_options(command("plan", print_plan, "prints a plan for several machines"))
    sub = command("follow", follow_plan, "does one machine's share of a plan")
    sub.add_argument("plan", type=Path)
    sub.add_argument("role", choices=("server", "loader", "reader"))
    sub.add_argument("index", type=int)
    sub.add_argument("--data", type=Path, required=True)
    sub.add_argument("--out", type=Path, required=True)
    sub = command("check", print_records, "checks the machines' output, and prints a record for each run")
    sub.add_argument("plan", type=Path)
    sub.add_argument("outs", type=Path, nargs="+")
    for name, render in (("tables", tables.everything), ("details", tables.details), ("plot", plot.svg)):
        command(name, printer_of(render), f"prints the {name} of records").add_argument("records", type=Path, nargs="+")
    command("hot", print_profile, "prints where a profiled run spent its CPU").add_argument("profiles", type=Path, nargs="+")
    args = parser.parse_args()
    args.action(args)


if __name__ == "__main__":
    main()
