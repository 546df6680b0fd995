"""One batch on disk. The file's name says whether, and as which batch, it may have been sent."""

import gzip
import json
import re
import secrets
import time
import zlib
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from ._clock import Dating, dates_of
from ._wire import NO_LABELS, Event

# In place of a form: the file holds the frame that was sent.
STORED_FRAME = 0

_VERSION = 1
_COLUMNS = 8
_BLOCK_BYTES = 4096
_FILE_NAME = re.compile(r"(\d{13})-([0-9a-f]{16})-(\d+)-(\d+)\.(?:new|([0-9a-f]{16})\.(\d+)\.(-?\d+)\.([036])\.sent)", re.ASCII)


class DamagedFile(Exception):
    """Its bytes are not those that were written."""


class BatchName(NamedTuple):
    """What the cluster knows a batch by, and how its events are encoded."""

    session: str
    sequence: int
    stamp_ms: int
    form: int


class SpoolFile(NamedTuple):
    written_ms: int
    token: str
    events: int
    size: int
    sent_as: BatchName | None
    left_in: Path | None = None  # another process's folder, while it is still there

    @staticmethod
    def for_content(content: bytes, events: int, sent_as: BatchName | None) -> "SpoolFile":
        return SpoolFile(max(0, time.time_ns() // 1_000_000), secrets.token_hex(8), events, len(content), sent_as)

    @staticmethod
    def parse(name: str) -> "SpoolFile | None":
        if not (match := _FILE_NAME.fullmatch(name)):
            return None
        written_ms, token, events, size, session, *numbers = match.groups()
        return SpoolFile(int(written_ms), token, int(events), int(size), BatchName(session, *map(int, numbers)) if session else None)

    @property
    def id(self) -> str:
        return f"{self.written_ms:013}-{self.token}-{self.events}-{self.size}"

    @property
    def name(self) -> str:
        return ".".join([self.id, *map(str, self.sent_as), "sent"]) if self.sent_as else f"{self.id}.new"

    @property
    def disk_bytes(self) -> int:
        return -(-self.size // _BLOCK_BYTES) * _BLOCK_BYTES


@dataclass(frozen=True)
class Content:
    """It is stored as JSON, in which each character stands for a byte, inside gzip, which has a checksum."""

    events: list[Event]
    offset_ms: int = 0
    frame: bytes = b""
    undated: list[Event] | None = None  # the events as they were recorded, while a greeting may yet correct their dates

    def corrected_by(self, dating: Dating | None) -> "Content | None":
        corrected = dating.correct(self.undated, dates_of(self.events, self.offset_ms)) if dating and self.undated else None
        return corrected and Content(*corrected)

    def encode(self) -> bytes:
        _, _, merchants, regions, latencies, failed, _, details = zip(*self.events, strict=True)
        times = dates_of(self.events, self.offset_ms)
        tuples, amounts, units = zip(*[detail or (NO_LABELS, 0, None) for detail in details], strict=True)
        columns = [times, merchants, regions, latencies, failed, tuples, amounts, units]
        if self.undated:
            # Both of the host's clocks, as differences that take next to no room.
            clocks = [(event[0] - time_ms, event[6] - time_ms) if event[1] is None else (None, None) for event, time_ms in zip(self.undated, times, strict=True)]
            columns += zip(*clocks, strict=True)
        text = json.dumps([_VERSION, self.frame, *columns], separators=(",", ":"), ensure_ascii=False, default=lambda data: data.decode("latin-1"))
        return gzip.compress(text.encode("latin-1"), compresslevel=3, mtime=0)

    @staticmethod
    def decode(data: bytes, file: SpoolFile) -> "Content":
        try:
            version, frame, *columns = json.loads(gzip.decompress(data).decode("latin-1"))
            events: list[Event] = [
                (0, time_ms, _bytes(merchant), _bytes(region), latency_us, failed, 0, (_bytes(labels), amount, None if unit is None else _bytes(unit)))
                for time_ms, merchant, region, latency_us, failed, labels, amount, unit in zip(*columns[:_COLUMNS], strict=True)]
            undated = [
                event if recorded_ms is None else (time_ms + recorded_ms, None, *event[2:6], time_ms + system_ms, event[7])
                for event, time_ms, recorded_ms, system_ms in zip(events, columns[0], *columns[_COLUMNS:], strict=True)] if columns[_COLUMNS:] else None
        except (OSError, EOFError, zlib.error, ValueError, TypeError) as fault:
            raise DamagedFile(f"{file.name} is damaged: {fault}") from fault
        if version != _VERSION or len(events) != file.events:
            raise DamagedFile(f"{file.name} does not hold what its name says")
        return Content(events, 0, _bytes(frame), undated)


def _bytes(text: str) -> bytes:
    return str.encode(text, "latin-1")
