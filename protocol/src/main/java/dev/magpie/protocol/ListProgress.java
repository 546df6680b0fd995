package dev.magpie.protocol;

import org.jspecify.annotations.Nullable;

/**
 * How many pieces a sender has of the newest {@link NameList} that it has heard of.
 *
 * <pre>
 * held = 0                         it takes no lists
 *      | 1 + 2 * pieces            of the list that the batch uses, if any
 *      | 2 + 2 * pieces listId     of another
 * </pre>
 */
public record ListProgress(long listId, int pieces) {
  /** The sender takes lists, and has none. */
  public static final ListProgress NONE = new ListProgress(NameList.NO_ID, 0);

  static void write(@Nullable ListProgress held, long usedId, ByteSink out) {
    if (held == null) {
      out.unsigned(0);
    } else if (held.listId == usedId) {
      out.unsigned(1 + 2L * held.pieces);
    } else {
      out.unsigned(2 + 2L * held.pieces).word(held.listId);
    }
  }

  static @Nullable ListProgress read(ByteSource in, long usedId) {
    int code = in.atMost(2 + 2 * NameList.MAX_PIECES);
    return code == 0 ? null : new ListProgress(code % 2 == 1 ? usedId : in.word(), (code - 1) / 2);
  }
}
