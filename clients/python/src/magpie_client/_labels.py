"""Checks labels and amounts. What is bad is left out, and never costs its event."""

import math
import re
from collections.abc import Hashable, Mapping
from decimal import Decimal
from numbers import Integral, Real

from ._bytes import sized, unsigned
from ._wire import MAX_NAME_BYTES, NO_LABELS

Value = str | int | float
# A tuple of labels as the protocol spells it, and why any others were left out.
Checked = tuple[bytes, tuple[str, ...]]

_KEY = re.compile("[a-z][a-z0-9_]{0,31}")
_MOST_LABELS = 8
_MOST_CACHED = 10_000
_AMOUNT_LIMIT = 1 << 48
_WHOLE_LIMIT = 1 << 63


class Labels:
    """Labels to make once and pass to `record` for many events, which is quicker than passing a dict."""

    __slots__ = ("_given",)

    def __init__(self, labels: Mapping[str, Value]) -> None:
        self._given = dict(labels)

    def __repr__(self) -> str:
        return f"Labels({self._given!r})"


class LabelCache:
    """Joins an event's labels with its client's, and remembers those that it has seen lately."""

    def __init__(self, common: Mapping[str, Value] | Labels | None) -> None:
        self._common: dict[str, bytes] = {}
        self._faults = tuple(_add(self._common, {} if common is None else common))
        self._known: dict[Hashable, Checked] = {}
        self.common: Checked = (_encode(self._common), self._faults)

    def __getstate__(self) -> dict[str, object]:
        return {**vars(self), "_known": {}}

    def check(self, own: Mapping[str, Value] | Labels) -> Checked:
        try:
            # With the types, since 1, 1.0 and True are equal.
            key: Hashable = own if isinstance(own, Labels) else (*own.items(), *map(type, own.values()))
            return self._known.get(key) or self._learn(key, own)
        except Exception:
            return self._learn(None, own)

    def _learn(self, key: Hashable, own: Mapping[str, Value] | Labels) -> Checked:
        labels = dict(self._common)
        faults = _add(labels, own)
        checked = (_encode(labels), (*self._faults, *faults))
        # A bad value may be large, and equal fractions may differ as text.
        if key is not None and not faults and (isinstance(own, Labels) or all(isinstance(value, (str, int)) for value in own.values())):
            if len(self._known) >= _MOST_CACHED:
                self._known = {}
            self._known[key] = checked
        return checked


def _add(labels: dict[str, bytes], more: Mapping[str, Value] | Labels) -> list[str]:
    """Beyond eight labels, the first in the order of their keys are kept. Returns the faults."""
    try:
        given = sorted((more._given if isinstance(more, Labels) else more).items(), key=lambda label: str(label[0]))
    except Exception:
        return ["labels must be a dict"]
    faults = []
    for key, value in given:
        text = _text_of(value)
        if not isinstance(key, str) or not _KEY.fullmatch(key):
            faults.append(f"the key {key!r:.70} must have the form {_KEY.pattern}")
        elif not 0 < len(text) <= MAX_NAME_BYTES:
            faults.append(f"the label {key} must be a number, or a str with 1 to {MAX_NAME_BYTES} bytes of UTF-8")
        elif len(labels) == _MOST_LABELS and key not in labels:
            faults.append(f"the label {key} is one too many: labels must be at most {_MOST_LABELS}")
        else:
            labels[key] = text
    return faults


def _text_of(value: object) -> bytes:
    """Empty for what can be no label's value."""
    try:
        if isinstance(value, str):
            return str.encode(value)
        if isinstance(value, Integral):
            # An enum such as HTTPStatus may print as its name.
            return b"" if isinstance(value, bool) else b"%d" % int(value)
        if not isinstance(value, (Real, Decimal)) or not math.isfinite(value):
            return b""
        # A table with an empty cell gives 402.0 for 402.
        whole = math.floor(value)
        return b"%d" % whole if value == whole and abs(whole) < _WHOLE_LIMIT else str(value).encode()
    except Exception:
        return b""


def _encode(labels: dict[str, bytes]) -> bytes:
    if not labels:
        return NO_LABELS
    return unsigned(len(labels)) + b"".join([sized(key.encode()) + sized(labels[key]) for key in sorted(labels)])


def checked_amount(amount: float | Decimal | None, unit: str | None) -> tuple[int, bytes]:
    """Raises ValueError if either is bad, since a sum without its unit would mislead."""
    if amount is None:
        raise ValueError("a unit needs an amount")
    try:
        whole = int(amount)
        valid = whole == amount and 0 <= whole < _AMOUNT_LIMIT and not isinstance(amount, bool)
    except Exception:
        valid = False
    if not valid:
        raise ValueError("amount must be a whole number in [0, 2^48)")
    try:
        name = b"" if unit is None else str.encode(unit)
        if len(name) <= MAX_NAME_BYTES:
            return whole, name
    except (TypeError, UnicodeError):
        pass
    raise ValueError(f"unit must be a str with at most {MAX_NAME_BYTES} bytes of UTF-8")
