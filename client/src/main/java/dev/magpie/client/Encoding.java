package dev.magpie.client;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ListPiece;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Refusal;
import java.util.ArrayList;
import java.util.List;

/**
 * How the next batch is written: in the form that the last greeting offered, and against as much of
 * a list as receipts have brought. The list is its group's, so it outlasts links and takeovers.
 */
final class Encoding {
  /**
   * A node may go on offering a retired list for a moment. If that lasts, the list is live, and was
   * refused because it names a region that had been retired.
   */
  private static final int OFFERS_TO_IGNORE = 32;

  private boolean coded;
  private NameList list = NameList.NONE;
  private long retiredId = NameList.NO_ID;
  private int offersToIgnore;

  void learnForm(int form) {
    coded = form >= Batch.CODED_FORM;
  }

  /** The first piece of another list replaces this one. Pieces that do not go on are ignored. */
  void take(List<ListPiece> pieces) {
    if (pieces.isEmpty()) {
      return;
    }
    long id = pieces.get(0).listId();
    if (id == retiredId && offersToIgnore > 0) {
      offersToIgnore--;
      return;
    }
    NameList prefix = id == list.id() ? list : NameList.NONE;
    List<ListPiece> further = new ArrayList<>();
    for (ListPiece piece : pieces) {
      if (piece.listId() == id && piece.index() == prefix.pieceCount() + further.size()) {
        further.add(piece);
      }
    }
    try {
      list = further.isEmpty() ? list : SharedLists.extend(prefix, further);
    } catch (Refusal malformed) {
      retire(id);
    }
  }

  void retire(long id) {
    retiredId = id;
    offersToIgnore = OFFERS_TO_IGNORE;
    list = id == list.id() ? NameList.NONE : list;
  }

  /** A batch without events uses none, so that it cannot be refused for it. */
  NameList listFor(BatchBuilder events) {
    return coded && events.size() > 0 ? list : NameList.NONE;
  }

  byte[] encode(BatchBuilder events, BatchId id, long settledBelow, long stampMs, long markMs) {
    return coded
        ? events.toCoded(id, settledBelow, stampMs, markMs, listFor(events), list.progress())
        : events.toColumns(id, settledBelow, stampMs, markMs);
  }
}
