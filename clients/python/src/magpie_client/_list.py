"""The list of frequent names that a node sends in pieces."""

from dataclasses import dataclass
from itertools import accumulate, count, pairwise

from ._bytes import ID_BYTES, Reader

NO_LIST = bytes(ID_BYTES)

_MERCHANTS_IN_PIECE = 1024
_MOST_PIECES = 32


@dataclass(frozen=True)
class Piece:
    list_id: bytes
    index: int
    content: bytes

    @staticmethod
    def read(reader: Reader) -> "Piece":
        list_id, index, _ = reader.take(ID_BYTES), reader.at_most(_MOST_PIECES - 1), reader.unsigned()
        return Piece(list_id, index, reader.sized())


class NameList:
    """The pieces so far of one list, as the rank of each name."""

    def __init__(self, list_id: bytes = NO_LIST) -> None:
        self.id = list_id
        self.pieces = 0
        self.regions: dict[bytes, int] = {}
        self.merchants: dict[bytes, int] = {}
        self._region_count = self._merchant_count = 0

    def after(self, piece: Piece) -> "NameList":
        """The first piece of another list replaces this one. Any other that does not continue it is ignored."""
        names = NameList(piece.list_id) if piece.index == 0 and piece.list_id != self.id else self
        if (piece.list_id, piece.index) == (names.id, names.pieces):
            names._extend(Reader(piece.content))
        return names

    def _extend(self, reader: Reader) -> None:
        regions = [reader.sized() for _ in range(reader.unsigned())]
        for _ in range(reader.unsigned()):  # tuples of labels
            for _ in range(2 * reader.unsigned()):
                reader.sized()
        merchants = _read_names(reader, reader.at_most(_MERCHANTS_IN_PIECE))
        self.regions.update(zip(regions, count(self._region_count)))
        self.merchants.update(zip(merchants, count(self._merchant_count)))
        self._region_count += len(regions)
        self._merchant_count += len(merchants)
        self.pieces += 1


def _read_names(reader: Reader, name_count: int) -> list[bytes]:
    if name_count == 0:
        return []
    prefix, least, width = reader.sized(), reader.unsigned(), reader.at_most(8)
    ends = [0, *accumulate(least + more for more in reader.column(name_count, width))]
    rests = reader.take((ends[-1] + 1) // 2).hex().encode() if reader.unsigned() else reader.take(ends[-1])
    return [prefix + rests[start:end] for start, end in pairwise(ends)]
