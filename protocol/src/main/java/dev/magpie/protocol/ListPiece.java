package dev.magpie.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A part of a {@link NameList}, as a receipt carries it.
 *
 * @param count how many pieces the whole list has
 * @param bytes must not be changed
 */
@SuppressWarnings("ArrayRecordComponent") // It is compared by content.
public record ListPiece(long listId, int index, int count, byte[] bytes) {
  public ListPiece {
    if (listId == NameList.NO_ID || index < 0 || index >= count || count > NameList.MAX_PIECES) {
      throw ByteSource.malformed("no list has such a piece");
    }
  }

  void writeTo(ByteSink out) {
    out.word(listId).unsigned(index).unsigned(count).sized(bytes);
  }

  static ListPiece read(ByteSource in) {
    int most = NameList.MAX_PIECES;
    return new ListPiece(in.word(), in.atMost(most), in.atMost(most), in.sized());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ListPiece piece
        && listId == piece.listId
        && index == piece.index
        && count == piece.count
        && Arrays.equals(bytes, piece.bytes);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(listId) + index;
  }

  @Override
  public String toString() {
    return "piece " + index + " of " + count + " of list " + Long.toHexString(listId);
  }
}
