#!/usr/bin/env python3
"""Puts clusters through mishaps, hostile callers and ordinary use, and gives a verdict by the numbers of promises.md. See README.md."""

import argparse
import gc
import json
import pickle
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import callers  # noqa: F401 (these add drills and judges)
import deluge  # noqa: F401
import labels  # noqa: F401
import late  # noqa: F401
import lists  # noqa: F401
import mishaps  # noqa: F401
import quiet  # noqa: F401
import spools  # noqa: F401
import surroundings  # noqa: F401
import users  # noqa: F401
from cluster import MAGPIE, Stuck
from judges import JUDGES
from stage import DRILLS, WINDOW_MS, Stage, harm_done
from topic import find_jars

# The judges that every drill's record goes through, and the promise of each.
PROMISE_OF = {"saved": "P2", "complete": "P3", "partial": "P4", "counts": "P5", "percentiles": "P6", "immutable": "P7", "in-order": "P8",
              "labelled": "P9", "once": "P16", "same-receipt": "P17", "any-order": "P18", "refusal": "P23", "withdrawal-true": "P27",
              "withdrawal-final": "P28", "errors": "P31", "never-back": "P42", "stable-replay": "P46", "rollup": "P47",
              "rollup-gaps": "P48", "rollup-same": "P49", "points": "P50", "history": "P50", "complete-only": "P51", "metrics": "P52",
              "recovers": "P59", "kafka": "P81", "late-events": "P155", "late-marks": "P156", "late-refusals": "P51", "marked": "P93",
              "unmarked": "P93", "region-final": "P157", "export-grace": "P158"}
OWN_NAMESPACES = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", 'ip link set lo up && "$@"', "-"]


def play(name, seed, folder):
    """Runs one drill in this process, and judges it."""
    gc.disable()
    signal.signal(signal.SIGINT, signal.default_int_handler)  # If a shell ignores it for us, the commands would do so too.
    fault = {"name": name, "steps": [], "stuck": None}
    record = {key: [] for key in ("batches", "reads", "streams", "withdrawn", "findings", "unharmed", "alone", "down", "calm", "silenced")}
    record.update(faults=[fault], window_ms=WINDOW_MS, partial_after="8s", kafka=None, client=None)
    stage, offset = Stage(folder / "cluster", random.Random(f"{seed} {name}"), record), time.time() - time.monotonic()
    try:
        DRILLS[name](stage)
    except Stuck as stuck:
        fault["stuck"] = str(stuck)
        stage.start()
    try:
        if stage.load and not stage.load.over.is_set():
            stage.end()
    except Stuck as stuck:
        stage.expect("P15", False, "the results or the events cannot be read at the end", str(stuck))
    finally:
        stage.kill()
        (folder / "steps.txt").write_text("\n".join(fault["steps"]) + "\n")
        (folder / "record.pickle").write_bytes(pickle.dumps(record))
    findings = record["findings"]
    if "replay" in record:
        for judge, promise in PROMISE_OF.items():
            try:
                findings += [(promise, case) for case in JUDGES[judge](record)]
            except (KeyError, TypeError, ValueError) as error:
                findings.append((promise, f"an answer does not fit the final results: {error!r}"))
        findings += harm_done(record)
    elif fault["stuck"]:
        findings.append(("P59", fault["stuck"]))
    wrong = defaultdict(list)
    for promise, case in findings:
        if case:
            wrong[promise].append(case)
    return {"cases": Counter(promise for promise, _ in findings), "wrong": wrong, "batches": len(record["batches"]),
            "events": len(record.get("replay", ())), "clock_stepped": abs(time.time() - time.monotonic() - offset) > 0.5}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("drills", nargs="*", default=list(DRILLS), help="by default all: " + " ".join(DRILLS))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--at-once", type=int, default=2, help="how many drills go side by side (%(default)s)")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        try:
            verdict = play(*options.drills, options.seed, options.inside)
        except Exception:
            return traceback.print_exc()
        return (options.inside / "verdict.json").write_text(json.dumps(verdict)) and 0

    subprocess.run([MAGPIE, "--version"], check=True, stdout=sys.stderr)
    commit = subprocess.check_output(["git", "describe", "--always", "--dirty"], cwd=Path(MAGPIE).parent, text=True).strip()
    root = Path(tempfile.mkdtemp(prefix=f"magpie-drills-{options.seed}-"))
    print(f"Commit {commit}, seed {options.seed}, in {root}", flush=True)
    if "bridge" in options.drills:
        find_jars(root)

    def launch(name):
        began, file = time.monotonic(), root / name / "verdict.json"
        file.parent.mkdir()
        subprocess.run([*OWN_NAMESPACES, sys.executable, __file__, name, "--seed", str(options.seed), "--inside", file.parent])
        if not file.exists():
            return print(f"{name}: UNDECIDED, since the drill itself failed", flush=True)
        verdict = json.loads(file.read_text())
        print(f"{name}: {'BROKEN' if verdict['wrong'] else 'kept'}, {verdict['batches']:,} batches, {verdict['events']:,} events,"
              f" {time.monotonic() - began:.0f} s" + ", but this machine's clock stepped" * verdict["clock_stepped"],
              *(f"  {promise}, {len(cases)} times: {cases[0]:.400}" for promise, cases in verdict["wrong"].items()), sep="\n", flush=True)
        if not verdict["wrong"]:
            shutil.rmtree(file.parent)
        return verdict

    with ThreadPoolExecutor(options.at_once) as pool:
        verdicts = dict(zip(options.drills, pool.map(launch, options.drills)))
    judged = {name: verdict for name, verdict in verdicts.items() if verdict}
    cases = sum((Counter(verdict["cases"]) for verdict in judged.values()), Counter())
    for promise in sorted(cases, key=lambda promise: int(promise[1:])):
        breakers = [name for name, verdict in judged.items() if promise in verdict["wrong"]]
        print(f"{promise}: {cases[promise]:,} cases,", f"BROKEN by {' '.join(breakers)}" if breakers else "kept")
    if all(verdict and not verdict["wrong"] for verdict in verdicts.values()):
        return shutil.rmtree(root)
    print(f"The records and the nodes' logs are kept in {root}")
    return 1


if __name__ == "__main__":
    sys.exit(main())
