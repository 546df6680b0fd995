"""The bytes of the binary protocol, as docs/design/binary-protocol.md specifies them."""

from dataclasses import dataclass

from ._bytes import Reader, put_unsigned, signed, sized, unsigned
from ._list import Piece

MAX_NAME_BYTES = 128
LATENCY_LIMIT_US = 1 << 40
TIME_LIMIT_MS = 1 << 53
MAX_REPLY_BYTES = 1 << 20
NO_SEQUENCE = -1
NO_WATERMARK = -(1 << 63)
# In place of a watermark: the batch comes from the backlog, and says nothing of its sender.
FROM_SPOOL = NO_WATERMARK + 1
LAST_WATERMARK = (1 << 63) - 1
_MAX_BACKLOG = (1 << 31) - 1
ROWS_FORM = 3
CODED_FORM = 6
WITHDRAWN_LIST = "withdrawn_list"
FAILED = 2
NO_LABELS = b"\0"
SESSION = b"stamped:raw:"
# The cluster remembers such a session's unsettled batches for a day.
SPOOL_SESSION = b"stamped:raw:spool:"

# An event's tuple of labels as the protocol spells it, its amount, and that one's unit, or None if it has no amount.
Details = tuple[bytes, int, bytes | None]
# When it was recorded by the monotonic clock, its time if the caller gave one, merchant, region, latency, failed, the system's time, and any details.
Event = tuple[int, int | None, bytes, bytes, int, bool, int, Details | None]


@dataclass(frozen=True)
class Greeting:
    window_ms: int
    time_ms: int
    cluster: str
    nodes: list[str]
    generation: int
    takes_coded: bool = False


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
    interval_ms: int = 0  # that the node asks for between batches
    pieces: tuple[Piece, ...] = ()
    quiet_ms: int = 0  # by which the node's silences may be longer than usual


def opening(token: str | None) -> bytes:
    return b"\x89MGP\x02" if token is None else b"\x89MGT\x02" + _frame(token.encode())


def encode_batch(source: bytes, session: bytes, sequence: int, settled_below: int, stamp_ms: int, watermark_ms: int,
                 backlog: int, form: int, body: bytes) -> bytes:
    return _frame(b"".join([
        unsigned(form), sized(source), sized(session), unsigned(sequence), unsigned(settled_below),
        signed(stamp_ms), signed(watermark_ms), unsigned(min(backlog, _MAX_BACKLOG)) if form == CODED_FORM else b"", body]))


def form_and_body(frame: bytes) -> tuple[int, bytes]:
    """As they were given to `encode_batch`."""
    reader = Reader(frame[4:])
    form, _, _ = reader.unsigned(), reader.sized(), reader.sized()
    for _ in range(5 if form == CODED_FORM else 4):
        reader.unsigned()
    return form, reader.rest()


def encode_rows(events: list[Event], offset_ms: int) -> bytes:
    """The offset turns the monotonic clock into the cluster's time."""
    regions: dict[bytes, bytes] = {}
    rows = bytearray()
    flags = bytearray()
    previous_ms = 0
    for recorded_ms, time_ms, merchant, region, latency_us, failed, _, _ in events:
        if time_ms is None:
            time_ms = recorded_ms + offset_ms
        rows += _NAME_LENGTHS[len(merchant)]
        rows += merchant
        rows += regions.get(region) or regions.setdefault(region, unsigned(len(regions)))
        rows += b"\0" if time_ms == previous_ms else signed(time_ms - previous_ms)
        previous_ms = time_ms
        put_unsigned(rows, latency_us)
        flags.append(FAILED if failed else 0)
    return b"".join([unsigned(len(regions)), *map(sized, regions), unsigned(len(events)), rows, sized(bytes(flags)) if FAILED in flags else b""])


def take_reply(received: bytearray) -> Greeting | Answer | None:
    """Removes the first frame and decodes it, if all of it has come."""
    if len(received) < 4:
        return None
    length = int.from_bytes(received[:4], "big")
    if length > MAX_REPLY_BYTES:
        raise ConnectionError("it does not answer in Magpie's binary protocol")
    if len(received) < 4 + length:
        return None
    reader = Reader(bytes(received[4:4 + length]))
    del received[:4 + length]
    return _read_reply(reader)


def _frame(payload: bytes) -> bytes:
    return len(payload).to_bytes(4, "big") + payload


_NAME_LENGTHS = [unsigned(length) for length in range(MAX_NAME_BYTES + 1)]


def _read_reply(reader: Reader) -> Greeting | Answer:
    kind = reader.unsigned()
    if kind == 0:
        window_ms, _, time_ms, cluster = reader.unsigned(), reader.unsigned(), reader.signed(), reader.text()
        nodes, generation = [reader.text() for _ in range(reader.unsigned())], reader.unsigned()
        return Greeting(window_ms, time_ms, cluster, nodes, generation, reader.optional_unsigned() >= CODED_FORM)
    sequence, _ = reader.signed(), reader.unsigned()
    if kind == 1:
        receipt, better_node, time_ms, interval_ms = _read_receipt(reader), reader.optional_text(), reader.optional_unsigned(), reader.optional_unsigned()
        pieces = tuple(Piece.read(reader) for _ in range(reader.optional_unsigned()))
        return Answer(sequence, 200, "", "", better_node, [], *receipt, time_ms, interval_ms=interval_ms, pieces=pieces, quiet_ms=reader.optional_unsigned())
    if kind == 2:
        refusal = sequence, reader.unsigned(), reader.text(), reader.text(), reader.optional_text()
        if not reader.has_more():
            return Answer(*refusal, [], 0, 0)
        withdrawn, receipt = [reader.unsigned() for _ in range(reader.unsigned())], _read_receipt(reader)
        return Answer(*refusal, withdrawn, *receipt, barred_regions=frozenset(reader.sized() for _ in range(reader.optional_unsigned())))
    raise ConnectionError("it sent an unknown kind of reply")


def _read_receipt(reader: Reader) -> tuple[int, int]:
    saved, redated = reader.unsigned(), reader.unsigned()
    for _ in range(2 * redated):
        reader.unsigned()
    return saved, redated
