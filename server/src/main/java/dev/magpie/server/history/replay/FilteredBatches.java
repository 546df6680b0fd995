package dev.magpie.server.history.replay;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.server.group.entry.BatchCursor;
import dev.magpie.server.group.entry.Columns;
import dev.magpie.server.group.entry.Dictionary;
import dev.magpie.server.group.entry.GroupEntry;
import java.util.ArrayList;
import java.util.List;

/** Makes a log's batches again, with only the events that pass a filter. Not thread-safe. */
final class FilteredBatches {
  private final Dictionary names = new Dictionary();
  private final EventSelection selection;

  FilteredBatches(EventFilter filter, Layout layout, Windows range, Windows read) {
    selection = new EventSelection(filter, layout, range, read, names, (own, window, events) -> {});
  }

  /**
   * Takes the log's next entry of batches. Its first batch is given even if no event of it is left,
   * so that a reader of the binary form can tell a long search from a node that hangs.
   */
  List<Batch> of(GroupEntry entry) {
    Columns columns = selection.read(entry);
    List<Batch> batches = new ArrayList<>();
    BatchBuilder builder = new BatchBuilder();
    for (BatchCursor batch = columns.cursor(); batch.next(); ) {
      int size = selection.select(batch);
      if (size > 0) {
        add(batch, size, columns.regions(), builder);
      }
      if (size > 0 || batches.isEmpty()) {
        batches.add(
            Batch.parseSaved(builder.toBytes(batch.head().id(), batch.head().settledBelow())));
        builder.clear();
      }
    }
    return batches;
  }

  private void add(BatchCursor batch, int size, List<String> regions, BatchBuilder builder) {
    long[] timesMs = new long[batch.head().size()];
    int[] flags = new int[timesMs.length];
    batch.readTimes(timesMs);
    for (int flag : List.of(EventFlags.SAMPLED, EventFlags.FAILED, EventFlags.DOUBTFUL)) {
      for (int i = selection.listFlagged(batch, flag) - 1; i >= 0; i--) {
        flags[selection.flagged(i)] |= flag;
      }
    }
    for (int i = 0; i < size; i++) {
      int event = selection.event(i);
      int merchant = batch.merchantOf(event);
      builder.add(
          timesMs[event],
          names.bytes(),
          names.offsetOf(merchant),
          names.lengthOf(merchant),
          regions.get(batch.regionOf(event)),
          batch.latencyUsOf(event));
      builder.flagLast(flags[event]);
    }
  }
}
