package dev.magpie.server.history.replay;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.CodedEvents;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.Slice;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.group.entry.EntryReader;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.LoggedBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a log's batches again, with their names spelt out, and with only the events that pass a
 * filter. An entry can take 40 times its size that way, so they are made one at a time. Not
 * thread-safe.
 */
final class FilteredBatches {
  /** The arrays that decode an event, encode it, and decode it again for a reader. */
  private static final int BYTES_PER_EVENT = 140;

  /** What an event's own tuple and unit add to those. */
  private static final int BYTES_PER_DESCRIPTION = 160;

  /** A batch is copied as it grows and as it is sent, and the next is made meanwhile. */
  private static final int COPIES = 5;

  private final EntryReader reader = new EntryReader();
  private final DecodedEvents decoder = new DecodedEvents();
  private final @Nullable EventSelection selection;
  private final boolean described;
  private final LongConsumer room;

  /**
   * @param selection without one it keeps every batch, with all its events, whatever their windows
   * @param room is told what a batch will take before it is made, and may throw a refusal
   */
  FilteredBatches(@Nullable EventSelection selection, boolean described, LongConsumer room) {
    this.selection = selection;
    this.described = described;
    this.room = room;
  }

  /**
   * Takes the log's next entry, whose batches must be made before the one after. Its first batch is
   * given even if no event of it is left, so that a reader of the binary form can tell a long
   * search from a node that hangs.
   */
  List<Supplier<Optional<SavedBatch>>> of(GroupEntry entry) {
    List<Supplier<Optional<SavedBatch>>> batches = new ArrayList<>();
    for (LoggedBatch batch : reader.read(entry)) {
      boolean isFirst = batches.isEmpty();
      batches.add(
          () -> make(batch, entry.open(), isFirst).map(one -> new SavedBatch(entry.open(), one)));
    }
    return batches;
  }

  private Optional<Batch> make(LoggedBatch batch, OpenWindows open, boolean isFirst) {
    if (selection == null) {
      return Optional.of(make(batch, batch.loadInto(decoder), batch.head().size(), event -> event));
    }
    int size = selection.select(batch, open);
    return size > 0 || isFirst
        ? Optional.of(make(batch, selection.decoded(), size, selection::event))
        : Optional.empty();
  }

  /** In rows, which every release's readers take, unless it has labels or amounts. */
  private Batch make(LoggedBatch batch, DecodedEvents events, int size, IntUnaryOperator picked) {
    int rowBytes = 0;
    for (int i = 0; i < size; i++) {
      int name = batch.sliceOf(events.merchants()[picked.applyAsInt(i)], events);
      rowBytes += Slice.length(name) + Batch.MIN_EVENT_BYTES;
    }
    CodedEvents coded = events.coded();
    boolean describes = described && size > 0 && (coded.hasLabels() || coded.hasAmounts());
    room.accept(
        (long) COPIES * (rowBytes + (describes ? coded.length() : 0))
            + (long) size * (BYTES_PER_EVENT + (describes ? BYTES_PER_DESCRIPTION : 0)));
    BatchBuilder builder = new BatchBuilder(rowBytes + rowBytes / 4);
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
      if (describes) {
        builder.describeLast(events.labelsOf(event, batch.list()), events.amountOf(event));
      }
    }
    BatchHead head = batch.head();
    return Batch.parsePiece(
        builder.toBytes(head.id(), head.settledBelow()), head.retryInfo(), TokenLimits.NONE);
  }
}
