package dev.magpie.server.ingest;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchSplitter;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.RetryInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Those events of a batch that belong to one group, under the batch's name and retry info. */
record Piece(int group, Batch batch) {
  /**
   * The same batch always gives the same pieces, on any node. Every group of the source's row gets
   * one, even if it has no events. So once a batch has its receipt, all the groups that other
   * events under its number could reach know that the number is taken. OpenTelemetry's spans have
   * no number, so their batch needs such a piece only for the first group, which counts the row's
   * live sources. They come last in the list.
   */
  static List<Piece> split(Batch batch, Layout layout) {
    int rowStart = layout.rowStartOf(batch.id().source());
    int firstGroup = layout.groupOf(rowStart);
    int lastGroup = layout.groupOf(rowStart + layout.columns() - 1);
    if (firstGroup == lastGroup) {
      return List.of(new Piece(firstGroup, batch));
    }
    int groups = lastGroup - firstGroup + 1;
    BatchSplitter splitter =
        new BatchSplitter(batch, groups, event -> groupOf(event, rowStart, layout) - firstGroup);
    List<Piece> pieces = new ArrayList<>(groups);
    List<Piece> empty = new ArrayList<>();
    boolean numbered = !Fingerprint.namesSpans(batch.id());
    for (int slot = 0; slot < groups; slot++) {
      if (splitter.hasEvents(slot)) {
        pieces.add(new Piece(firstGroup + slot, splitter.piece(slot)));
      } else if (numbered || slot == 0) {
        Batch none = empty.isEmpty() ? splitter.piece(slot) : empty.get(0).batch();
        empty.add(new Piece(firstGroup + slot, none));
      }
    }
    pieces.addAll(empty);
    return pieces;
  }

  /**
   * Takes this piece's name in its group, so that no later try is saved there. See {@link
   * RetryInfo#leavesNumber}.
   */
  Piece withdrawal(boolean leavesNumber) {
    return withoutEvents(batch.retryInfo().asWithdrawal(leavesNumber));
  }

  /** Gets the answer of the piece that its group has saved, and can never save an event. */
  Piece reminder() {
    return withoutEvents(batch.retryInfo());
  }

  private Piece withoutEvents(RetryInfo retryInfo) {
    return new Piece(group, batch.withoutEvents(retryInfo, 0));
  }

  boolean hasEvents() {
    return batch.size() > 0;
  }

  /** The places in the batch of the events that belong to these groups. */
  static List<Integer> indexesIn(Set<Integer> groups, Batch batch, Layout layout) {
    List<Integer> indexes = new ArrayList<>();
    int rowStart = layout.rowStartOf(batch.id().source());
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      if (groups.contains(groupOf(event, rowStart, layout))) {
        indexes.add(event.index());
      }
    }
    return indexes;
  }

  static int groupOf(Batch.Cursor event, int rowStart, Layout layout) {
    if (!layout.spansGroups(rowStart)) {
      // Only the group's owner may be able to tell the merchant.
      return layout.groupOf(rowStart);
    }
    byte[] name = event.merchantBytes();
    return layout.groupOf(
        rowStart + layout.columnOf(name, event.merchantOffset(), event.merchantLength()));
  }
}
