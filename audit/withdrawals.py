"""A sender that gives up on batches while tries of them are under way, and its judges."""

import itertools
import json
import threading
import time
from collections import Counter

from judges import answers, judge, unless
from traffic import FICKLE, document, draw, now_ms
from wire import call

UNSETTLED = (0, 429, 503)


def post(rng, load, batch, path, timeout=3):
    url, began = rng.choice(load.cluster.urls()), time.time()
    status, body, _ = call(url, "POST", path, json.dumps(document(*batch["id"], batch["events"])), timeout=timeout, scope="ingest")
    batch["attempts" if path == "/v1/events" else "withdrawals"].append(
        {"url": url, "began": began, "ended": time.time(), "status": status, "body": body})
    return status


def withdrawer(rng, load, source, sends=True):
    """Withdraws before, beside or after a try, and asks again much later. Without `sends`, nothing of it can be saved."""
    mine = []
    for sequence in itertools.count():
        if load.quiet.wait(rng.uniform(0.05, 0.4)):
            return
        events = [(*draw(rng, now_ms(), source)[:4], sequence * 100 + i) for i in range(rng.choice([1, 8, 40]))]
        if load.fickle.is_set() and rng.random() < 0.3:
            events[0] = (*events[0][:3], FICKLE, events[0][4])
        batch = {"id": (source, f"s{sequence // 500}", sequence), "events": events, "attempts": [], "withdrawals": []}
        load.record["withdrawn"].append(batch)
        for _ in range(rng.choice([0, 1, 1, 1, 2]) * sends):
            threading.Timer(rng.uniform(0, 0.03), post, (rng, load, batch, "/v1/events", rng.choice([0.003, 20]))).start()
        time.sleep(rng.choice([0, 0.015, 0.015, 0.1]))
        while post(rng, load, batch, "/v1/withdrawals", rng.choice([0.3, 3])) in UNSETTLED:
            if load.over.wait(0.1):
                return
        mine.append(batch)
        for path in ("/v1/events", "/v1/withdrawals"):
            post(rng, load, rng.choice(mine[-rng.choice([1, 20, 10**9]):]), path)


def verdict_on(batch):
    """The first answer to a withdrawal, and the indexes that it lists."""
    first = next((w for w in batch["withdrawals"] if w["status"] == 200), None)
    return first, first and json.loads(first["body"])["saved"]


@judge
def withdrawal_true(record):
    """Of a withdrawn batch, the replay holds just the events that the answer lists, each once."""
    found = Counter(row[:5] for row in record["replay"] if row[1].startswith("withdrawer-"))
    for batch in record["withdrawn"]:
        first, listed = verdict_on(batch)
        times = [found.pop(event, 0) for event in batch["events"]]
        yield unless(first and times == [i in listed for i in range(len(times))], "listed, and saved", batch["id"], listed, times)
    yield from (unless(False, "never sent", event) for event in found)


@judge
def withdrawal_final(record):
    """A withdrawal's answer never changes. No try gets a receipt unless all is listed, and then none is refused as withdrawn."""
    for batch in record["withdrawn"]:
        first, listed = verdict_on(batch)
        for answer in batch["withdrawals"]:
            if answer["status"] not in UNSETTLED:
                yield unless(first and answer["body"] == first["body"], "another answer", batch["id"], first, answer)
        for answer in answers(batch, 200, 409) * bool(first):
            yield unless((answer["status"] == 200) == (len(listed) == len(batch["events"])), "a try disagrees", batch["id"], listed, answer)
