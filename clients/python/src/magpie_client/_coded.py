"""Encodes events in form 6, as docs/design/binary-protocol.md specifies it."""

import os
import re
from collections import Counter
from collections.abc import Sequence
from operator import sub

from ._bytes import bits, column, signed, sized, unsigned, zigzag
from ._list import NameList
from ._wire import FAILED, NO_LABELS, Details, Event

_SIGNED_STEPS = 1
_HAS_LABELS = 2
_HAS_AMOUNTS = 4
_FLAG_BITS = 3
_MAX_PREFIX_BYTES = 16
# In place of a number, for the next name that is spelt out. Numbers lie below it.
_SINGLE = (1 << 15) - 1
# Repeated names lengthen the numbers of all listed ones, so they must spare one event in so many its name.
_EVENTS_FOR_EACH_SPARED = 64

_HEX_DIGITS = re.compile(b"[0-9a-f]*")
# By the length of bin(1 + number).
_CLASSES = "   0123456789abcdef"


def encode_coded(events: list[Event], offset_ms: int, held: NameList | None, *, uses_list: bool = True) -> bytes:
    """All that follows the backlog. The offset turns the monotonic clock into the cluster's time. Without `held` it asks for no list.

    A spooled batch is encoded anew for each try, so the same events without a list must give the same bytes in every release.
    """
    # Without events it uses no list, so that it cannot be refused for one.
    used = held if held and uses_list and events else NameList()
    if not events:
        return _progress(held, used) + unsigned(0) + unsigned(0) + used.id
    recorded, given, merchants, regions, latencies, failed, _, details = zip(*events, strict=True)
    times = [recorded_ms + offset_ms if time_ms is None else time_ms for recorded_ms, time_ms in zip(recorded, given, strict=True)]
    # The most frequent is the first, and the home.
    indexes = {region: index for index, (region, _) in enumerate(Counter(regions).most_common())}
    least_us = min(latencies)
    options, described = _details(details, used.tuples) if any(details) else (0, b"")
    return b"".join([
        _progress(held, used),
        unsigned(len(indexes)),
        *(unsigned(used.regions[region] + 1) if region in used.regions else unsigned(0) + sized(region) for region in indexes),
        unsigned(len(events)),
        _times(times, options),
        unsigned(least_us), _rice([latency_us - least_us for latency_us in latencies]),
        unsigned(0), _sparse([indexes[region] for region in regions], (len(indexes) - 1).bit_length()),
        _sparse([FAILED * has_failed for has_failed in failed], _FLAG_BITS),
        *_merchants(merchants, used.merchants),
        described,
        used.id])


def _progress(held: NameList | None, used: NameList) -> bytes:
    if held is None:
        return unsigned(0)
    return unsigned(1 + 2 * held.pieces) if held.id == used.id else unsigned(2 + 2 * held.pieces) + held.id


def _times(times: list[int], options: int) -> bytes:
    steps = list(map(sub, times[1:], times))
    if min(steps, default=0) < 0:
        return unsigned(options | _SIGNED_STEPS) + signed(times[0]) + _rice(list(map(zigzag, steps)))
    return unsigned(options) + signed(times[0]) + _rice(steps)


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


def _merchants(merchants: Sequence[bytes], ranks: dict[bytes, int]) -> tuple[bytes, bytes]:
    numbers, own = _numbers(merchants, ranks, _EVENTS_FOR_EACH_SPARED)
    return numbers, _spelt(own)


def _details(details: Sequence[Details | None], ranks: dict[bytes, int]) -> tuple[int, bytes]:
    """Returns the options, and the columns of labels and of amounts."""
    tuples, amounts, units = zip(*[detail or (NO_LABELS, 0, None) for detail in details], strict=True)
    options, parts = 0, []
    if (longest := max(map(len, tuples))) > len(NO_LABELS):
        # Repeats lengthen each listed number by about a bit.
        numbers, own = _numbers(tuples, ranks, 8 * longest)
        options, parts = _HAS_LABELS, [numbers, *own]
    if places := {unit: place for place, unit in enumerate(dict.fromkeys(unit for unit in units if unit is not None), 1)}:
        options |= _HAS_AMOUNTS
        parts += [
            unsigned(len(places)), *map(sized, places), column([places.get(unit, 0) for unit in units], len(places).bit_length()),
            _rice([amount for amount, unit in zip(amounts, units, strict=True) if unit is not None])]
    return options, b"".join(parts)


def _numbers(names: Sequence[bytes], ranks: dict[bytes, int], events_for_each_spared: int) -> tuple[bytes, list[bytes]]:
    """Returns the column, and the batch's own names or tuples."""
    numbers = [ranks.get(name, _SINGLE) for name in names]
    unlisted = Counter(_singles(names, numbers))
    repeated: list[bytes] = []
    if events_for_each_spared * (unlisted.total() - len(unlisted)) >= len(names):
        repeated = [name for name, times in unlisted.most_common() if times > 1]
        own = {name: number for number, name in enumerate(repeated)}
        shift = len(repeated)
        numbers = [own.get(name, _SINGLE) if rank + shift >= _SINGLE else rank + shift for name, rank in zip(names, numbers, strict=True)]
    # A class is the place of the top bit, which the extra bits leave out.
    digits = [bin(number + 1) for number in numbers]
    classes = int("".join([_CLASSES[len(text)] for text in reversed(digits)]), 16).to_bytes((len(digits) + 1) // 2, "little")
    extra = bits([text[3:] for text, number in zip(digits, numbers, strict=True) if number != _SINGLE])
    return unsigned(len(repeated)) + classes + extra, repeated + _singles(names, numbers)


def _singles(names: Sequence[bytes], numbers: list[int]) -> list[bytes]:
    return [name for name, number in zip(names, numbers, strict=True) if number == _SINGLE]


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
