package dev.magpie.server.group.entry;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.CodedEvents;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.legacy.Format10Events;
import dev.magpie.server.legacy.Format8Events;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives the batches of one log's entries, of any format. It must see every entry in order, from one
 * at which {@link GroupEntry#reached} rises. Not thread-safe.
 */
public final class EntryReader {
  private final Format10Events format10 = new Format10Events();
  private LiveLists lists;
  private long reached;

  public EntryReader() {
    this(LiveLists.NONE, Long.MIN_VALUE);
  }

  /** Goes on after an entry of the present format, which had these lists and reached so far. */
  public EntryReader(LiveLists lists, long reached) {
    this.lists = lists;
    this.reached = reached;
  }

  /** Those that are live after the last entry. */
  public LiveLists lists() {
    return lists;
  }

  /**
   * Takes the next entry without reading its batches. Those of later entries that reach no further
   * must then not be read either.
   */
  public void pass(GroupEntry entry) {
    if (entry.kind() == GroupEntry.Kind.LISTS) {
      lists = lists.next(entry.items());
    } else if (entry.reached() > reached) {
      lists = LiveLists.NONE;
    }
    reached = entry.reached();
  }

  /**
   * Takes the next entry, or the last again. Only one kind has any batches, and they can be loaded
   * until this takes another.
   */
  public List<LoggedBatch> read(GroupEntry entry) {
    List<LoggedBatch> batches = tryToRead(entry, entry.heads());
    if (batches == null) {
      throw new IllegalStateException("an entry is read without the start of its run");
    }
    return batches;
  }

  /** Likewise, with its heads. Null if it needs names from an entry that this has not seen. */
  public @Nullable List<LoggedBatch> tryToRead(GroupEntry entry, List<? extends BatchHead> heads) {
    pass(entry);
    if (entry.kind() != GroupEntry.Kind.BATCHES) {
      return List.of();
    }
    List<byte[]> columns = BatchItems.eventsIn(entry.items());
    if (columns.size() == 1) {
      return readCoded(heads, columns.get(0));
    }
    if (columns.size() == Format8Events.COLUMNS) {
      return Format8Events.read(heads, entry.regions(), columns, EntryReader::ofFormat8);
    }
    return format10.canRead(columns)
        ? format10.read(heads, entry.regions(), columns).stream()
            .map(EntryReader::ofFormat10)
            .toList()
        : null;
  }

  private @Nullable List<LoggedBatch> readCoded(List<? extends BatchHead> heads, byte[] bodies) {
    List<LoggedBatch> batches = new ArrayList<>(heads.size());
    ByteSource in = new ByteSource(bodies);
    for (BatchHead head : heads) {
      if (head.size() == 0) {
        batches.add(LoggedBatch.withoutEvents(head));
        continue;
      }
      int length = in.count();
      int from = in.skip(length);
      CodedEvents events = CodedEvents.parse(bodies, from, from + length);
      NameList list = lists.find(events.listId());
      if (list == null) {
        return null;
      }
      batches.add(LoggedBatch.of(head, events, list));
    }
    return batches;
  }

  private static LoggedBatch ofFormat10(Format10Events.Part part) {
    return part.head().size() == 0
        ? LoggedBatch.withoutEvents(part.head())
        : new LoggedBatch(part.head(), part.regions(), NameList.NONE, part.loader());
  }

  /** Empties the builder into the batch with this head. */
  private static LoggedBatch ofFormat8(BatchBuilder builder, BatchHead head) {
    byte[] rows = builder.toBytes(head.id(), head.settledBelow());
    builder.clear();
    Batch batch = Batch.parsePiece(rows, head.retryInfo(), TokenLimits.NONE);
    return new LoggedBatch(head, batch.regions(), NameList.NONE, decoder -> decoder.load(batch));
  }

  /** What it holds of earlier entries. */
  public long heapBytes() {
    return lists.heapBytes() + format10.heapBytes();
  }
}
