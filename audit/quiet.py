"""Drills with few and punctual senders. The usual traffic repeats its batches, and so has most windows marked."""

import itertools
import json
import random
import threading
import time

import spans
import traffic
from marks import MINUTE_S, NOTICED_S
from stage import Stage, drill

SDK_DELAY_S = 5


def punctual(rng: random.Random, load: traffic.Traffic, source: str, silenced: threading.Event) -> None:
    """Sends ten batches a second, each with a watermark."""
    url = rng.choice(load.cluster.urls())
    for sequence in itertools.count():
        if silenced.wait(0.1) or load.quiet.is_set():
            return
        now = traffic.now_ms()
        batch = load.batch(source, "s", sequence, [traffic.draw(rng, now, source) for _ in range(10)])
        load.deliver(rng, batch, body=json.dumps({**traffic.document(source, "s", sequence, batch["events"]), "watermark_ms": now}).encode(), timeout=20, url=url)


def default_sdk(rng: random.Random, load: traffic.Traffic) -> None:
    """Exports the spans of the last five seconds, every five seconds."""
    while not load.quiet.wait(SDK_DELAY_S):
        events = [traffic.draw(rng, traffic.now_ms() - rng.randrange(SDK_DELAY_S * 1000), "otlp-sdk") for _ in range(200)]
        made = [{"id": rng.randbytes(8), "kind": spans.SERVER, "end": at * 10**6, "start": at * 10**6 - latency * 1000,
                 "attributes": {"merchant.id": merchant, "cloud.region": region}} for at, _, merchant, region, latency in events]
        export = {"resources": [({"service.instance.id": "otlp-sdk"}, made)], "events": events, "rejected": 0, "attempts": []}
        load.record["exports"].append(export)
        while spans.post(rng, load.cluster.urls(), export, timeout=20) != 200 and not load.over.wait(0.1):
            pass


def begin(stage: Stage) -> threading.Event:
    """Starts four punctual senders. The event silences one of them."""
    stage.found()
    stage.begin(senders=False)
    silences = [threading.Event() for _ in range(4)]
    for index in range(4):
        stage.load.spawn(stage.load.senders, lambda rng, i: punctual(rng, stage.load, f"punctual-{i}", silences[i]), index)
    time.sleep(8)
    return silences[0]


@drill
def silent_sender(stage: Stage) -> None:
    """A healthy cluster marks nothing. A sender that dies marks a minute, and no more. Then a backlog marks the windows that it belongs to."""
    silence, began = begin(stage), time.time()
    time.sleep(12)
    stage.record["calm"].append((began, time.time() - NOTICED_S))
    silence.set()
    stage.record["silenced"].append(silent := time.time())
    time.sleep(MINUTE_S + 20)
    backlog = [traffic.draw(stage.rng, traffic.now_ms() - age, "backlog") for age in [*range(8000, 10_000, 10), 5000]]
    stage.record["calm"].append((silent + MINUTE_S + 2 * NOTICED_S, time.time() - NOTICED_S))
    stage.load.deliver(stage.rng, stage.load.batch("backlog", "s", 0, backlog), timeout=20)
    now = traffic.now_ms() // stage.record["window_ms"]
    time.sleep(4)
    for url, strict, first in itertools.product(stage.urls(), (False, True), (now - 12, now - 6)):
        for kind, *more in (("rollup",), ("series", 1), ("merchant", 1, "hot"), ("merchant", 1, "nobody")):
            stage.load.ask(url, kind, (first, now - 2, *more), strict=strict)
    stage.end()


@drill
def default_exporter(stage: Stage) -> None:
    """An SDK exports every five seconds, beside senders whose watermarks would close each window at once."""
    stage.record["exports"] = []
    begin(stage)
    stage.load.spawn(stage.load.senders, lambda rng: default_sdk(rng, stage.load))
    time.sleep(32)
    stage.end()
    stage.record["findings"] += [("P80", case) for case in spans.otlp_once(stage.record)]
