"""The numbers, texts and columns of the binary protocol."""

from collections.abc import Sequence

ID_BYTES = 8


def put_unsigned(out: bytearray, value: int) -> None:
    while value > 0x7F:
        out.append(value & 0x7F | 0x80)
        value >>= 7
    out.append(value)


def unsigned(value: int) -> bytes:
    out = bytearray()
    put_unsigned(out, value)
    return bytes(out)


def zigzag(value: int) -> int:
    return (value << 1) ^ (value >> 63)


def signed(value: int) -> bytes:
    return unsigned(zigzag(value))


def sized(data: bytes) -> bytes:
    return unsigned(len(data)) + data


def bits(parts: list[str]) -> bytes:
    """Joins numbers in binary digits, the first of them lowest. As text, that takes no loop in Python."""
    text = "".join(reversed(parts))
    return int(text or "0", 2).to_bytes((len(text) + 7) // 8, "little")


def column(values: Sequence[int], width: int) -> bytes:
    """The lowest bits of each value."""
    top, mask = 1 << width, (1 << width) - 1
    return bits([bin(value & mask | top)[3:] for value in values]) if width else b""


class Reader:
    """Raises ConnectionError for bytes that make no sense."""

    def __init__(self, payload: bytes) -> None:
        self._payload = payload
        self._at = 0

    def has_more(self) -> bool:
        return self._at < len(self._payload)

    def take(self, count: int) -> bytes:
        self._at += count
        if self._at > len(self._payload):
            raise ConnectionError("it sent a reply that ends too soon")
        return self._payload[self._at - count:self._at]

    def rest(self) -> bytes:
        return self.take(len(self._payload) - self._at)

    def unsigned(self) -> int:
        value = 0
        for shift in range(0, 64, 7):
            byte = self.take(1)[0]
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                return value
        raise ConnectionError("it sent a number of over 64 bits")

    def optional_unsigned(self) -> int:
        return self.unsigned() if self.has_more() else 0

    def at_most(self, most: int) -> int:
        value = self.unsigned()
        if value > most:
            raise ConnectionError("it sent a number that is out of range")
        return value

    def signed(self) -> int:
        value = self.unsigned()
        return (value >> 1) ^ -(value & 1)

    def sized(self) -> bytes:
        return self.take(self.unsigned())

    def text(self) -> str:
        return self.sized().decode()

    def optional_text(self) -> str:
        return self.text() if self.has_more() else ""

    def column(self, count: int, width: int) -> list[int]:
        packed = int.from_bytes(self.take((count * width + 7) // 8), "little")
        return [packed >> index * width & (1 << width) - 1 for index in range(count)]
