package dev.magpie.client;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ListPiece;
import dev.magpie.protocol.ListProgress;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Refusal;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  private boolean avoidsColumns;
  private boolean coded;
  private ListProgress held = ListProgress.NONE;
  private @Nullable SharedList shared;
  // Of the pieces that are held, those that are in use.
  private NameList list = NameList.NONE;
  private long retiredId = NameList.NO_ID;
  private int offersToIgnore;

  /** A spool sends a batch again with another head, which the padding of columns does not allow. */
  void avoidColumns() {
    avoidsColumns = true;
  }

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
    try {
      for (ListPiece piece : pieces) {
        if (piece.index() == (piece.listId() == held.listId() ? held.pieces() : 0)) {
          add(piece);
        }
      }
    } catch (Refusal malformed) {
      retire(id);
    }
  }

  /** If it throws, nothing has changed. */
  private void add(ListPiece piece) {
    SharedList longer =
        (shared == null || piece.index() == 0 ? SharedList.of(piece.listId()) : shared).with(piece);
    ListProgress progress = new ListProgress(piece.listId(), piece.index() + 1);
    list = longer.usableWith(progress.pieces());
    shared = longer;
    held = progress;
  }

  void retire(long id) {
    retiredId = id;
    offersToIgnore = OFFERS_TO_IGNORE;
    if (id == held.listId()) {
      list = NameList.NONE;
      shared = null;
      held = ListProgress.NONE;
    }
  }

  /** Until its upgrade is finalized, a cluster takes no labels and no amounts. */
  boolean takesLabels() {
    return coded;
  }

  /** A batch without events uses none, so that it cannot be refused for it. */
  NameList listFor(BatchBuilder events) {
    return coded && events.size() > 0 ? list : NameList.NONE;
  }

  byte[] encode(
      BatchBuilder events,
      BatchId id,
      long settledBelow,
      long stampMs,
      long markMs,
      int backlog,
      NameList used) {
    if (coded) {
      return events.toCoded(id, settledBelow, stampMs, markMs, backlog, used, held);
    }
    return avoidsColumns
        ? events.toRows(id, settledBelow, stampMs, markMs)
        : events.toColumns(id, settledBelow, stampMs, markMs);
  }
}
