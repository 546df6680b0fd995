"""The list of frequent names that a node sends in pieces."""

from dataclasses import dataclass
from itertools import accumulate, count, pairwise

from ._bytes import ID_BYTES, Reader, sized, unsigned

NO_LIST = bytes(ID_BYTES)

_MERCHANTS_IN_PIECE = 1024
_MOST_PIECES = 32
# A node may go on offering a retired list for a moment. If that lasts, the list is live after all.
_OFFERS_TO_IGNORE = 32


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
        self.tuples: dict[bytes, int] = {}
        self._region_count = self._merchant_count = self._tuple_count = 0

    def extend(self, reader: Reader) -> None:
        regions = [reader.sized() for _ in range(reader.unsigned())]
        tuples = [_read_tuple(reader) for _ in range(reader.unsigned())]
        merchants = _read_names(reader, reader.at_most(_MERCHANTS_IN_PIECE))
        self.regions.update(zip(regions, count(self._region_count)))
        self.merchants.update(zip(merchants, count(self._merchant_count)))
        self.tuples.update(zip(tuples, count(self._tuple_count)))
        self._tuple_count += len(tuples)
        self._region_count += len(regions)
        self._merchant_count += len(merchants)
        self.pieces += 1


class HeldList:
    """The list that new batches use. It is their group's, so it outlasts connections."""

    def __init__(self) -> None:
        self.names = NameList()
        self._retired_id = NO_LIST
        self._offers_to_ignore = 0

    def take(self, pieces: tuple[Piece, ...]) -> None:
        """The first piece of another list replaces this one. Any other that does not continue it is ignored."""
        if pieces and pieces[0].list_id == self._retired_id and self._offers_to_ignore > 0:
            self._offers_to_ignore -= 1
            return
        for piece in pieces:
            names = NameList(piece.list_id) if piece.index == 0 and piece.list_id != self.names.id else self.names
            if (piece.list_id, piece.index) == (names.id, names.pieces):
                names.extend(Reader(piece.content))
                self.names = names

    def retire(self, list_id: bytes) -> None:
        self._retired_id, self._offers_to_ignore = list_id, _OFFERS_TO_IGNORE
        if list_id == self.names.id:
            self.names = NameList()


def _read_tuple(reader: Reader) -> bytes:
    labels = reader.unsigned()
    return unsigned(labels) + b"".join([sized(reader.sized()) for _ in range(2 * labels)])


def _read_names(reader: Reader, name_count: int) -> list[bytes]:
    if name_count == 0:
        return []
    prefix, least, width = reader.sized(), reader.unsigned(), reader.at_most(8)
    ends = [0, *accumulate(least + more for more in reader.column(name_count, width))]
    rests = reader.take((ends[-1] + 1) // 2).hex().encode() if reader.unsigned() else reader.take(ends[-1])
    return [prefix + rests[start:end] for start, end in pairwise(ends)]
