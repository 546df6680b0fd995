"""OpenTelemetry exports: a sender that retries as widely as the documents allow, and its judges."""

import gzip
import json
import re
import struct
import time
from collections import Counter

from judges import answers, judge, unless
from wire import call

SERVER, CLIENT = 2, 3
LOCAL_PARENT = 0x101
RETRY_SECONDS = 300


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, content):
    return varint(number << 3 | 2) + varint(len(content)) + content


def as_protobuf(resources):
    def attributes(number, pairs):
        return b"".join(field(number, field(1, k.encode()) + field(2, field(1, v.encode()))) for k, v in pairs.items())

    def span(s):
        return field(2, field(1, s.get("parent", s["id"]) * 2) + field(2, s["id"]) + bytes([6 << 3, s["kind"]])
                     + struct.pack("<BQBQ", 7 << 3 | 1, s["start"], 8 << 3 | 1, s["end"]) + attributes(9, s["attributes"])
                     + (field(4, s["parent"]) + varint(16 << 3 | 5) + struct.pack("<I", LOCAL_PARENT) if "parent" in s else b""))
    return b"".join(field(1, field(1, attributes(1, r)) + field(2, b"".join(map(span, spans)))) for r, spans in resources)


def as_json(resources):
    def attributes(pairs):
        return [{"key": k, "value": {"stringValue": v}} for k, v in pairs.items()]

    def span(s):
        return {"traceId": s.get("parent", s["id"]).hex() * 2, "spanId": s["id"].hex(), "kind": s["kind"], "startTimeUnixNano": str(s["start"]),
                "endTimeUnixNano": str(s["end"]), "attributes": attributes(s["attributes"]),
                **({"parentSpanId": s["parent"].hex(), "flags": LOCAL_PARENT} if "parent" in s else {})}
    return json.dumps({"resourceSpans": [{"resource": {"attributes": attributes(r)}, "scopeSpans": [
        {"spans": list(map(span, spans))}]} for r, spans in resources]}).encode()


def make_export(rng, draw):
    """Several sources, one perhaps nameless. Some spans are alike but for their ids, and some must not count."""
    export = {"resources": [], "events": [], "rejected": 0, "attempts": [], "made": time.time()}
    for source in rng.sample(["otlp", *(f"otlp-pod-{i}" for i in range(9))], rng.choice([1, 1, 5])):
        events = [draw(rng, int(time.time() * 1000) - rng.choice([0, 0, 5000]), source) for _ in range(rng.choice([1, 8, 40]))]
        spans = []
        for event in events + events[:rng.choice([0, 2])]:
            end, flaw = event[0] * 10**6 + rng.randrange(10**6), rng.random()
            spans.append({"id": rng.randbytes(8), "kind": CLIENT if flaw < 0.1 else SERVER, "end": end,
                          "start": end - event[4] * 1000 - rng.randrange(1000),
                          "attributes": {"merchant.id": event[2], "cloud.region": event[3]}})
            if flaw > 0.95:
                del spans[-1]["attributes"]["merchant.id"]
                export["rejected"] += 1
            elif flaw >= 0.1:
                export["events"].append(event)
        # An inner server span without a merchant is ignored, in any company and order.
        spans += [{**outer, "id": outer["id"][::-1], "parent": outer["id"], "kind": SERVER, "attributes": {"cloud.region": "inner"}}
                  for outer in spans[::7]]
        export["resources"].append(({} if source == "otlp" else {"service.instance.id": source}, spans))
    return export


def post(rng, urls, export, timeout=None):
    kind, encode = rng.choice([("application/json", as_json), ("application/x-protobuf", as_protobuf)])
    url, body, headers = rng.choice(urls), encode(export["resources"]), {"Content-Type": kind}
    if rng.random() < 0.3:
        body, headers["Content-Encoding"] = gzip.compress(body, 1), "gzip"
    status, answer, got = call(url, "POST", "/v1/traces", body, headers, timeout or rng.choice([0.01, 0.3, 2, 8]))
    export["attempts"].append({"url": url, "ended": time.time(), "status": status, "body": answer, "type": kind,
                               "retry_after": got.get("retry-after")})
    return status


def exporter(rng, traffic, draw):
    """Sends an export until it is saved, or gives up on it. Then it repeats an earlier one."""
    exports = traffic.record["exports"]
    while not traffic.quiet.wait(rng.uniform(0, 0.5)):
        exports.append(export := make_export(rng, draw))
        while (post(rng, traffic.cluster.urls(), export) in (0, 429, 503) and rng.random() < 0.95
               and time.time() < export["made"] + RETRY_SECONDS and not traffic.over.wait(0.1)):
            pass
        earlier = rng.choice(exports[-rng.choice([3, 50, 10**9]):])
        if time.time() < earlier["made"] + RETRY_SECONDS:
            post(rng, traffic.cluster.urls(), earlier)


def regrouper(rng, traffic, draw):
    """Sends each span several times, always in other company. The record gets an export for each span, and one for each request."""
    recent = []
    while not traffic.quiet.wait(rng.uniform(0, 0.2)):
        for resource, spans in make_export(rng, draw)["resources"]:
            for span in spans:
                attributes, source = span["attributes"], resource.get("service.instance.id", "otlp")
                counts = span["kind"] == SERVER and "merchant.id" in attributes
                events = [(span["end"] // 10**6, source, attributes["merchant.id"], attributes["cloud.region"],
                           (span["end"] - span["start"]) // 1000)] if counts else []
                recent.append({"resource": resource, "span": span, "events": events, "attempts": [], "made": time.time()})
                traffic.record["exports"].append(recent[-1])
        recent = [each for each in recent if time.time() < each["made"] + RETRY_SECONDS]
        for _ in range(2):
            pool = recent[-rng.choice([100, 100, 1000, 10**9]):]
            chosen, entries = rng.sample(pool, min(len(pool), rng.choice([1, 20, 100]))), {}
            for each in chosen:
                entries.setdefault((str(each["resource"]), rng.randrange(3)), (each["resource"], []))[1].append(each["span"])
            request = {"resources": list(entries.values()), "events": [], "attempts": [],
                       "rejected": sum(each["span"]["kind"] == SERVER and "parent" not in each["span"] and not each["events"]
                                       for each in chosen)}
            post(rng, traffic.cluster.urls(), request)
            traffic.record["requests"].append(request)
            for each in chosen:
                each["attempts"] += request["attempts"]


@judge
def otlp_once(record):
    """Each server span that names a merchant counts once, however often and wherever it is sent. With no 200, at most once."""
    sent, promised = Counter(), Counter()
    for export in record["exports"]:
        sent.update(export["events"])
        promised.update(export["events"] if answers(export, 200) else [])
    found = Counter((row[0], re.sub(r"^otlp-\d+$", "otlp", row[1]), *row[2:5]) for row in record["replay"] if row[1].startswith("otlp-"))
    for event in sent | found:
        yield unless(promised[event] <= found[event] <= sent[event], "promised, saved, sent", event,
                     promised[event], found[event], sent[event])


def rejected_in(answer):
    if answer["type"] == "application/json":
        return int(json.loads(answer["body"]).get("partialSuccess", {}).get("rejectedSpans", 0))
    count = re.match(rb"(?s)\x0a[\x80-\xff]*[\x00-\x7f]\x08([\x00-\x7f])", answer["body"])  # No export has 128 flaws.
    return count[1][0] if count else 0


@judge
def otlp_answers(record):
    """A good export is never refused, and each 200 counts just the outer spans that lack a merchant."""
    for export in record["exports"]:
        for answer in export["attempts"]:
            if answer["status"]:
                yield unless(rejected_in(answer) == export["rejected"] if answer["status"] == 200
                             else answer["status"] == 503 and answer["retry_after"], "wrong answer", export["rejected"], answer)
