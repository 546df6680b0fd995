"""A series of runs with fixed times, so that machines can follow it without talking to each other."""

import random
import subprocess
import time
from types import SimpleNamespace

WINDOW_S = 10
# After the load ends: the last acks, and then stopping everything.
ACKS_S = 5
STOP_S = 2
# After the measurement, which the profiler would disturb.
PROFILE_S = 20
# A fault falls about a window's end, before its result can be out.
FAULT_OFFSETS_S = (-0.1, 0.2)
LOCAL_FAULTS = ("kill", "pause", "restart", "slow")


def make(args, reader_checks):
    """Takes the variants in turn, again and again, with a new seed for each round."""
    for name in {variant.split(",")[0] for variant in args.variants if ",tls=" in variant}:
        nodes = [f"n{i}={host}" for i, host in enumerate(args.servers)]
        command = [*launcher(_magpies(args)[name]), "secrets", "--dir", f"{args.secrets}/{name}", *nodes]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    draw = random.SystemRandom()
    runs = []
    begin = time.time() + args.delay
    for _ in range(args.rounds):
        seed = draw.randrange(1 << 30)
        for variant in args.variants:
            run = _run(args, variant, seed, begin)
            run["name"] = f"{int(begin)}-{seed}"
            runs.append(run)
            begin = run["end"] + STOP_S
    return {
        "servers": args.servers,
        "loaders": args.loaders,
        "port": args.port,
        "secrets": args.secrets,
        "reader_checks": reader_checks,
        "magpies": _magpies(args),
        "profiler": args.profiler,
        "runs": runs,
    }


def _run(args, variant, seed, begin):
    name, *changes = variant.split(",")
    changes = dict(change.split("=", 1) for change in changes)
    own = lambda key: int(float(changes.pop(key, getattr(args, key))))
    load_from = _whole(begin + own("startup"))
    measure_from = load_from + _whole(own("warmup"))
    kinds = changes.pop("faults").split("+") if "faults" in changes else args.faults
    servers = int(changes.pop("servers", len(args.servers)))
    # Flink's job manager is on the last server, and has no standby here.
    only_magpie = all(other.split(",")[0] in _magpies(args) for other in args.variants)
    faults = _faults(args, kinds, servers if only_magpie else servers - 1, measure_from, random.Random(seed))
    duration = own("duration")
    measure_to = measure_from + _whole(len(faults) * args.fault_gap or duration)
    # An event-time window closes only when later events come.
    load_to = measure_to + 2 + (PROFILE_S if "profile" in changes else 0)
    return {
        "variant": variant,
        "side": name,
        "seed": seed,
        "servers": servers,
        "rate": own("rate"),
        "sources": own("sources"),
        "partitions": own("partitions"),
        "parallelism": own("parallelism"),
        "changes": changes,
        "faults": faults,
        "begin": begin,
        "load_from": load_from,
        "measure_from": measure_from,
        "measure_to": measure_to,
        "load_to": load_to,
        "end": load_to + ACKS_S,
    }


def _magpies(args):
    return dict(pair.split("=", 1) for pair in args.magpie)


def _faults(args, kinds, targets, start, draw):
    return [
        {
            "kind": kind.partition("@")[0],
            "server": int(kind.partition("@")[2] or (i + i // targets) % targets),
            "at": start + WINDOW_S + i * args.fault_gap + round(draw.uniform(*FAULT_OFFSETS_S), 2),
            "seconds": args.fault_length,
        }
        for i, kind in enumerate(kinds)
    ]


def _whole(seconds):
    return int(-(-seconds // WINDOW_S) * WINDOW_S)


def launcher(checkout):
    return ["env", f"MAGPIE_LIB={checkout}/cli/target/lib", f"{checkout}/cli/src/release/magpie"]


def runs_of(plan):
    return [SimpleNamespace(**run) for run in plan["runs"]]


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))
