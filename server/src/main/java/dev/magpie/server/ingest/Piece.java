package dev.magpie.server.ingest;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Those events of a batch that belong to one group, under the batch's own name. */
record Piece(int group, Batch batch) {
  /** The same batch always gives the same pieces, on any node. An empty one gives none. */
  static List<Piece> split(Batch batch, Layout layout) {
    if (batch.size() == 0) {
      return List.of();
    }
    int rowStart = layout.rowStartOf(batch.id().source());
    int firstGroup = layout.groupOf(rowStart);
    int lastGroup = layout.groupOf(rowStart + layout.columns() - 1);
    if (firstGroup == lastGroup) {
      return List.of(new Piece(firstGroup, batch));
    }
    BatchBuilder[] builders = new BatchBuilder[lastGroup - firstGroup + 1];
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      int slot = groupOf(batch, event, rowStart, layout) - firstGroup;
      if (builders[slot] == null) {
        builders[slot] = new BatchBuilder();
      }
      builders[slot].add(
          event.timeMs(),
          batch.bytes(),
          event.merchantOffset(),
          event.merchantLength(),
          event.region(),
          event.latencyUs());
    }
    List<Piece> pieces = new ArrayList<>(builders.length);
    for (int slot = 0; slot < builders.length; slot++) {
      if (builders[slot] != null) {
        byte[] bytes = builders[slot].toBytes(batch.id(), batch.settledBelow());
        pieces.add(new Piece(firstGroup + slot, Batch.parse(bytes)));
      }
    }
    return pieces;
  }

  /** The places in the batch of the events that belong to these groups. */
  static List<Integer> indexesIn(Set<Integer> groups, Batch batch, Layout layout) {
    List<Integer> indexes = new ArrayList<>();
    int rowStart = layout.rowStartOf(batch.id().source());
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      if (groups.contains(groupOf(batch, event, rowStart, layout))) {
        indexes.add(event.index());
      }
    }
    return indexes;
  }

  static int groupOf(Batch batch, Batch.Cursor event, int rowStart, Layout layout) {
    return layout.groupOf(
        rowStart + layout.columnOf(batch.bytes(), event.merchantOffset(), event.merchantLength()));
  }
}
