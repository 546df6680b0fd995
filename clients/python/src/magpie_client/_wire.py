"""The bytes of the binary protocol, as docs/design/binary-protocol.md specifies them."""

from dataclasses import dataclass

MAX_NAME_BYTES = 128
LATENCY_LIMIT_US = 1 << 40
TIME_LIMIT_MS = 1 << 53
MAX_REPLY_BYTES = 1 << 20
NO_SEQUENCE = -1
NO_WATERMARK = -(1 << 63)
LAST_WATERMARK = (1 << 63) - 1

_ROWS_WITH_WATERMARK = 3
_FAILED = 2

# When it was recorded by the monotonic clock, its time if the caller gave one, merchant, region, latency, failed, and the system's time.
Event = tuple[int, int | None, bytes, bytes, int, bool, int]


@dataclass(frozen=True)
class Greeting:
    window_ms: int
    time_ms: int
    cluster: str
    nodes: list[str]
    generation: int


@dataclass(frozen=True)
class Answer:
    """A receipt, which has the status 200, or a refusal. A refusal that lists withdrawn events has a receipt for the others."""

    sequence: int
    status: int
    field: str
    detail: str
    better_node: str
    withdrawn: list[int]
    saved: int
    redated: int
    time_ms: int = 0  # the cluster's, if the node told it
    barred_regions: frozenset[bytes] = frozenset()


def opening(token: str | None) -> bytes:
    return b"\x89MGP\x02" if token is None else b"\x89MGT\x02" + _frame(token.encode())


def encode_batch(source: bytes, session: bytes, sequence: int, settled_below: int, stamp_ms: int, watermark_ms: int, rows: bytes) -> bytes:
    return _frame(b"".join([
        _unsigned(_ROWS_WITH_WATERMARK), _sized(source), _sized(session), _unsigned(sequence), _unsigned(settled_below),
        _signed(stamp_ms), _signed(watermark_ms), rows]))


def encode_rows(events: list[Event], offset_ms: int) -> bytes:
    """The offset turns the monotonic clock into the cluster's time."""
    regions: dict[bytes, bytes] = {}
    rows = bytearray()
    flags = bytearray()
    previous_ms = 0
    for recorded_ms, time_ms, merchant, region, latency_us, failed, _ in events:
        if time_ms is None:
            time_ms = recorded_ms + offset_ms
        rows += _NAME_LENGTHS[len(merchant)]
        rows += merchant
        rows += regions.get(region) or regions.setdefault(region, _unsigned(len(regions)))
        rows += b"\0" if time_ms == previous_ms else _signed(time_ms - previous_ms)
        previous_ms = time_ms
        _put_unsigned(rows, latency_us)
        flags.append(_FAILED if failed else 0)
    return b"".join([_unsigned(len(regions)), *map(_sized, regions), _unsigned(len(events)), rows, _sized(bytes(flags)) if _FAILED in flags else b""])


def take_reply(received: bytearray) -> Greeting | Answer | None:
    """Removes the first frame and decodes it, if all of it has come."""
    if len(received) < 4:
        return None
    length = int.from_bytes(received[:4], "big")
    if length > MAX_REPLY_BYTES:
        raise ConnectionError("it does not answer in Magpie's binary protocol")
    if len(received) < 4 + length:
        return None
    reader = _Reader(bytes(received[4:4 + length]))
    del received[:4 + length]
    return reader.reply()


def _put_unsigned(out: bytearray, value: int) -> None:
    while value > 0x7F:
        out.append(value & 0x7F | 0x80)
        value >>= 7
    out.append(value)


def _unsigned(value: int) -> bytes:
    out = bytearray()
    _put_unsigned(out, value)
    return bytes(out)


def _signed(value: int) -> bytes:
    return _unsigned((value << 1) ^ (value >> 63))


def _sized(data: bytes) -> bytes:
    return _unsigned(len(data)) + data


def _frame(payload: bytes) -> bytes:
    return len(payload).to_bytes(4, "big") + payload


_NAME_LENGTHS = [_unsigned(length) for length in range(MAX_NAME_BYTES + 1)]


class _Reader:
    def __init__(self, payload: bytes) -> None:
        self._payload = payload
        self._at = 0

    def reply(self) -> Greeting | Answer:
        kind = self._unsigned()
        if kind == 0:
            window_ms, _ = self._unsigned(), self._unsigned()
            return Greeting(window_ms, self._signed(), self._text(), [self._text() for _ in range(self._unsigned())], self._unsigned())
        sequence, _ = self._signed(), self._unsigned()
        if kind == 1:
            receipt, better_node = self._receipt(), self._optional_text()
            time_ms = self._unsigned() if self._at < len(self._payload) else 0
            return Answer(sequence, 200, "", "", better_node, [], *receipt, time_ms)
        if kind == 2:
            refusal = sequence, self._unsigned(), self._text(), self._text(), self._optional_text()
            if self._at == len(self._payload):
                return Answer(*refusal, [], 0, 0)
            withdrawn, receipt = [self._unsigned() for _ in range(self._unsigned())], self._receipt()
            barred = self._unsigned() if self._at < len(self._payload) else 0
            return Answer(*refusal, withdrawn, *receipt, barred_regions=frozenset(self._take(self._unsigned()) for _ in range(barred)))
        raise ConnectionError("it sent an unknown kind of reply")

    def _receipt(self) -> tuple[int, int]:
        saved, redated = self._unsigned(), self._unsigned()
        for _ in range(2 * redated):
            self._unsigned()
        return saved, redated

    def _take(self, count: int) -> bytes:
        self._at += count
        if self._at > len(self._payload):
            raise ConnectionError("it sent a reply that ends too soon")
        return self._payload[self._at - count:self._at]

    def _unsigned(self) -> int:
        value = 0
        for shift in range(0, 64, 7):
            byte = self._take(1)[0]
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                return value
        raise ConnectionError("it sent a number of over 64 bits")

    def _signed(self) -> int:
        value = self._unsigned()
        return (value >> 1) ^ -(value & 1)

    def _text(self) -> str:
        return self._take(self._unsigned()).decode()

    def _optional_text(self) -> str:
        return self._text() if self._at < len(self._payload) else ""
