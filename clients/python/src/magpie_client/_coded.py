"""Encodes events in form 6, as docs/design/binary-protocol.md specifies it."""

import os
import re
from collections import Counter
from collections.abc import Sequence
from operator import sub

from ._bytes import bits, column, signed, sized, unsigned, zigzag
from ._list import NameList
from ._wire import FAILED, Event

_SIGNED_STEPS = 1
_FLAG_BITS = 3
_MAX_PREFIX_BYTES = 16
# In place of a merchant's number, for the next name that is spelt out. Numbers lie below it.
_SINGLE = (1 << 15) - 1
# Repeated names lengthen the numbers of all listed ones, so they must spare one event in so many its name.
_EVENTS_FOR_EACH_SPARED = 64

_HEX_DIGITS = re.compile(b"[0-9a-f]*")
# By the length of bin(1 + number).
_CLASSES = "   0123456789abcdef"


def encode_coded(events: list[Event], offset_ms: int, held: NameList) -> bytes:
    """All that follows the backlog. The offset turns the monotonic clock into the cluster's time."""
    if not events:
        # It uses no list, so that it cannot be refused for one.
        return _progress(held, NameList()) + unsigned(0) + unsigned(0) + NameList().id
    recorded, given, merchants, regions, latencies, failed, _ = zip(*events, strict=True)
    times = [recorded_ms + offset_ms if time_ms is None else time_ms for recorded_ms, time_ms in zip(recorded, given, strict=True)]
    # The most frequent is the first, and the home.
    indexes = {region: index for index, (region, _) in enumerate(Counter(regions).most_common())}
    least_us = min(latencies)
    return b"".join([
        _progress(held, held),
        unsigned(len(indexes)),
        *(unsigned(held.regions[region] + 1) if region in held.regions else unsigned(0) + sized(region) for region in indexes),
        unsigned(len(events)),
        _times(times),
        unsigned(least_us), _rice([latency_us - least_us for latency_us in latencies]),
        unsigned(0), _sparse([indexes[region] for region in regions], (len(indexes) - 1).bit_length()),
        _sparse([FAILED * has_failed for has_failed in failed], _FLAG_BITS),
        _merchants(merchants, held.merchants),
        held.id])


def _progress(held: NameList, used: NameList) -> bytes:
    return unsigned(1 + 2 * held.pieces) if held.id == used.id else unsigned(2 + 2 * held.pieces) + held.id


def _times(times: list[int]) -> bytes:
    steps = list(map(sub, times[1:], times))
    if min(steps, default=0) < 0:
        return unsigned(_SIGNED_STEPS) + signed(times[0]) + _rice(list(map(zigzag, steps)))
    return unsigned(0) + signed(times[0]) + _rice(steps)


def _rice(values: list[int]) -> bytes:
    if not values:
        return b""
    k = (sum(values) // len(values) | 1).bit_length() - 1
    unary = bits(["1" + "0" * (value >> k) for value in values])
    return unsigned(k) + unsigned(len(unary)) + column(values, k) + unary


def _sparse(values: list[int], width: int) -> bytes:
    """Of the values that are not zero."""
    places = [place for place, value in enumerate(values) if value]
    gaps = [place - before - 1 for place, before in zip(places, [-1, *places], strict=False)]
    return unsigned(len(places)) + _rice(gaps) + column([values[place] for place in places], width)


def _merchants(merchants: Sequence[bytes], ranks: dict[bytes, int]) -> bytes:
    numbers = [ranks.get(merchant, _SINGLE) for merchant in merchants]
    unlisted = Counter(_singles(merchants, numbers))
    repeated: list[bytes] = []
    if _EVENTS_FOR_EACH_SPARED * (unlisted.total() - len(unlisted)) >= len(merchants):
        repeated = [merchant for merchant, times in unlisted.most_common() if times > 1]
        own = {merchant: number for number, merchant in enumerate(repeated)}
        shift = len(repeated)
        numbers = [own.get(merchant, _SINGLE) if rank + shift >= _SINGLE else rank + shift for merchant, rank in zip(merchants, numbers, strict=True)]
    # A class is the place of the top bit, which the extra bits leave out.
    digits = [bin(number + 1) for number in numbers]
    classes = int("".join([_CLASSES[len(text)] for text in reversed(digits)]), 16).to_bytes((len(digits) + 1) // 2, "little")
    extra = bits([text[3:] for text, number in zip(digits, numbers, strict=True) if number != _SINGLE])
    return unsigned(len(repeated)) + classes + extra + _spelt(repeated + _singles(merchants, numbers))


def _singles(merchants: Sequence[bytes], numbers: list[int]) -> list[bytes]:
    return [merchant for merchant, number in zip(merchants, numbers, strict=True) if number == _SINGLE]


def _spelt(names: list[bytes]) -> bytes:
    if not names:
        return b""
    prefix = names[0][:min(len(os.path.commonprefix(names)), _MAX_PREFIX_BYTES)]
    lengths = list(map(len, names))
    least = min(lengths)
    width = (max(lengths) - least).bit_length()
    rests = b"".join([name[len(prefix):] for name in names])
    is_hex = _HEX_DIGITS.fullmatch(rests) is not None
    if is_hex:
        rests = bytes.fromhex(rests.decode() + "0" * (len(rests) % 2))
    return b"".join([
        sized(prefix), unsigned(least - len(prefix)), unsigned(width), column([length - least for length in lengths], width), unsigned(is_hex), rests])
