"""Markdown tables from the runs' records."""

from statistics import mean, median

REFERENCE_RATE = 3_000_000
NOT_SERVERS = ("senders", "stalling", "reader")


def cpu_per_million(run, *names):
    """CPU seconds for a million events, of these processes or of all."""
    return sum(cores for name, cores in run["cores"].items() if not names or name in names) * 1e6 / run["rate"]


def label(run):
    """Without the changes that the variant may end in."""
    return run["side"] + ("" if run["rate"] == REFERENCE_RATE else f" at {run['rate'] / 1e6:g} M/s")


def measured(run):
    return [window for window in run["windows"] if window["window"] >= run["first_measured"]]


def by_variant(runs):
    groups = {}
    for run in runs:
        groups.setdefault(run["variant"], []).append(run)
    return groups


def everything(runs):
    healthy = [run for run in runs if not run["faults"]]
    faulty = [run for run in runs if run["faults"]]
    tables = [costs(healthy), accuracy(healthy)] if healthy else []
    return "\n\n".join(tables + ([faults(faulty), fault_totals(faulty)] if faulty else []))


def costs(runs):
    head = "Variant|Seed|Kept up|CPU-s a million: senders|storage|Flink|all|Ack p50 / p99, ms"
    return _table(head + "|Freshness median / worst, ms|Bytes an event and copy|Server MB", map(_cost_row, runs))


def _cost_row(run):
    fresh = [window["freshness_ms"] for window in measured(run)]
    parts = (("senders",), ("node", "broker"), ("flink", "jobmanager"), ())
    return [
        run["variant"].replace(",", ", "),
        run["seed"],
        "yes" if run["sustained"] else "**no**",
        *(f"{cpu_per_million(run, *names):.2f}" for names in parts),
        "{} / {}".format(*run["ack_ms"]),
        f"{median(fresh):.0f} / {max(fresh)}" if fresh else "none",
        run["stored_bytes_per_copy"],
        run["peak_mb"].get("server"),
    ]


def details(runs):
    """What tells two versions of Magpie apart. CPU is in cores, and covers all servers or all senders."""
    head = "Variant|Seed|Batch ms|Right|Servers|Their compilers|Their machines|Senders|Client threads|Close, CPU ms: fold / burst|Ack p50 / p99, ms"
    head += "|Freshness median / worst, ms|Redated|Widest count / percentile|Bytes an event and copy|Server MB"
    return _table(head, map(_detail_row, runs))


def is_right(run):
    """All is acknowledged, no result is partial or breaks a claim, and each event that one lacks is redated into another."""
    total = lambda key: sum(window[key] for window in run["windows"])
    lacking = total("absent") - total("redated")
    # The last window's late events go to a window that is not checked.
    adds_up = bool(run["windows"]) and 0 <= lacking <= run["windows"][-1]["absent"]
    return run["all_acked"] and adds_up and not (run["missing_windows"] or total("partial") or total("broken") or total("rewrites"))


def close_ms(run):
    """The servers' CPU time in a window's first three seconds, beyond what they take at the rate of the other seven."""
    phases = run["server_cores_by_phase"]
    first = len(phases) * 3 // 10
    return 3000 * (mean(phases[:first]) - mean(phases[first:]))


def server_cores(run):
    return sum(cores for name, cores in run["cores"].items() if name != "senders")


def _detail_row(run):
    windows = measured(run)
    fresh = [window["freshness_ms"] for window in windows]
    widest = lambda key: f"{100 * max((window[key] for window in windows), default=0):.2f}%"
    return [
        run["variant"].replace(",", ", "),
        run["seed"],
        run["batch_ms"],
        "yes" if is_right(run) else "**no**",
        f"{server_cores(run):.2f}",
        f"{sum(cores for name, cores in run['thread_cores'].items() if 'Compiler' in name and not name.startswith(NOT_SERVERS)):.2f}",
        run["machine_cores"]["server"],
        f"{run['cores']['senders']:.2f}",
        run["thread_cores"].get("senders:magpie-client", ""),
        f"{10_000 * run['thread_cores'].get('node:compute', 0):.0f} / {close_ms(run):.0f}",
        "{} / {}".format(*run["ack_ms"]),
        f"{median(fresh):.0f} / {max(fresh)}" if fresh else "none",
        f"{100 * sum(window['redated'] for window in windows) / max(1, sum(window['events'] for window in windows)):.3f}%",
        f"{widest('count_width')} / {widest('latency_width')}",
        run["stored_bytes_per_copy"],
        run["peak_mb"].get("server_with_warmup"),
    ]


def accuracy(runs):
    """Of the windows that hold just their own events, so that the error is the summaries' alone."""
    rows = []
    for variant, group in by_variant(runs).items():
        windows = [window for run in group for window in measured(run)]
        whole = [window for window in windows if not window["absent"] and not window["redated"]]
        worst = lambda key: f"{100 * max(window[key] for window in whole):.2f}%" if whole else "none"
        rows.append(
            [
                variant,
                f"{len(whole)} of {len(windows)}",
                _broken(group),
                min((window["top_found"] for window in whole), default="none"),
                *map(worst, ("count_width", "count_error", "latency_width", "latency_error")),
            ]
        )
    head = "Variant|Whole windows|Claims broken|Of the top 100|Widest count|Its worst error"
    return _table(head + "|Widest percentile|Its worst error", rows)


def faults(runs):
    kinds = list(dict.fromkeys(fault["kind"] for run in runs for fault in run["faults"]))
    seconds = lambda fault: "none" if fault["freshness_ms"] is None else f"{fault['freshness_ms'] / 1000:.1f}"
    of_kind = lambda run, kind: ", ".join(seconds(fault) for fault in run["faults"] if fault["kind"] == kind)
    rows = ([run["variant"], run["seed"], *(of_kind(run, kind) for kind in kinds)] for run in runs)
    return _table("|".join(["Freshness, s", "Seed", *kinds]), rows)


def fault_totals(runs):
    rows = []
    for run in runs:
        total = lambda key: sum(window[key] for window in measured(run))
        rows.append(
            [
                run["variant"],
                "yes" if run["all_acked"] else "**no**",
                f"{100 * total('absent') / max(1, total('events')):.3f}%",
                f"{total('absent') - total('redated'):,}",
                total("partial"),
                total("rewrites"),
                _broken([run]),
            ]
        )
    return _table("Variant|All acknowledged|Not in their own window|In no window|Partial|Rewritten|Claims broken", rows)


def _broken(runs):
    windows = [window for run in runs for window in run["windows"]]
    return f"{sum(window['broken'] for window in windows)} of {sum(window['bounds'] for window in windows):,}"


def _table(head, rows):
    cells = [head.split("|"), ["---"] * (head.count("|") + 1), *rows]
    return "\n".join("| " + " | ".join(map(str, row)) + " |" for row in cells)
