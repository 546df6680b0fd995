package dev.magpie.server.history.replay;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.Slice;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.group.entry.EntryReader;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.LoggedBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/** Makes a log's batches again, with only the events that pass a filter. Not thread-safe. */
final class FilteredBatches {
  private final EntryReader reader = new EntryReader();
  private final EventSelection selection;
  private final boolean described;

  FilteredBatches(
      EventFilter filter, Layout layout, Windows range, Windows read, boolean described) {
    this.described = described;
    selection = new EventSelection(filter, layout, range, read, (own, window, events) -> {});
  }

  /**
   * Takes the log's next entry. Its first batch is given even if no event of it is left, so that a
   * reader of the binary form can tell a long search from a node that hangs.
   */
  List<Batch> of(GroupEntry entry) {
    List<Batch> batches = new ArrayList<>();
    BatchBuilder builder = new BatchBuilder();
    for (LoggedBatch batch : reader.read(entry)) {
      int size = selection.select(batch, entry.open());
      if (size > 0) {
        add(batch, selection.decoded(), size, selection::event, described, builder);
      }
      if (size > 0 || batches.isEmpty()) {
        batches.add(finish(builder, batch.head()));
      }
    }
    return batches;
  }

  /** Without a filter it keeps every batch, with all its events, whatever their windows. */
  static Function<GroupEntry, List<Batch>> unfiltered(boolean described) {
    EntryReader reader = new EntryReader();
    DecodedEvents decoder = new DecodedEvents();
    return entry -> {
      List<Batch> batches = new ArrayList<>();
      BatchBuilder builder = new BatchBuilder();
      for (LoggedBatch batch : reader.read(entry)) {
        add(
            batch,
            batch.loadInto(decoder),
            batch.head().size(),
            event -> event,
            described,
            builder);
        batches.add(finish(builder, batch.head()));
      }
      return batches;
    };
  }

  /** Adds so many of the batch's events, with their names spelt out. */
  private static void add(
      LoggedBatch batch,
      DecodedEvents events,
      int size,
      IntUnaryOperator picked,
      boolean described,
      BatchBuilder builder) {
    for (int i = 0; i < size; i++) {
      int event = picked.applyAsInt(i);
      int merchant = events.merchants()[event];
      int name = batch.sliceOf(merchant, events);
      builder.add(
          events.timesMs()[event],
          batch.bytesOf(merchant, events),
          Slice.offset(name),
          Slice.length(name),
          batch.regions().get(events.regions()[event]),
          events.latenciesUs()[event]);
      builder.flagLast(events.flagsOf(event));
      if (described) {
        builder.describeLast(events.labelsOf(event, batch.list()), events.amountOf(event));
      }
    }
  }

  /** In rows, which every release's readers take, unless it has labels or amounts. */
  private static Batch finish(BatchBuilder builder, BatchHead head) {
    byte[] rows = builder.toBytes(head.id(), head.settledBelow());
    builder.clear();
    return Batch.parsePiece(rows, head.retryInfo(), TokenLimits.NONE);
  }
}
