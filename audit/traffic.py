"""Hostile senders and curious readers. They judge nothing: they only write down what happened."""

import csv
import gzip
import http.client
import io
import itertools
import json
import random
import threading
import time
from contextlib import closing, suppress
from urllib.parse import quote

from spans import exporter
from wire import TOKENS, bearer, call, connect

AWKWARD = ["a,b", 'say "hi"', "two\nlines", "cr\rlf\r\n", " padded ", "\\", "é", "e\u0301", "\U0001f426" * 32,
           "x" * 128, "x" * 127 + "y", "\0", "nul\0a", "nul\0b", "\u2028", "\ufeff", "\uffff", "</script>",
           "=1+1", "null", "0", "Aa", "BB", "%2F..", "data: x\n\nid: 1", '"BROKEN OFF: no']
REGIONS = ["eu-west-1", "us-east-1", "constant", "extremes", "two-humps", "rising", "rare", 'ré,"gi\non', "r" * 128]
REGION_LIMIT = len(REGIONS) + 12
FICKLE = "fickle"  # A region that is allowed and retired by turns.
FIELDS = ("time_ms", "merchant", "region", "latency_us")
BAD_EVENTS = [("latency_us", v) for v in (-1, 2**40, 2**64 + 5, "7", 7.0, None, True)] + [
    ("time_ms", v) for v in (2**53, -(2**53), 1.5, "now")] + [
    (f, v) for f in ("merchant", "region") for v in ("", "x" * 129, "é" * 65, "\ud800", 7, None)]
BAD_HEADS = [("sequence", -1), ("sequence", 2**62), ("sequence", "1"), ("session", ""), ("source", "s" * 129)]
GUARDED = [("POST", "/v1/events", "ingest")] * 4 + [("POST", "/v1/traces", "ingest"), ("POST", "/v1/withdrawals", "ingest")] + [
    ("GET", path, "read") for path in ("/v1/windows/latest", "/v1/status", "/metrics", "/v1/stream", "/v1/merchants/hot",
                                       "/v1/rollup?from=0&to=0", "/-/ready/../../v1/status")] + [
    ("GET", "/v1/replay?from=0&to=0", "replay"),
    ("PUT", "/v1/nodes/n1/drain", "admin"), ("DELETE", "/v1/nodes/n1", "admin"), ("POST", "/v1/nodes/n1/give-up", "admin"),
    ("PUT", "/v1/voters/n1?node=n4", "admin"), ("DELETE", "/v1/regions/rare", "admin")]


def now_ms():
    return int(time.time() * 1000)


def draw(rng, time_ms, source):
    """One event, as (time_ms, source, merchant, region, latency_us)."""
    kind = rng.random()
    merchant = ("hot" if kind < 0.2 else rng.choice(AWKWARD) if kind < 0.3
                else f"once-{rng.getrandbits(48)}" if kind < 0.4 else f"m{int(rng.paretovariate(0.25)) % 50_000}")
    region = rng.choices(REGIONS, [40, 20, 5, 5, 10, 10, 0.1, 2, 1])[0]
    if region == "constant":
        latency = 1000
    elif region == "extremes":
        latency = rng.choice([0, 1, 2**40 - 1, 2 ** rng.randrange(40), rng.randrange(2**40)])
    elif region == "two-humps":
        latency = rng.randrange(100, 110) * (10**6 if rng.random() < 0.01 else 1)
    elif region == "rising":
        latency = time_ms % 10**7
    else:
        latency = int(rng.lognormvariate(9, 1.5))
    return (time_ms, source, merchant, region, latency)


def document(source, session, sequence, events):
    return {"source": source, "session": session, "sequence": sequence,
            "events": [dict(zip(FIELDS, (e[0], *e[2:]))) for e in events]}


def parse_replay(body):
    rows = csv.reader(io.StringIO(body.decode(), newline=""), strict=True)
    assert next(rows) == "time_ms,source,merchant,region,latency_us,shard,window,failed".split(",")
    return [(int(t), s, m, r, int(l), int(shard), int(w)) for t, s, m, r, l, shard, w, _ in rows]


def client_file(path, rng, seconds, rate):
    """Writes events for `magpie load --csv`, so that we know exactly what the Java client sends."""
    events = [draw(rng, 10**12 + i * 1000 // rate, f"java-{int(rng.paretovariate(0.7)) % 24}")
              for i in range(seconds * rate)]
    with open(path, "w", newline="", encoding="utf-8") as file:
        # Spaces around a name count only within quotes.
        csv.writer(file, quoting=csv.QUOTE_NONNUMERIC).writerows([("time_ms", "source", "merchant", "region", "latency_us"), *events])
    return events


class Traffic:
    replays, rest = 1, 0.5  # How often readers ask for a replay, and how long they rest between ranges at most.
    spare = None  # Connections that they may use again.

    def __init__(self, cluster, record, seed):
        self.cluster, self.record, self.seed = cluster, record, seed
        self.quiet, self.over = threading.Event(), threading.Event()  # No new batches; no more requests.
        self.fickle = threading.Event()  # That region may be used.
        self.senders, self.readers, self.watched, self.saved = [], [], set(), []
        self.newest, self.bodies, self.questions = None, {}, []

    def spawn(self, threads, work, *arguments):
        rng = random.Random(f"{self.seed} {work.__name__} {arguments}")
        threads.append(threading.Thread(target=work, args=(rng, *arguments), daemon=True))
        threads[-1].start()

    def start(self):
        # Some share a source, and ("ab", "c") must not be taken for ("a", "bc").
        names = [("ab", "c"), ("a", "bc"), ("a", "b"), ("a,\n\"", "\0"), ("\U0001f426" * 32, "s" * 128)]
        names += [(f"api-{i // 2}", f"s{i}") for i in range(11)]
        for (source, session), skew in zip(names, itertools.cycle([0, 0, -3000, 0, 3000, 0, -3_600_000, 86_400_000])):
            self.spawn(self.senders, self.sender, source, session, skew)
        for work in (self.repeater, self.vandal, self.region_maker, self.ties, self.leaper, self.walker, self.tearer, self.timed,
                     self.registrar, self.insister):
            self.spawn(self.senders, work)
        if TOKENS:
            self.spawn(self.senders, self.intruder)
        for index in range(3):
            self.spawn(self.senders, lambda rng, _: exporter(rng, self, draw), index)
        for index in range(4):
            self.spawn(self.senders, self.flood, index)
        self.watch()

    def watch(self):
        if not self.watched:
            self.spawn(self.readers, self.listener, None)
            self.spawn(self.readers, self.questioner)
        for url in set(self.cluster.urls()) - self.watched:
            self.watched.add(url)
            for work in (self.poller, self.historian, self.analyst, self.listener):
                self.spawn(self.readers, work, url)

    def batch(self, source, session, sequence, events, kind="valid"):
        batch = {"id": (source, session, sequence), "events": events, "kind": kind, "attempts": []}
        self.record["batches"].append(batch)
        return batch

    def post(self, rng, batch, body=None, headers=None, timeout=None, spare=None, url=None):
        url, headers = url or rng.choice(self.cluster.urls()), dict(headers or {})
        body = body or json.dumps(document(*batch["id"], batch["events"]), ensure_ascii=rng.random() < 0.5).encode()
        if rng.random() < 0.2:
            body, headers["Content-Encoding"] = gzip.compress(body, 1), "gzip"
        began = time.time()
        status, answer, got = call(url, "POST", "/v1/events", body, headers, timeout or rng.choice([0.3, 2, 2, 8]), spare=spare)
        batch["attempts"].append({"url": url, "began": began, "ended": time.time(), "status": status,
                                  "body": answer, "retry_after": got.get("retry-after")})
        return status

    def deliver(self, rng, batch, **request):
        if not request and rng.random() < 0.15:  # The same batch through two nodes at once.
            self.spawn(self.readers, lambda twin_rng, _: self.post(twin_rng, batch), batch["id"])
        while (status := self.post(rng, batch, **request)) in (0, 429, 503) and not self.over.wait(0.1):
            pass
        if status == 200 and batch["kind"] != "bad":
            self.saved.append(batch)

    def sender(self, rng, source, first_session, skew):
        session, numbers, pace = first_session, itertools.count(), rng.choice([0.1, 0.3, 1])
        while not self.quiet.is_set():
            if rng.random() < 0.03:
                session, numbers = f"{rng.getrandbits(64):x}", itertools.count()
            sequences = list(itertools.islice(numbers, rng.choice([1, 1, 4, 12])))
            rng.shuffle(sequences)
            events = []
            for sequence in sequences:
                if not events or rng.random() < 0.9:  # Else an equal batch under a new number.
                    events = [draw(rng, self.clock(rng, skew), source) for _ in range(rng.choice([1, 3, 20, 120]))]
                    events += events[:rng.choice([0, 0, 2])]
                self.deliver(rng, self.batch(source, session, sequence, events))
                if self.quiet.wait(rng.expovariate(1 / pace)):
                    return

    def clock(self, rng, skew):
        edge = now_ms() - now_ms() % self.record["window_ms"]
        if rng.random() < 0.9:
            return now_ms() + skew - rng.randrange(50)
        return rng.choice([edge, edge - 1, edge + self.record["window_ms"], now_ms() - rng.randrange(20_000),
                           0, -1, 2**53 - 1, 1 - 2**53])

    def flood(self, rng, index):
        """Every 15 s, four sources send so many equal merchants that the counter tables must cut."""
        for sequence in itertools.count():
            if self.quiet.wait(15 - time.time() % 15):
                return
            at, source = now_ms() + 1000, f"flood-{index}"
            at -= at % 1000
            events = [(at, source, f"f{rng.randrange(14_000)}", "eu-west-1", rng.randrange(10**6))
                      for _ in range(3000 + 3500 * index)]
            self.deliver(rng, self.batch(source, "s", sequence, events), timeout=10)

    def ties(self, rng):
        """150 merchants with equal counts, across the hundredth place."""
        for sequence in itertools.count():
            if self.quiet.wait(5):
                return
            events = [(now_ms(), "ties", f"tie-{i}", "constant", 1000) for i in range(150)] * 12
            self.deliver(rng, self.batch("ties", "s", sequence, events))

    def repeater(self, rng):
        while not self.quiet.wait(0.05):
            if self.saved:
                self.post(rng, rng.choice(self.saved[-rng.choice([5, 100, 10**9]):]), timeout=1)

    def leaper(self, rng):
        """Numbers its batches in leaps, forwards and backwards, up to the largest that is allowed."""
        for index in itertools.count():
            for sequence in rng.sample([0, 1, 63, 64, 65, 1024, 65_536, 2**31, 2**32, 2**53 + 1, 2**62 - 1], 11):
                if self.quiet.wait(0.5):
                    return
                self.deliver(rng, self.batch("leaper", f"s{index}", sequence, [draw(rng, now_ms(), "leaper") for _ in range(20)]))

    def walker(self, rng):
        """Never retries, so it keeps offering new batches in an outage, and leaves gaps in its numbers."""
        for sequence in itertools.count():
            if self.quiet.wait(0.1):
                return
            events = [draw(rng, now_ms(), "once") for _ in range(20)]
            self.post(rng, self.batch("once", "s", sequence, events, "abandoned"), timeout=rng.choice([0.003, 0.5]))

    def tearer(self, rng):
        """Hangs up before the body's last byte."""
        for sequence in itertools.count():
            if self.quiet.wait(1):
                return
            batch = self.batch("torn", "s", sequence, [draw(rng, now_ms(), "torn")], "torn")
            body = json.dumps(document(*batch["id"], batch["events"])).encode()
            with suppress(OSError), closing(connect(rng.choice(self.cluster.urls()), 1)) as connection:
                connection.request("POST", "/v1/events", body[:-1], {"Content-Length": len(body), **bearer("ingest")})

    def timed(self, rng):
        """Numbers its batches by the time. Some are too old or too new for a session that nobody knows."""
        while not self.quiet.wait(rng.uniform(0.01, 1)):
            events = [draw(rng, now_ms(), "clock") for _ in range(10)]
            if rng.random() < 0.8:
                self.deliver(rng, self.batch("clock", "timed:s", now_ms(), events))
            else:
                wrong = now_ms() + rng.choice([-20, 25 * 60]) * 60_000
                self.deliver(rng, self.batch("clock", f"timed:{rng.getrandbits(64)}", wrong, events, "untimely"))

    def intruder(self, rng):
        """Sends, reads and rules with no token, a false or revoked one, the wrong scope, or no TLS."""
        for sequence in itertools.count():
            if self.quiet.wait(0.1):
                return
            batch = self.batch("intruder", "s", sequence, [draw(rng, now_ms(), "intruder")], "bad")
            method, path, needed = rng.choice(GUARDED)
            url, scope = rng.choice(self.cluster.urls()), rng.choice(["none", "false", "revoked", "no TLS", "read", "ingest"])
            if scope == "no TLS":
                url = url.replace("https", "http")
            if scope != needed:
                body = json.dumps(document(*batch["id"], batch["events"])) if method == "POST" else None
                status = call(url, method, path, body, timeout=1, scope="admin" if scope == "no TLS" else scope)[0]
                self.record["intrusions"].append((url, method, path, scope, status))

    def region_maker(self, rng):
        for sequence in itertools.count():
            if self.quiet.wait(2):
                return
            events = [draw(rng, now_ms(), "explorer") for _ in range(30)]
            events.append((now_ms(), "explorer", "hot", f"new-{sequence}", 5))
            self.deliver(rng, self.batch("explorer", "s", sequence, events, "new-region"))

    def registrar(self, rng):
        """Once the list is full, it gets one more region and loses it, by turns. It ends with that region."""
        def put(regions):
            return call(rng.choice(self.cluster.urls()), "PUT", "/v1/regions", json.dumps({"regions": regions, "limit": len(regions)}))[0]

        full = []
        while len(full) < REGION_LIMIT:
            if self.quiet.wait(1):
                return
            full = json.loads(call(rng.choice(self.cluster.urls()), "GET", "/v1/regions")[1] or "{}").get("regions", [])
        self.record["region_limit"] += 1
        self.fickle.set()
        for regions in itertools.cycle([[*full, FICKLE], full]):
            put(regions)
            if self.quiet.wait(rng.choice([0.03, 0.1, 1])):
                break
        self.cluster.until(lambda: put([*full, FICKLE]) == 200, "the last list of regions")

    def insister(self, rng):
        """Repeats batches with the region that comes and goes, whatever the answer."""
        for sequence in itertools.count():
            if self.quiet.wait(0.2):
                return
            if self.fickle.is_set():
                events = [(now_ms(), "insister", f"m{i}", region, sequence) for i, region in enumerate(["rare", FICKLE, "constant"])]
                batch = self.batch("insister", "s", sequence, events, "new-region")
                for _ in range(4):
                    self.deliver(rng, batch)
                    time.sleep(rng.uniform(0, 0.3))

    def vandal(self, rng):
        """Good events with one flaw among them. None may be saved."""
        for sequence in itertools.count():
            if self.quiet.wait(0.2):
                return
            batch = self.batch("vandal", "s", sequence, [draw(rng, now_ms(), "vandal") for _ in range(20)], "bad")
            sent, flaw, headers = document(*batch["id"], batch["events"]), rng.random(), {}
            if sequence == 10:
                sent["events"] += sent["events"][:1] * 49_981
            elif flaw < 0.6:
                (field, value), index = rng.choice(BAD_EVENTS), rng.randrange(20)
                sent["events"][index][field], batch["field"] = value, f"events[{index}].{field}"
            elif flaw < 0.75:
                batch["field"], value = rng.choice(BAD_HEADS)
                sent[batch["field"]] = value
            elif flaw < 0.8:
                del sent["events"][-1][rng.choice(FIELDS)]
            elif flaw < 0.85:
                headers = {"Origin": "http://elsewhere.example", "Sec-Fetch-Site": "cross-site"}
            body = json.dumps(sent).encode()
            if flaw >= 0.85:
                body = rng.choice([body[:-1], body + b"x", body[:-1] + b', "sequence": 1}',
                                   body.replace(b'"merchant": "', b'"merchant": "\xc0\xaf', 1)])
            batch["sent"] = body[:5000]
            self.deliver(rng, batch, body=body, headers=headers)

    def read(self, url, kind, path, asked=None, timeout=3, strict=False):
        began, option = time.time(), ("&" if "?" in path else "?") + "complete_only=true"
        status, body, _ = call(url, "GET", path + option * strict, timeout=timeout, spare=self.spare)
        self.record["reads"].append({"url": url, "kind": kind, "asked": asked, "began": began, "ended": time.time(),
                                     "status": status, "body": self.bodies.setdefault(body, body), "strict": strict})
        return status, body

    def poller(self, rng, url):
        while not self.over.wait(rng.uniform(0.05, 0.2)):
            status, body = self.read(url, "latest", "/v1/windows/latest", timeout=15)
            if status == 200:
                self.newest = max(self.newest or 0, json.loads(body)["window"])
            if self.newest:
                window = self.newest + rng.choice([0, 0, 1])
                self.read(url, "window", f"/v1/windows/{window}", window, timeout=15)

    def historian(self, rng, url):
        while not self.over.wait(rng.uniform(0.1, 0.5)):
            if self.newest:
                first = rng.choice([self.newest, rng.randint(self.record["first"], max(self.record["first"], self.newest))])
                last = first + rng.randrange(4)
                kind = rng.choices(["window", "range", "rollup", "replay"], [10, 5, 2, self.replays])[0]
                if kind == "window":
                    self.read(url, kind, f"/v1/windows/{first}", first)
                else:
                    last = {"replay": first, "rollup": max(first, min(last, self.newest))}.get(kind, last)
                    path = "windows" if kind == "range" else kind
                    self.read(url, kind, f"/v1/{path}?from={first}&to={last}", (first, last))

    def questioner(self, rng):
        """Thinks of ranges, for all nodes to be asked again and again. Some reach past the first or the newest window."""
        while not self.over.wait(2):
            if self.newest:
                last = self.newest + rng.choice([0, 0, 2, -rng.randrange(20)])
                first = max(self.record["first"] - rng.choice([0, 2]), last - rng.choice([0, 3, 8, 12, 30, 80, 500]))
                merchant = rng.choice(["hot", "m1", "m40", "f7", "tie-3", "nobody", *rng.sample(AWKWARD, 3), *self.listed(rng)])
                kind, step = rng.choice(["rollup", "rollup", "series", "merchant"]), rng.choice([1, 5, 64])
                self.questions.append((kind, (first, max(first, last), step, merchant)[:{"rollup": 2, "series": 3}.get(kind)]))

    def listed(self, rng):
        seen = max(self.record["streams"], key=len)
        names = [m["merchant"] for m in json.loads(seen[-1]["body"])["top_merchants"]] if seen else []
        return rng.sample(names, min(6, len(names)))

    def ask(self, url, kind, asked, **options):
        path = f"merchants/{quote(asked[3], safe='')}" if kind == "merchant" else kind
        query = "&".join(f"{name}={value}" for name, value in zip(("from", "to", "step"), asked))
        return self.read(url, kind, f"/v1/{path}?{query}", asked, 12, **options)

    def analyst(self, rng, url):
        while not self.over.wait(rng.uniform(0.1, self.rest)):
            if self.questions:
                self.ask(url, *rng.choice(self.questions[-rng.choice([2, 10**9]):]), strict=rng.random() < 0.25)
                window = max(self.record["first"], self.newest - rng.randrange(-1, 5))
                kind, path, asked = rng.choice([("latest", "/v1/windows/latest", None), ("metrics", "/metrics", None),
                                                ("window", f"/v1/windows/{window}", window)])
                self.read(url, kind, path, asked, strict=kind != "metrics")

    def listener(self, rng, home):
        """Follows the stream on one node, or with no home on one node after another."""
        seen = []
        self.record["streams"].append(seen)
        while not self.over.wait(0.2):
            url, leave = home or rng.choice(self.cluster.urls()), time.time() + rng.uniform(1, 60 if home else 5)
            with suppress(OSError, http.client.HTTPException), closing(connect(url, 7)) as connection:
                connection.request("GET", f"/v1/stream?from={self.record['first']}",
                                   headers={**bearer("read"), **({"Last-Event-ID": str(seen[-1]["id"])} if seen else {})})
                answer, event = connection.getresponse(), {}
                while answer.status == 200 and time.time() < leave and not self.over.is_set():
                    line = answer.readline()
                    if not line.endswith(b"\n"):
                        break
                    name, _, value = line[:-1].partition(b":")
                    event[name] = value.removeprefix(b" ")
                    if line == b"\n":
                        if b"data" in event:
                            seen.append({"url": url, "id": int(event[b"id"]), "ended": time.time(),
                                         "body": self.bodies.setdefault(event[b"data"], event[b"data"])})
                        event = {}
