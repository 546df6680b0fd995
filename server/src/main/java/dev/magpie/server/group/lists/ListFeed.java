package dev.magpie.server.group.lists;

import dev.magpie.protocol.ListPiece;
import dev.magpie.protocol.ListProgress;
import dev.magpie.protocol.NameList;
import java.util.ArrayList;
import java.util.List;

/**
 * Picks the pieces for one connection's receipts. A sender earns them with the bytes that it sends.
 * So a busy one, which gains most, has its list soonest; and however many connect at once, a node
 * sends them no more than twice what it reads. Not thread-safe.
 */
public final class ListFeed {
  private static final int BYTES_PER_BYTE = 2;
  private static final int MAX_RECEIPT_BYTES = 64 << 10;

  /** About a piece. An older connection may owe one, so it leaves a replaced list at once. */
  private static final int FIRST_DEBT = 8 << 10;

  /** Batches that were under way do not know of the last pieces. After so many, those are lost. */
  private static final int UNAWARE_BATCHES = 4;

  private long debt = FIRST_DEBT;
  private ListProgress sent = ListProgress.NONE;
  private int unaware;

  /** For the receipt of a batch of so many bytes, whose sender had this much of some list. */
  public List<ListPiece> piecesFor(NameList offered, ListProgress held, int batchBytes) {
    debt = Math.max(-MAX_RECEIPT_BYTES, Math.max(0, debt) - (long) BYTES_PER_BYTE * batchBytes);
    int next = held.listId() == offered.id() ? held.pieces() : 0;
    if (next >= offered.pieceCount()
        || (sent.listId() == offered.id()
            && next < sent.pieces()
            && ++unaware <= UNAWARE_BATCHES)) {
      return List.of();
    }
    List<ListPiece> pieces = new ArrayList<>();
    for (; debt <= 0 && next < offered.pieceCount(); next++) {
      pieces.add(offered.piece(next));
      debt += offered.piece(next).bytes().length;
      sent = new ListProgress(offered.id(), next + 1);
      unaware = 0;
    }
    return pieces;
  }
}
