"""The binary protocol, written from docs/design/binary-protocol.md alone: batches in rows and in form 6, replies, and lists."""

import random
from collections import Counter
from collections.abc import Sequence
from itertools import accumulate
from typing import Any, NamedTuple, Optional

NO_LIST, OWN, FAILED, HEX = bytes(8), 15, 2, frozenset(b"0123456789abcdef")
Labels = tuple[tuple[str, str], ...]
Event = tuple[int, str, str, int, int]  # Time, merchant, region, latency, flags.


class NameList(NamedTuple):
    id: bytes = NO_LIST
    pieces: int = 0
    regions: tuple[str, ...] = ()
    tuples: tuple[Labels, ...] = ()
    merchants: tuple[str, ...] = ()


def uint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + uint(number >> 7)


def zigzag(number: int) -> int:
    return (number << 1) ^ (number >> 63)


def unzigzag(number: int) -> int:
    return (number >> 1) ^ -(number & 1)


def text(name: str) -> bytes:
    raw = name.encode(errors="surrogateescape")
    return uint(len(raw)) + raw


def list_of(parts: Sequence[bytes]) -> bytes:
    return uint(len(parts)) + b"".join(parts)


def frame(payload: bytes) -> bytes:
    return len(payload).to_bytes(4, "big") + payload


def bits(fields: Sequence[tuple[int, int]]) -> bytes:
    """The lowest bits of each (number, width), up to a whole byte."""
    digits = "".join(bin(number & (1 << width) - 1 | 1 << width)[3:] for number, width in reversed(fields))
    return int(digits or "0", 2).to_bytes((len(digits) + 7) // 8, "little")


def column(values: Sequence[int], width: int) -> bytes:
    return bits([(value, width) for value in values])


def rice(values: Sequence[int]) -> bytes:
    if not values:
        return b""
    k = max(0, (sum(values) // len(values)).bit_length() - 1)
    rest = bits([(1 << (value >> k), (value >> k) + 1) for value in values])
    return uint(k) + uint(len(rest)) + column(values, k) + rest


def sparse(values: dict[int, int], width: int) -> bytes:
    places = list(values)
    return uint(len(places)) + rice([place - before - 1 for before, place in zip([-1, *places], places)]) + column(list(values.values()), width)


def numbers(items: Sequence[Any], ranks: dict[Any, int], share: bool) -> tuple[bytes, list[Any]]:
    """The field, and the own ones that must follow it. With `share`, one that is repeated is spelt only once."""
    shared = [item for item, times in Counter(item for item in items if item not in ranks).items() if share and times > 1][:10_000]
    index = {item: place for place, item in enumerate(shared)}
    raised = [index[item] + 1 if item in index else len(shared) + ranks[item] + 1 if item in ranks else 0 for item in items]
    classes = [number.bit_length() - 1 if number else OWN for number in raised]
    extra = bits([(number, size) for number, size in zip(raised, classes) if number])
    return uint(len(shared)) + column(classes, 4) + extra, shared + [item for item, number in zip(items, raised) if not number]


def names(spelt: Sequence[str], most_shared: int = 16) -> bytes:
    if not spelt:
        return b""
    raw = [name.encode(errors="surrogateescape") for name in spelt]
    first, last = min(raw), max(raw)
    shared = max(size for size in range(min(most_shared, len(first)) + 1) if first[:size] == last[:size])
    lengths, rests = [len(name) - shared for name in raw], b"".join(name[shared:] for name in raw)
    least, digits = min(lengths), HEX.issuperset(rests)
    width = (max(lengths) - least).bit_length()
    return (uint(shared) + first[:shared] + uint(least) + uint(width) + column([length - least for length in lengths], width)
            + uint(digits) + (bytes.fromhex(rests.decode() + "0" * (len(rests) % 2)) if digits else rests))


def head(form: int, source: str, session: str, sequence: int, settled_below: int, stamp: int, watermark: int) -> bytes:
    return uint(form) + text(source) + text(session) + uint(sequence) + uint(settled_below) + uint(zigzag(stamp)) + uint(zigzag(watermark)) + (uint(0) if form == 6 else b"")


def held(have: NameList, used: NameList) -> bytes:
    return uint(1 + 2 * have.pieces) if have.id == used.id or not have.pieces else uint(2 + 2 * have.pieces) + have.id


def steps_of(events: Sequence[Event]) -> list[int]:
    return [after[0] - before[0] for before, after in zip(events, events[1:])]


def rows(events: Sequence[Event]) -> bytes:
    regions = list(dict.fromkeys(event[2] for event in events))
    body = [text(merchant) + uint(regions.index(region)) + uint(zigzag(step)) + uint(latency)
            for (_, merchant, region, latency, _), step in zip(events, [event[0] for event in events[:1]] + steps_of(events))]
    flags = [bytes([event[4]]) for event in events]
    return list_of(list(map(text, regions))) + list_of(body) + (list_of(flags) if any(event[4] for event in events) else b"")


def fields(events: Sequence[Event], used: NameList = NameList(), labels: Sequence[Labels] = (), amounts: Sequence[Optional[tuple[str, int]]] = (),
           rng: Optional[random.Random] = None) -> dict[str, bytes]:
    """Form 6 from the regions on, field by field. With `rng` it also makes the unusual choices that the page allows."""
    def odd() -> bool:
        return rng is not None and rng.random() < 0.15

    regions = list(dict.fromkeys(event[2] for event in events))
    out = {"regions": list_of([uint(1 + used.regions.index(name)) if name in used.regions and not odd() else b"\0" + text(name) for name in regions]),
           "events": uint(len(events))}
    if events:
        steps, least = steps_of(events), 0 if odd() else min(event[3] for event in events)
        signed, home = min(steps, default=0) < 0 or odd(), len(regions) - 1 if odd() else 0
        ranks = dict(zip(used.merchants, range(len(used.merchants))))
        if odd():  # Names that are listed, and spelt all the same.
            ranks = {name: rank for name, rank in ranks.items() if rank % 2}
        merchants, own = numbers([event[1] for event in events], ranks, not odd())
        out.update(options=uint(signed + 2 * bool(labels) + 4 * bool(amounts)), first=uint(zigzag(events[0][0])),
                   steps=rice(list(map(zigzag, steps)) if signed else steps), least=uint(least), latencies=rice([event[3] - least for event in events]),
                   home=uint(home), roaming=sparse({i: regions.index(e[2]) for i, e in enumerate(events) if e[2] != regions[home]}, (len(regions) - 1).bit_length()),
                   flags=sparse({i: event[4] for i, event in enumerate(events) if event[4]}, 3), merchants=merchants, names=names(own, 0 if odd() else 16))
    if labels:
        which, own = numbers(labels, {each: rank for rank, each in enumerate(used.tuples)}, odd())
        out["labels"] = which + b"".join(list_of([text(key) + text(value) for key, value in each]) for each in own)
    if amounts:
        units = list(dict.fromkeys(amount[0] for amount in amounts if amount))
        out["amounts"] = (list_of(list(map(text, units))) + column([1 + units.index(amount[0]) if amount else 0 for amount in amounts], len(units).bit_length())
                          + rice([amount[1] for amount in amounts if amount]))
    return {**out, "list": used.id}


class Reader:
    """Raises ValueError or IndexError for bytes that the page does not allow."""

    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def more(self) -> bool:
        return self.at < len(self.data)

    def take(self, count: int) -> bytes:
        self.at += count
        if self.at > len(self.data):
            raise ValueError("cut short")
        return self.data[self.at - count:self.at]

    def uint(self) -> int:
        byte = self.take(1)[0]
        return byte if byte < 128 else byte & 127 | self.uint() << 7

    def signed(self) -> int:
        return unzigzag(self.uint())

    def text(self) -> str:
        return self.take(self.uint()).decode()

    def texts(self) -> list[str]:
        return [self.text() for _ in range(self.uint())]

    def labels(self) -> Labels:
        return tuple((self.text(), self.text()) for _ in range(self.uint()))

    def digits(self, size: int) -> str:
        """So many bytes as ones and zeros, lowest bit first."""
        return bin(int.from_bytes(self.take(size) + b"\1", "little"))[:2:-1]

    def bits(self, widths: Sequence[int]) -> list[int]:
        digits = self.digits((sum(widths) + 7) // 8)
        return [int(digits[end - width:end][::-1] or "0", 2) for width, end in zip(widths, accumulate(widths))]

    def column(self, count: int, width: int) -> list[int]:
        if count > 50_000:
            raise ValueError("more than a batch has events")
        return self.bits([width] * count)

    def rice(self, count: int) -> list[int]:
        if not count:
            return []
        k, length = self.uint(), self.uint()
        low, zeros = self.column(count, k), self.digits(length).split("1")[:-1]
        return [len(zeros[i]) << k | low[i] for i in range(count)]

    def sparse(self, width: int) -> dict[int, int]:
        count = self.uint()
        return dict(zip([end - 1 for end in accumulate(gap + 1 for gap in self.rice(count))], self.bits([width] * count)))

    def names(self, count: int) -> list[str]:
        if not count:
            return []
        prefix, least, width = self.take(self.uint()), self.uint(), self.uint()
        lengths = [least + length for length in self.column(count, width)]
        rests = self.take((sum(lengths) + 1) // 2).hex().encode() if self.uint() else self.take(sum(lengths))
        return [(prefix + rests[end - length:end]).decode() for length, end in zip(lengths, accumulate(lengths))]

    def merchants(self, count: int, listed: Sequence[str]) -> list[str]:
        shared, classes = self.uint(), self.column(count, 4)
        extra, own = self.bits([size % OWN for size in classes]), self.names(shared + classes.count(OWN))
        single, known = iter(own[shared:]), [*own[:shared], *listed]
        return [next(single) if size == OWN else known[(1 << size | low) - 1] for size, low in zip(classes, extra)]

    def rows(self) -> list[Event]:
        regions = self.texts()
        read = [(self.text(), regions[self.uint()], self.signed(), self.uint()) for _ in range(self.uint())]
        flags = self.take(self.uint()) if self.more() else bytes(len(read))
        return [(time_ms, row[0], row[1], row[3], flag) for row, time_ms, flag in zip(read, accumulate(row[2] for row in read), flags)]

    def events(self, used: NameList) -> list[Event]:
        """Form 6 from the regions on, up to the merchants."""
        regions = [used.regions[rank - 1] if (rank := self.uint()) else self.text() for _ in range(self.uint())]
        if not (count := self.uint()):
            return []
        signed, first, steps = self.uint() & 1, self.signed(), self.rice(count - 1)
        least, latencies, home = self.uint(), self.rice(count), self.uint()
        roaming, flags, merchants = self.sparse((len(regions) - 1).bit_length()), self.sparse(3), self.merchants(count, used.merchants)
        times = accumulate([first, *(map(unzigzag, steps) if signed else steps)])
        return [(time_ms, merchants[i], regions[roaming.get(i, home)], least + latencies[i], flags.get(i, 0)) for i, time_ms in enumerate(times)]

    def piece(self) -> NameList:
        """`pieces` holds its index."""
        list_id, index, _, body = self.take(8), self.uint(), self.uint(), Reader(self.take(self.uint()))
        return NameList(list_id, index, tuple(body.texts()), tuple(body.labels() for _ in range(body.uint())), tuple(body.names(body.uint())))


def with_piece(have: NameList, piece: NameList) -> NameList:
    if piece.id != have.id and piece.pieces == 0:
        have = NameList(piece.id)
    if (piece.id, piece.pieces) != (have.id, have.pieces):
        return have
    return NameList(have.id, have.pieces + 1, have.regions + piece.regions, have.tuples + piece.tuples, have.merchants + piece.merchants)


def reply(payload: bytes) -> dict[str, Any]:
    """A greeting has `form`. The others have `sequence` and `status`, which is 200 for a receipt."""
    data = Reader(payload)
    kind = data.uint()
    if kind == 0:
        _ = data.uint(), data.uint(), data.signed(), data.text(), data.texts(), data.uint()
        return {"form": data.uint() if data.more() else 5}
    sequence, _ = data.signed(), data.uint()
    if kind == 2:
        return {"sequence": sequence, "status": data.uint(), "field": data.text(), "detail": data.text()}
    saved, moves = data.uint(), [(data.uint(), data.signed()) for _ in range(data.uint())]
    _ = data.more() and data.text(), data.more() and data.uint(), data.more() and data.uint()
    return {"sequence": sequence, "status": 200, "saved": saved, "redated": dict(zip((index for index, _ in moves), accumulate(step for _, step in moves))),
            "pieces": [data.piece() for _ in range(data.uint())] if data.more() else []}
