"""Senders of form 6, sound and malformed, and applications with the client libraries. They judge nothing: they write down what happened."""

import itertools
import os
import random
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, Optional

import form6
from form6 import FAILED, Event, NameList
from traffic import AWKWARD, Traffic, now_ms
from wire import TOKENS, TRUST

Json = dict[str, Any]
HERE = Path(__file__).resolve().parent
UNSETTLED = (421, 429, 503)
RETIRED = "withdrawn_list"


def draw(rng: random.Random, count: int, team: str, window_ms: int) -> list[Event]:
    """Every name begins with the team's. The busy merchants change every six windows, wholly or in part, and some of those spells are floods or flat."""
    now = now_ms()
    spell = now // (6 * window_ms)
    flood, flat, shift = (0.05, 0.05, 0.9, 0.05, 0.05)[spell % 5], spell % 5 == 4, 40 * (spell % 2)
    strays, events = rng.choice([0, 0, 0, 0.01, 0.3]), []
    for i in range(count):
        kind = rng.random()
        rank = rng.randrange(3000) if flat else int(rng.paretovariate(0.3)) % 30_000
        merchant = (f"{rng.getrandbits(48):x}" if kind < flood else f"{spell // 2 % 256:02x}{rank + shift:x}" if kind < 0.998
                    else rng.choice(AWKWARD)[:25])
        region = min(int(rng.paretovariate(2)), 5) + spell % 3
        latency = (1000 if region == 3 else rng.choice([0, 2**31, 2**40 - 1]) if kind > 0.9995
                   else int(rng.lognormvariate(8 + spell % 4, 1.2)) % 2**40)
        time_ms = now - (count - i) // 8 + (rng.choice([-window_ms, -3 * window_ms, -3_600_000, 5 * window_ms]) if rng.random() < strays else 0)
        events.append((time_ms, f"{team}_{merchant}", f"{team}-{region}", latency, FAILED * (rng.random() < 0.02)))
    return events


class Link:
    """One connection, which has read its greeting. It raises OSError once it is of no more use."""

    def __init__(self, url: str, team: str) -> None:
        self.url, self.buffer, self.heard = url, b"", time.monotonic()
        self.socket = socket.create_connection(("127.0.0.1", int(url.rsplit(":", 1)[1])), 1)
        if url.startswith("https"):
            self.socket = TRUST.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.send(b"\x89MGT\2" + form6.frame(TOKENS[team].encode()) if team in TOKENS else b"\x89MGP\2")
        self.form = next(self.replies(1), {"form": 0}).get("form", 0)
        if not self.form:
            raise OSError("no greeting")

    def send(self, data: bytes) -> None:
        self.socket.settimeout(2)
        self.socket.sendall(data)

    def replies(self, seconds: float) -> Iterator[Json]:
        deadline = time.monotonic() + seconds
        while True:
            while len(self.buffer) >= (end := 4 + int.from_bytes(self.buffer[:4], "big")):
                payload, self.buffer, self.heard = self.buffer[4:end], self.buffer[end:], time.monotonic()
                yield form6.reply(payload)
            if (left := deadline - time.monotonic()) <= 0:
                return
            self.socket.settimeout(left)
            with suppress(socket.timeout):
                if not (data := self.socket.recv(2**16)):
                    raise OSError("closed")
                self.buffer += data

    def close(self) -> None:
        self.socket.close()


class Session:
    """Follows the protocol's page, with one of these habits:

    - `plain` settles its batches, and now and then hangs up with some in flight, and later sends a stale try of a settled one;
    - `hoarder` settles none, and repeats old ones, whose lists may be long retired;
    - `stubborn` keeps a list until it is refused, and falls silent for long enough that it may be;
    - `spelling` takes no lists, but has labels and amounts, as the hoarder has too.
    """

    def __init__(self, load: Traffic, source: str, team: str, habit: str, rate: int) -> None:
        self.load, self.source, self.team, self.habit, self.rate = load, source, team, habit, rate
        self.rng = random.Random(f"{load.seed} {source} {team} {habit}")
        self.name, self.have, self.form = f"stamped:raw:{self.rng.getrandbits(64):x}", NameList(), 0
        self.batches: list[Json] = []
        self.open: dict[int, Json] = {}
        self.link: Optional[Link] = None

    def make(self, events: list[Event]) -> Json:
        rng, sequence, now = self.rng, len(self.batches), now_ms()
        settled = 0 if self.habit == "hoarder" else min(self.open, default=sequence)
        used = self.have if events and self.form >= 6 and rng.random() < 0.95 else NameList()
        payload = form6.head(6 if self.form >= 6 else 3, self.source, self.name, sequence, settled, now, now)
        if self.form >= 6:
            described = events if self.habit in ("hoarder", "spelling") and rng.random() < 0.5 else []
            labels = [((f"{self.team}_k", f"{self.team}_{event[3] % 9}"),) * (event[3] % 4 > 0) for event in described]
            amounts = [("USD", event[3]) if event[3] % 3 else None for event in described]
            payload += b"\0" if self.habit == "spelling" else form6.held(self.have, used)
            payload += b"".join(form6.fields(events, used, labels, amounts, rng).values())
        else:
            payload += form6.rows(events)
        batch = {"id": (self.source, self.name, sequence), "team": self.team, "events": events, "list": used.id, "settled": settled, "form": payload[0],
                 "frame": form6.frame(payload), "tries": 0, "answers": [], "flaw": None}
        self.batches.append(batch)
        self.open[sequence] = batch
        self.load.record["coded"].append(batch)
        return batch

    def send(self, batch: Json) -> None:
        batch["tries"] += 1
        if self.link:
            self.link.send(batch["frame"])

    def take(self, answer: Json) -> None:
        for piece in answer.pop("pieces", ()):
            self.load.record["pieces"].append((self.team, piece))
            if self.habit != "stubborn" or self.have.id in (piece.id, form6.NO_LIST):
                self.have = form6.with_piece(self.have, piece)
        if answer.get("sequence", -1) < 0:
            return
        batch = self.batches[answer["sequence"]]
        batch["answers"].append({**answer, "at": time.time(), "url": self.link and self.link.url, "settled": self.batches[-1]["settled"]})
        if answer["status"] in UNSETTLED:
            raise OSError("try again")
        if self.open.pop(answer["sequence"], None) and answer.get("field", "").startswith("withdrawn"):
            if answer["field"] == RETIRED and self.have.id == batch["list"]:
                self.have = NameList()
            self.send(self.make(batch["events"]))

    def step(self) -> None:
        rng, window_ms = self.rng, self.load.record["window_ms"]
        if not self.link:
            self.link = Link(rng.choice(self.load.cluster.urls()), self.team)
            self.form = self.link.form
            for batch in list(self.open.values()):
                self.send(batch)
        asleep = self.habit == "stubborn" and now_ms() // window_ms % 18 >= 11
        if not (self.load.quiet.is_set() or asleep) and len(self.open) < 12:
            self.send(self.make(draw(rng, rng.choice([0, 1, *[self.rate // 3] * 6]), self.team, window_ms)))
        if self.batches and rng.random() < (0.5 if self.habit == "hoarder" else 0.03):
            self.send(rng.choice(self.batches[-rng.choice([4, 40, 900]):]))
        if rng.random() < 0.03:
            time.sleep(rng.uniform(0, 0.06))
            raise OSError("hangs up")
        for answer in self.link.replies(0.25):
            self.take(answer)
        if self.open and time.monotonic() - self.link.heard > 1:
            raise OSError("silence")

    def run(self, _: random.Random) -> None:
        while not self.load.over.is_set() and (self.open or not self.load.quiet.is_set()):
            try:
                self.step()
            except OSError:
                if self.link:
                    self.link.close()
                self.link = None
                time.sleep(0.05)
        if self.link:
            self.link.close()


def flaws(rng: random.Random, events: list[Event], used: NameList) -> dict[str, Json]:
    """By name, the fields that spoil a sound batch of these events."""
    def first_with(index: int, value: Any) -> Json:
        first: Any = (*events[0][:index], value, *events[0][index + 1:])
        return form6.fields([first, *events[1:]], used)

    sound, longer = form6.fields(events, used), used._replace(merchants=(*used.merchants, *map(str, range(32_000 - len(used.merchants))), events[0][1] + "?"))
    whole = b"".join(sound.values())
    return {"an empty name": first_with(1, ""), "a long name": first_with(1, "x" * 129), "not UTF-8": first_with(1, "a\udcc0\udcaf"),
            "half a character": first_with(1, "a\udcc3"), "an empty region": first_with(2, ""), "a huge latency": first_with(3, 2**40),
            "a huge time": first_with(0, 2**53), "no such home": {"home": form6.uint(99)}, "an unknown option": {"options": b"\x09"},
            "too many events": {"events": form6.uint(2**31)}, "a byte more": {"list": used.id + b"\0"},
            "a flag beyond the events": {"flags": form6.sparse({len(events): FAILED}, 3)},
            "a rank beyond the list": form6.fields([(e[0], longer.merchants[-1], *e[2:]) for e in events], longer),
            "a region beyond the list": {"regions": form6.list_of([form6.uint(1000)] * len({event[2] for event in events}))},
            "an unknown list": {"list": rng.randbytes(8)}, "nine labels": form6.fields(events, used, [tuple((key, "v") for key in "abcdefghi")] * len(events)),
            "labels out of order": form6.fields(events, used, [(("b", "v"), ("a", "v"))] * len(events)),
            "a huge amount": form6.fields(events, used, (), [("USD", 2**48)] * len(events)),
            "cut short": {**dict.fromkeys(sound, b""), "regions": whole[:rng.randrange(len(whole))]}}


def offer(load: Traffic, rng: random.Random, batch: Json, seconds: float = 4) -> None:
    """Sends one batch on connections of its own, until it has a final answer."""
    load.record["coded"].append(batch)
    while not load.over.wait(0.02):
        with suppress(OSError), closing(Link(rng.choice(load.cluster.urls()), batch["team"])) as link:
            batch["tries"] += 1
            link.send(batch["frame"])
            answer = next((a for a in link.replies(seconds) if "status" in a and (a["sequence"], a["status"]) != (-1, 200)), None)
            if answer and answer["status"] not in UNSETTLED:
                load.record["pieces"] += [(batch["team"], piece) for piece in answer.pop("pieces", ())]
                return batch["answers"].append({**answer, "at": time.time(), "url": link.url, "settled": 0})


def vandal(rng: random.Random, beside: Session, other: Session) -> None:
    """Sends with a session's source, token and list: batches with a known flaw, and ones with random bytes changed, which may be sound.

    If the other session has another token, it also uses that one's list, and claims to hold a part of it."""
    load, name = beside.load, f"stamped:raw:vandal{rng.getrandbits(32):x}"
    for sequence in itertools.count():
        if load.quiet.wait(0.02):
            return
        if beside.form < 6:
            continue
        used, events = rng.choice([beside.have, NameList()]), draw(rng, rng.choice([1, 3, 30]), beside.team, load.record["window_ms"])
        parts, held, kind, flaw = form6.fields(events, used, rng=rng), form6.held(beside.have, used), rng.random(), None
        if kind < 0.3:
            flaw, spoilt = rng.choice(list(flaws(rng, events, used).items()))
            parts = {**form6.fields(events, used), **spoilt}
            parts["list"] = parts.pop("list")
        elif kind < 0.303:
            flaw = "too large as rows"
            parts = form6.fields([(events[0][0], "x" * 128, *events[0][2:])] * 17_000, used)
        elif kind < 0.4 and other.team != beside.team and (foreign := other.have).pieces:
            held = form6.held(foreign._replace(pieces=1), used)
            if rng.random() < 0.5:
                flaw, held = "another token's list", form6.held(foreign, foreign)
                parts = form6.fields([(e[0], foreign.merchants[0], *e[2:]) for e in events], foreign)
        else:
            key = rng.choice([key for key in parts if key not in ("regions", "events", "options", "list") and parts[key]])
            changed = bytearray(parts[key])
            changed[rng.randrange(len(changed))] ^= rng.choice([1 << rng.randrange(8), rng.randrange(1, 256)])
            parts[key] = bytes(changed)
            try:
                events, flaw = form6.Reader(b"".join(parts.values())).events(used), "perhaps"
            except (ValueError, IndexError):
                flaw = f"unreadable {key}"
            if any(event[4] & ~FAILED for event in events):  # The flags of spans would widen bounds.
                continue
        payload = form6.head(6, beside.source, name, sequence, sequence, now_ms(), 2**63 - 1) + held + b"".join(parts.values())
        offer(load, rng, {"id": (beside.source, name, sequence), "team": beside.team, "events": events, "list": parts["list"], "settled": sequence, "form": 6,
                          "frame": form6.frame(payload), "tries": 0, "answers": [], "flaw": flaw})


def application(rng: random.Random, load: Traffic, checkout: Path, language: str, team: str, rate: int) -> None:
    """Records known events with a client library of that checkout, and notes its counts after the close."""
    source = f"library-{language}-{rng.getrandbits(24):x}"
    command: list[Any] = {"python": ["python3", "-B", checkout / "clients/conformance/driver.py"], "node": ["node", checkout / "clients/conformance/driver.mjs"],
                          "java": ["java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", f"{checkout}/cli/target/lib/*", HERE / "java/Driver.java"]}[language]
    environment = {**os.environ, "PYTHONPATH": str(checkout / "clients/python/src")}
    if team in TOKENS:
        environment["MAGPIE_TOKEN"] = TOKENS[team]
        del environment["MAGPIE_TOKEN_FILE"]
    events: list[Event] = []
    noted: Json = {"source": source, "checkout": str(checkout), "events": events, "counts": None}
    load.record["applications"].append(noted)
    output = load.cluster.dir / f"{source}.out"
    with open(output, "w") as out, open(output.with_suffix(".log"), "w") as log:
        process = subprocess.Popen([*command, source, ",".join(load.cluster.urls()), "", "200000", "0"], env=environment, stdin=subprocess.PIPE, stdout=out, stderr=log)
    assert process.stdin
    while not load.quiet.wait(0.2):
        events += (fresh := [event for event in draw(rng, rate // 5, team, load.record["window_ms"]) if not {"\t", "\r", "\n", "\u2028"} & set(event[1])])
        process.stdin.write("".join(f"record\t{m}\t{r}\t{latency}\t{'true' if flags else 'false'}\t{t}\n" for t, m, r, latency, flags in fresh).encode())
        process.stdin.flush()
    process.communicate(b"close\t30000\n")
    noted["counts"] = dict(zip("saved pending dropped invalid refused unknown redated".split(), map(int, output.read_text().splitlines()[-1].split())))
