"""A drill that presses on every share of the default heap at once. Its events are too many to record, so it judges by their number."""

import gzip
import itertools
import json
import re
import resource
import socket
import struct
import threading
import time
from collections import Counter, deque
from contextlib import suppress

import spans
from run import fetch
from stage import address_of, drill
from traffic import document, now_ms
from wire import call

WINDOW_MS, SPANS, IDLE_CONNECTIONS = 20_000, 20_000, 12_000
REGIONS = [f"{i:0128}" for i in range(4096)]
TIME, NAME = 1_234_567_890_123, "#" * 12  # Each batch has its own in their place.


class Deluge:
    def __init__(self, stage, heap_mb):
        self.largest_body, self.batch_size = min(2**24, heap_mb * 10_000), 8192 if heap_mb > 1600 else 1024
        self.stage, self.over, self.lock = stage, threading.Event(), threading.Lock()
        self.saved, self.unanswered, self.refusals, self.threads = 0, 0, Counter(), []
        self.first = now_ms() // WINDOW_MS

    def spawn(self, work, count):
        for index in range(count):
            self.threads.append(threading.Thread(target=work, args=(index,), daemon=True))
            self.threads[-1].start()

    def deliver(self, path, body, events, headers=None):
        """Once the flood is over, a batch gets only one more try."""
        while True:
            last = self.over.is_set()
            status, answer, _ = call(self.stage.rng.choice(self.stage.urls()), "POST", path, body, headers, timeout=20)
            with self.lock:
                if status == 200 and not (path == "/v1/traces" and answer):  # An export's answer is empty unless spans are rejected.
                    self.saved += events
                    return
                self.refusals[status, re.sub(rb"[^ -~]|\d+", b"", answer)[-170:].decode()] += 1
                if last or status not in (0, 429, 503):
                    self.unanswered += events
                    return
            self.over.wait(0.5)

    def wide_sender(self, index):
        """New merchants and slow requests in all regions, dated in this window and the next."""
        events = [(TIME, "", f"{NAME}{i:0116}", region, 2**32 + i) for i, region in enumerate(REGIONS * 2)]
        templates = [json.dumps(document(f"wide-{index}", NAME, 0, events[at:at + self.batch_size])).encode()
                     for at in range(0, len(events), self.batch_size)]
        for turn in itertools.takewhile(lambda _: not self.over.is_set(), itertools.count()):
            body = self.stage.rng.choice(templates).replace(b"%d" % TIME, b"%d" % (now_ms() + turn % 2 * WINDOW_MS))
            self.deliver("/v1/events", body.replace(NAME.encode(), b"%04d%08d" % (index, turn)), self.batch_size)

    def inflater(self, index):
        """One event, in a body that inflates to nearly the largest size."""
        padding = gzip.compress(b" " * (self.largest_body - 1000))
        for turn in itertools.takewhile(lambda _: not self.over.wait(1), itertools.count()):
            body = json.dumps(document(f"inflater-{index}", "s", turn, [(now_ms(), "", "hot", REGIONS[0], 1)])).encode()
            self.deliver("/v1/events", gzip.compress(body[:-1]) + padding + gzip.compress(b"}"), 1, {"Content-Encoding": "gzip"})

    def exporter(self, index):
        ends = TIME * 10**6
        template = spans.as_protobuf([({"service.instance.id": f"otlp-{NAME}", "cloud.region": REGIONS[0]}, [
            {"id": b"~~~~" + struct.pack(">I", i), "kind": spans.SERVER, "start": ends, "end": ends, "attributes": {"merchant.id": "hot"}}
            for i in range(SPANS)])])
        for turn in itertools.takewhile(lambda _: not self.over.is_set(), itertools.count()):
            body = template.replace(struct.pack("<Q", ends), struct.pack("<Q", now_ms() * 10**6)).replace(b"~~~~", struct.pack(">HH", index, turn))
            self.deliver("/v1/traces", body.replace(NAME.encode(), b"%04d%08d" % (index, turn)), SPANS, {"Content-Type": "application/x-protobuf"})

    def squatter(self, _):
        """Holds connections to one node, with unfinished requests and unread answers, and keeps replacing the oldest."""
        held, head = deque(), f"HTTP/1.1\r\nHost: localhost\r\nX-Pad: {'x' * 7000}\r\n"
        small, large = (f"POST /v1/events {head}Content-Length: {size}\r\n\r\n{' ' * (size - 1)}".encode() for size in (16_000, 2**21))
        for turn in itertools.takewhile(lambda _: not self.over.wait(0.002), itertools.count()):
            windows = f"from={self.first}&to={now_ms() // WINDOW_MS - 2}"
            reads = [f"/v1/{route}?{windows}" for route in ("windows", "replay", "rollup", "series")] + ["/v1/windows/latest", "/metrics", "/v1/stream"]
            request = f"GET {reads[turn // 20 % 7]} {head}\r\n".encode() if turn % 20 == 0 else large if turn % 100 == 1 else small if turn % 4 == 1 else b""
            held.append(link := socket.socket())
            with suppress(OSError):
                link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                link.settimeout(0.2)
                link.connect(("127.0.0.1", address_of("n1")["port"]))
                link.sendall(request)
            if len(held) > IDLE_CONNECTIONS // 4:
                held.popleft().close()
        for link in held:
            link.close()


@drill
def deluge(stage, heap_mb=2048):
    """Wide batches, spans, bodies that inflate, idle connections and stalled readers all come at once, and a node crashes meanwhile."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    stage.record["window_ms"], stage.java_options = WINDOW_MS, f"-Xmx{heap_mb}m -Xlog:gc:stdout"
    stage.found(cluster__window=f"{WINDOW_MS}ms")
    stage.until(lambda: stage.ask("n1", "PUT", "/v1/regions", json.dumps({"regions": REGIONS, "limit": 4096}))[0] == 200, "the regions")
    flood = Deluge(stage, heap_mb)
    for work, count in ((flood.wide_sender, 48), (flood.exporter, 12), (flood.inflater, 6), (flood.squatter, 4)):
        flood.spawn(work, count)
    stage.wait(100, 101)
    stage.expect("P63", stage.alive("n3"), "a flood ended a node")
    stage.kill("n3")
    stage.wait(50, 51)
    stage.expect("P63", stage.alive("n1") and stage.alive("n2"), "a flood ended a node")
    stage.start()
    stage.wait(30, 31)
    flood.over.set()
    for thread in flood.threads:
        thread.join()
    stage.note(f"{flood.saved} events are saved, and {flood.unanswered} have no receipt")
    for refusal, times in flood.refusals.most_common():
        stage.note(f"{times} times {refusal}")
    print(*stage.record["faults"][-1]["steps"], sep="\n", flush=True)
    for node in stage.nodes:
        log = (stage.dir / node / "node.log").read_text(errors="replace")
        stage.expect("P63", stage.alive(node) and not re.search(r"OutOf\w*MemoryError", log), "a flood ended a node, or used up its memory", node)
        print(node, "kept at most", max(map(int, re.findall(r"->(\d+)M\(", log)), default=0), "MB after a collection", flush=True)
    ended, last = time.monotonic(), now_ms() // WINDOW_MS + 1
    stage.settle()
    stage.expect("P59", time.monotonic() - ended < 90, "slow to recover", time.monotonic() - ended)
    stage.until(lambda: stage.ask("n2", "GET", f"/v1/windows/{last}")[0] == 200, "the last result")
    results = [json.loads(fetch(stage, stage.url("n2"), f"/v1/windows/{window}")) for window in range(flood.first, last + 1)]
    print([(result["status"], result["events"]) for result in results], flush=True)
    counted, whole = sum(result["events"] for result in results), all(result["status"] == "complete" for result in results)
    stage.expect("P3", counted <= flood.saved + flood.unanswered and (counted >= flood.saved or not whole), "the results do not add up", counted, flood.saved)
    assert not any(status == 413 for status, _ in flood.refusals), "the batches were too large to press on anything"
    assert flood.saved and any(status == 429 for status, _ in flood.refusals), "the flood did not press on anything"
    stage.expect("P67", whole, "a result is partial", [result["status"] for result in results])


@drill
def deluge_on_small_heaps(stage):
    """The same at 400 MB, where the shares add up to about the whole heap."""
    deluge(stage, 400)
