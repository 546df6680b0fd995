"""`send URL FILE` floods a cluster with wide labels. `check URL OTHER FILE` judges both clusters' breakdowns by that record."""

import collections
import itertools
import json
import math
import random
import sys
import time
import urllib.request

WINDOW_MS = 2000
KEYS = ("endpoint", "network", "a", "b", "c", "d", "request")


def call(url, body=None):
    request = urllib.request.Request(url, body and json.dumps(body).encode(), {"Content-Type": "application/json"})
    with urllib.request.urlopen(request, timeout=60) as answer:
        return json.load(answer)


def event_of(draw, is_flood):
    labels = {"endpoint": f"/e{draw.randrange(5)}", "network": f"n{draw.randrange(3)}"}
    event = {"time_ms": int(time.time() * 1000), "merchant": f"m{draw.randrange(50)}", "region": "eu", "labels": labels,
             "latency_us": int(draw.lognormvariate(11, 0.5)), "failed": draw.random() < 0.05, "amount": draw.randrange(9999), "unit": "USD"}
    if is_flood:
        labels.update({key: str(int(values ** draw.random())) for key, values in zip("abcd", (1000, 1024, 3000, 10000))})
        labels.update(endpoint=f"/f{draw.randrange(10000)}", request=str(draw.getrandbits(60)))
        event.update(latency_us=draw.getrandbits(draw.choice((40, draw.randint(1, 40)))), amount=draw.getrandbits(48), unit=f"U{draw.randrange(100)}")
    return event


def send(url, file):
    draw, record, numbers = random.Random(1), [], itertools.count()
    for second in range(70):
        batch = [event_of(draw, False) for _ in range(100)] + [event_of(draw, True) for _ in range(8000 * (20 <= second < 35))]
        if second >= 55:
            batch += [{**event_of(draw, False), "latency_us": 9_000_000, "labels": {"endpoint": "/slow", "network": "slow"}} for _ in range(40)]
        for at in range(0, len(batch), 1000):
            events = [{**one, "time_ms": int(time.time() * 1000)} for one in batch[at:at + 1000]]
            receipt = call(url + "/v1/events", {"source": "s", "session": file, "sequence": next(numbers), "events": events})
            moved = {one["index"]: one["window"] for one in receipt.get("redated", [])}
            record += [{**one, "window": moved.get(i, one["time_ms"] // WINDOW_MS)} for i, one in enumerate(events)]
        time.sleep(1 - time.time() % 1)
    print([(one["kind"], one["name"]) for one in call(url + "/v1/changes")["changes"]])
    with open(file, "w") as out:
        json.dump(record, out)


def judge(answer, events, keys):
    """Returns how many bounds it has checked."""
    groups = collections.defaultdict(list)
    for one in events:
        groups[tuple(one["labels"].get(key) for key in keys)].append(one)
    groups.pop((None,) * len(keys), None)
    triples = [(answer["events"], sum(map(len, groups.values())), answer.get("events_upper", answer["events"]))]
    for row in answer["rows"]:
        own = groups.pop(tuple(row["labels"].get(key) for key in keys))
        triples.append((row["events"]["lower"], len(own), row["events"]["upper"]))
        triples.append((row["failed_events"]["lower"], sum(one["failed"] for one in own), row["failed_events"]["upper"]))
        latencies = sorted(one["latency_us"] for one in own)
        triples += [(p["lower_us"], latencies[math.ceil(round(p["q"] * len(own), 6)) - 1], p["upper_us"]) for p in row["percentiles"]]
        sums, failed = collections.Counter(), collections.Counter()
        for one in own:
            sums[one["unit"]] += one["amount"]
            failed[one["unit"]] += one["amount"] * one["failed"]
        for unit in row["amounts"]:
            triples.append((int(unit["sum"]["lower"]), sums.pop(unit["unit"]), int(unit["sum"]["upper"])))
            triples.append((int(unit["failed_sum"]["lower"]), failed[unit["unit"]], int(unit["failed_sum"]["upper"])))
        triples += [(0, total, int(row.get("unlisted_unit_upper", 0))) for total in sums.values()]
    triples += [(0, len(own), answer["unlisted_upper"]) for own in groups.values()]
    false = [one for one in triples if not one[0] <= one[1] <= one[2]]
    assert not false and not answer["missing"], (keys, false[:5], answer["missing"])
    return len(triples)


def check(url, other, file):
    with open(file) as source:
        record = json.load(source)
    first, last = record[0]["window"] + 1, record[-1]["window"]
    flood = [one["window"] for one in record if "a" in one["labels"]]
    bounds = 0
    for start, end in ((first, last), (flood[0], flood[-1]), (flood[0] + 1, flood[0] + 4), (flood[0] + 2, flood[0] + 2), (flood[-1] + 1, last)):
        events = [one for one in record if start <= one["window"] <= end]
        for keys in [(key,) for key in KEYS] + [("network", "c")]:
            both = [call(f"{node}/v1/breakdown?from={start}&to={end}&by={','.join(keys)}") for node in (url, other)]
            bounds += sum(judge(answer, events, keys) for answer in both)
            print(start - first, end - first, keys, "same" if both[0]["rows"] == both[1]["rows"] else "DIFFER",
                  [(answer.get("view"), len(answer["rows"]), answer["unlisted_upper"]) for answer in both])
    print(bounds, "bounds hold")


if __name__ == "__main__":
    if sys.argv[1] == "send":
        send(*sys.argv[2:])
    else:
        check(*sys.argv[2:])
