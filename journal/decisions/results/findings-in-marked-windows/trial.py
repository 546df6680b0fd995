"""Prints each window's changes while one of ten senders lags, a region fails, and a backlog arrives.

Usage: trial.py URL, for an idle cluster with windows of two seconds.
"""
import json
import random
import sys
import time
import urllib.request

URL, WINDOW_MS = sys.argv[1], 2000
LAGS, FAILS, SURGES, WINDOWS = range(8, 16), range(10, 14), range(19, 21), 22


def call(path: str, body: object = None) -> dict:
    with urllib.request.urlopen(URL + path, None if body is None else json.dumps(body).encode()) as answer:
        return json.load(answer)


def events(source: int, step: int, time_ms: int) -> list[dict]:
    """Each source has five merchants of its own."""
    failing = source < 5 and step in FAILS
    usual = [f"m{source}-{i % 5}" for i in range(500)]
    return [{"time_ms": time_ms, "merchant": name, "region": "us" if source < 5 else "eu",
             "latency_us": random.randint(5000, 9000), "failed": failing and random.random() < 0.2}
            for name in usual + ["m0-0"] * 400 * (source == 0 and step in SURGES)]


first = int(time.time() * 1000) // WINDOW_MS + 1
held: list[dict] = []
for step in range(WINDOWS):
    start_ms = (first + step) * WINDOW_MS
    time.sleep(max(0, (start_ms + 500) / 1000 - time.time()))
    for source in range(10):
        batch, watermark_ms = events(source, step, start_ms + 400), start_ms + WINDOW_MS
        if source == 9 and step in LAGS:
            held, batch, watermark_ms = held + batch, [], (first + LAGS[0]) * WINDOW_MS
        elif source == 9:
            held, batch = [], held + batch
        call("/v1/events", {"source": f"api-{source}", "session": "s", "sequence": step, "watermark_ms": watermark_ms, "events": batch})
time.sleep(5)
for step in range(LAGS[0] - 1, WINDOWS):
    result = call(f"/v1/windows/{first + step}")
    print(step, "cut_short" * result["cut_short"], result["events"], result["redated_events"], [f"{c['kind']} {c['name']}" for c in result["changes"]])
