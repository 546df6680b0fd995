"""Turns what the machines wrote into one record for each run."""

import json
import subprocess
from collections import Counter
from datetime import datetime
from statistics import mean

import plan as plans
import sides

# A run keeps up if every event is acknowledged, and neither acks nor results fall further behind than this.
SUSTAINED_ACK_MS = 1000
SUSTAINED_FRESHNESS_MS = 3000


def record(plan, run, outs):
    """outs are the machines' output folders, or one that holds all of theirs."""
    folders = sorted(folder for out in outs for folder in (out / run.name).glob("*/"))
    senders = [_lines(path) for folder in folders if folder.name.startswith("loader") for path in folder.glob("*.out")]
    sent = [lines[0] for lines in senders if lines]
    acks = sum((Counter({int(ms): n for ms, n in part["ack_ms"].items()}) for part in sent), Counter())
    windows = _windows(run, folders)
    first = run.measure_from // plans.WINDOW_S
    measured = [window for window in windows if first <= window["window"] < run.measure_to // plans.WINDOW_S]
    result = {
        **{key: getattr(run, key) for key in ("name", "variant", "side", "seed", "rate", "sources", "servers")},
        "all_acked": len(sent) == len(senders) >= len(plan["loaders"]) and all(part["all_acked"] for part in sent),
        "batch_ms": max((part["batch_ms"] for part in sent), default=None),
        "ack_ms": [_percentile(acks, 0.5), _percentile(acks, 0.99)],
        "sender_lag_ms": max((part["lag_ms"] for part in sent), default=None),
        **_costs(run, folders, sum(part["acked"] for part in sent)),
        "first_measured": first,
        "missing_windows": run.measure_to // plans.WINDOW_S - first - len(measured),
        "faults": [{**fault, "freshness_ms": _after(fault, run, windows)} for fault in run.faults],
        "takeovers": _takeovers(run, folders),
        "windows": windows,
    }
    result["sustained"] = (
        result["all_acked"]
        and not result["missing_windows"]
        and result["ack_ms"][1] <= SUSTAINED_ACK_MS
        and all(window["freshness_ms"] <= SUSTAINED_FRESHNESS_MS for window in measured)
    )
    return result


def _lines(path, holding=b""):
    """A power cut or a kill may have broken one off."""
    lines = path.read_bytes().splitlines() if path.exists() else []
    return [json.loads(line) for line in lines if line.startswith(b"{") and line.endswith(b"}") and holding in line]


def _takeovers(run, folders):
    """Each as seconds into the load, the taker, and its reason. The first owners are not among them."""
    lines = [line for folder in folders for line in _lines(folder / "node.log", b'"message":"Taking over')]
    since = lambda line: round(datetime.fromisoformat(line["time"].replace("Z", "+00:00")).timestamp() - run.load_from, 2)
    return sorted([since(line), line["node"], line["message"]] for line in lines if since(line) > 0)


def _percentile(counts, q):
    left = q * sum(counts.values())
    for value in sorted(counts):
        left -= counts[value]
        if left <= 0:
            return value
    return None


def _windows(run, folders):
    for folder in folders:
        if any(folder.glob("reader.out*")):
            rows = _lines(folder / "check.out")
            rows = rows or map(json.loads, subprocess.check_output(sides.check(run, folder / "reader.out")).splitlines())
            return [_rounded({**row.pop("judgement"), **row}) for row in rows]
    return []


def _rounded(row):
    return {key: round(value, 5) if isinstance(value, float) else value for key, value in row.items()}


def _after(fault, run, windows):
    """The worst from this fault to the next, since a side may also stall when the machine returns."""
    until = min((other["at"] for other in run.faults if other["at"] > fault["at"]), default=run.measure_to + plans.WINDOW_S)
    wanted = range(round(fault["at"] / plans.WINDOW_S) - 1, round(until / plans.WINDOW_S) - 1)
    seen = [window["freshness_ms"] for window in windows if window["window"] in wanted]
    return max(seen) if len(seen) == len(wanted) else None


def _costs(run, folders, events):
    cores, memory, busy, stored, restarts = Counter(), Counter(), Counter(), 0, 0
    threads, phases, stolen, ever_mb = Counter(), Counter(), Counter(), 0
    for folder in folders:
        samples = _lines(folder / "meter.jsonl")
        role = folder.name.rstrip("0123456789")
        inside = [s for s in samples if run.measure_from <= s["time"] < run.measure_to + 0.9]
        seconds = inside[-1]["time"] - inside[0]["time"]
        for before, after in zip(inside, inside[1:]):
            for name, now in after["processes"].items():
                then = before["processes"].get(name)
                same = then is not None and then["pid"] == now["pid"]
                cores[name] += (now["cpu"] - (then["cpu"] if same else 0)) / seconds
                restarts += not same
        busy[role] += (inside[-1]["busy"] - inside[0]["busy"]) / seconds
        memory[role] = max(memory[role], *(sum(p["mb"] for p in s["processes"].values()) for s in inside))
        stolen[role] += (inside[-1]["stolen"] - inside[0]["stolen"]) / seconds
        threads.update(_thread_cores(inside))
        if role == "server":
            phases.update(_phase_cores(inside))
            ever_mb = max(ever_mb, *(sum(p["mb"] for p in s["processes"].values()) for s in samples))
        stored += samples[-1]["stored"]
    cores.pop("reader", None)
    cores["senders"] += cores.pop("stalling", 0)
    return {
        "cores": {name: round(value, 3) for name, value in cores.items()},
        "machine_cores": {role: round(value, 2) for role, value in busy.items()},
        "stolen_cores": {role: round(value, 2) for role, value in stolen.items()},
        "thread_cores": {name: round(value, 4) for name, value in threads.most_common() if value >= 0.002},
        "server_cores_by_phase": [round(value, 2) for value in phases.values()],
        "peak_mb": {**memory, "server_with_warmup": ever_mb},
        "restarts": restarts,
        "stored_bytes_per_copy": round(stored / 3 / events, 1) if events and not restarts else None,
    }


def _thread_cores(samples):
    """By the kind of process and thread. A thread's last seconds are missed if it ends between two readings."""
    readings = [sample for sample in samples if "threads" in sample]
    cores = Counter()
    for before, after in zip(readings, readings[1:]):
        for name, threads in after["threads"].items():
            for thread, seconds in threads.items():
                used = seconds - before["threads"].get(name, {}).get(thread, 0)
                cores[f"{name}:{thread.rpartition('/')[0]}"] += used / (readings[-1]["time"] - readings[0]["time"])
    return cores


def _phase_cores(samples):
    """The mean for each tenth of a second of a window."""
    clock = [samples[0]["slices"][-1], *(seconds for sample in samples[1:] for seconds in sample["slices"])]
    per_s = len(samples[0]["slices"])
    used, phases = [max(0, after - before) for before, after in zip(clock, clock[1:])], per_s * plans.WINDOW_S
    return Counter({phase: per_s * mean(used[phase::phases] or [0]) for phase in range(phases)})
