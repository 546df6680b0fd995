"""Senders that ask for too much, and the judges of how they are turned away."""

import itertools
import json
import os
import re
import subprocess
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from signal import SIGKILL

from cluster import FAULTS
from judges import answers, judge, ledger, receipted, unless
from traffic import document, now_ms
from wire import call

HOARDERS = 48


def quota_on(budget, others=0):
    """A source gets a third of what is free of 70% of the budget. Each of the hoarder's sessions takes 335 bytes, and another's under 500."""
    return int((0.7 * budget - 500 * others) / 4 / 335)


def hoard(cluster):
    """One source makes a session for each batch, before and after a crash of all. Others then begin in its group."""
    load, rng, spare = cluster.load, cluster.rng, threading.local()

    def offer(source, session, sequence=0, kind="hoard"):
        batch = load.batch(source, f"h{session}", sequence, [(now_ms(), source, "hot", "constant", session * 2 + sequence)], kind)
        while load.post(rng, batch, timeout=10, spare=vars(spare)) in (0, 429, 503) and not over_quota(batch) and not load.over.wait(0.1):
            pass

    page = b"".join(call(url, "GET", "/metrics?only=node")[1] for url in cluster.urls())
    cluster.record["budget"] = float(re.search(rb"magpie_sessions_budget_bytes\{.*\} (\S+)", page)[1])
    beyond = quota_on(cluster.record["budget"]) + 200
    with ThreadPoolExecutor(HOARDERS) as pool:
        list(pool.map(offer, itertools.repeat("hoarder"), range(beyond)))
        cluster.outage(list(cluster.nodes), SIGKILL, 0, 1)
        cluster.settle()
        list(pool.map(offer, itertools.repeat("hoarder"), range(beyond, beyond + 200)))
        list(pool.map(lambda i: (offer("hoarder", i, 1, "valid"), offer(f"newcomer-{i}", 0, 0, "valid")), range(1500)[::5]))

    def shown():
        pages = b"".join(call(url, "GET", "/metrics?only=node")[1] for url in cluster.urls())
        cluster.record["hoard_gauges"] = list(map(float, re.findall(rb'source_sessions\{.*source="hoarder".*\} (\S+)', pages)))
        return cluster.record["hoard_gauges"]
    cluster.until(shown, "a metric that names the hoarder")


def over_quota(batch):
    return [a for a in answers(batch, 429) if b"sessions" in a["body"]]


def overload(cluster):
    """All nodes share one processor, while one source sends 32 MB at once."""
    load, rng, ours = cluster.load, cluster.rng, sorted(os.sched_getaffinity(0))

    def pin(processors):
        for node in cluster.nodes.values():
            subprocess.run(["taskset", "-acp", ",".join(map(str, processors)), str(node["pid"])], capture_output=True)

    def large(sequence):
        events = [(now_ms(), "glutton", rng.randbytes(64).hex(), "us-east-1", i) for i in range(4000)]
        batch = load.batch("glutton", session, sequence, events)
        return batch, json.dumps(document(*batch["id"], events)).encode()

    session = str(now_ms())
    offers = list(map(large, range(64)))
    cluster.note("all on one processor")
    pin(ours[-1:])
    with ThreadPoolExecutor(len(offers)) as pool:
        sending = pool.map(lambda offer: load.deliver(rng, offer[0], body=offer[1], timeout=20), offers)
        cluster.wait(12, 15)
        pin(ours)
        cluster.note("back")
        list(sending)


FAULTS.update({"hoard": hoard, "overload": overload})


@judge
def quota(record):
    """A source gets a third of its group's free memory for sessions, also across a crash. Its known sessions and other sources go on."""
    hoarded = [b for b in record["batches"] if b["kind"] == "hoard"]
    if hoarded:
        held = sum(bool(answers(b, 200)) for b in hoarded)
        least, most = quota_on(record["budget"], others=500), quota_on(record["budget"]) + 10  # The first names are shorter.
        # At spread 1 every group counts the session, and some may still admit one of the tries under way that others refuse.
        shown = record["hoard_gauges"]
        yield unless(shown and least <= held and all(held <= gauge <= min(most, held + HOARDERS) for gauge in shown), "held, and shown", held, record["hoard_gauges"])
        groups = {row[1]: row[5] // 16 for row in record["replay"] if row[1].startswith(("hoarder", "newcomer-"))}
        yield unless(Counter(groups.values())[groups["hoarder"]] > 1, "no newcomer was saved in the hoarder's group")
        for batch in record["batches"]:
            yield unless(batch["kind"] == "hoard" or not over_quota(batch), "shut out", batch["id"], over_quota(batch))


@judge
def overloaded(record):
    """A batch that got 429 is saved when it is sent again, and once. `errors` judges the 429 itself."""
    promised, unknown, found = ledger(record)
    for batch in record["batches"]:
        if batch["kind"] == "valid" and answers(batch, 429) and batch["id"][0] != "leaper":
            yield unless(answers(batch, 200) and all(0 <= found[e] - promised[e] <= unknown[e[0]] for e in receipted(record, batch)),
                         "turned away, and then not saved once", batch["id"])


def reasons(record):
    """Why 429 was answered, and how often."""
    details = (json.loads(a["body"]).get("detail", "") for b in record["batches"] for a in answers(b, 429))
    return Counter(re.sub(r"\d+", "N", detail) for detail in details)
