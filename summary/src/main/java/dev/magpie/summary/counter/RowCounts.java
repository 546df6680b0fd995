package dev.magpie.summary.counter;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Counts keys for one row of tables, or for the part of a row that lies in a group. The keys of a
 * <i>pinned</i> list are counted in an array, however they come, and no table sees them again. The
 * summaries depend on the order of the counts alone, and not on when it is settled. Not
 * thread-safe.
 */
public final class RowCounts {
  private final List<CounterTable> tables;
  private final CountQueue[] queues;
  private final int firstColumn;
  private final KeyList.Placement placement;
  private final int mostLists;
  private final List<PinnedList> pinned = new ArrayList<>();
  private PinnedColumn[] columns = {};
  private long pinnedBytes;

  /**
   * @param tables those of consecutive columns, from {@code firstColumn}
   * @param mostLists so many are pinned. It must be 0 unless the row is whole
   */
  public RowCounts(
      List<CounterTable> tables, int firstColumn, KeyList.Placement placement, int mostLists) {
    this.tables = List.copyOf(tables);
    this.queues = tables.stream().map(CountQueue::new).toArray(CountQueue[]::new);
    this.firstColumn = firstColumn;
    this.placement = placement;
    this.mostLists = mostLists;
  }

  /** Counts so many events of a key of 1 to 128 bytes. */
  public void add(byte[] key, int offset, int length, int events) {
    queues[placement.columnOf(key, offset, length) - firstColumn].add(key, offset, length, events);
  }

  /**
   * Has the effect of adding each key in turn, unless it has no events. The queues' next lines have
   * left the cache, and are fetched together, where writes would wait for one after the other.
   *
   * @param keys for each, its offset in the text times 256, plus its length
   * @param spare working memory for as many
   */
  public void addAll(byte[] text, int[] keys, int[] events, int size, int[] spare) {
    for (int i = 0; i < size; i++) {
      if (events[i] > 0) {
        spare[i] = placement.columnOf(text, keys[i] >>> Byte.SIZE, keys[i] & 0xFF) - firstColumn;
      }
    }
    for (int i = 0; i < queues.length && size >= queues.length; i++) {
      queues[i].fetchRoomFor(1 + 3 * size / (2 * queues.length));
    }
    for (int i = 0; i < size; i++) {
      if (events[i] > 0) {
        queues[spare[i]].add(text, keys[i] >>> Byte.SIZE, keys[i] & 0xFF, events[i]);
      }
    }
  }

  /**
   * Counts an event for each of these ranks, and pins the list if it is new. A rank beyond the list
   * counts for nothing.
   */
  public void addListed(KeyList keys, int[] ranks, int size) {
    PinnedList list = pin(keys);
    if (list != null) {
      list.add(ranks, size);
      return;
    }
    for (int i = 0; i < size; i++) {
      if (ranks[i] < keys.size()) {
        add(keys.bytes(), keys.offsetOf(ranks[i]), keys.lengthOf(ranks[i]), 1);
      }
    }
  }

  /** Null if too many other lists are pinned. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable PinnedList pin(KeyList keys) {
    for (int i = 0; i < pinned.size(); i++) {
      if (pinned.get(i).keys == keys) {
        return pinned.get(i);
      }
    }
    if (pinned.size() == mostLists) {
      return null;
    }
    release();
    PinnedList list = new PinnedList(keys, pinned, tables);
    pinned.add(list);
    pinnedBytes += list.heapBytes() + list.listedBytes();
    columns = new PinnedColumn[tables.size()];
    for (int column = 0; column < columns.length; column++) {
      columns[column] = new PinnedColumn(pinned, column);
      tables.get(column).pin(columns[column]);
    }
    return list;
  }

  /** Gives the tables the counts that wait for them, and gives up the memory in which they did. */
  public void release() {
    for (CountQueue queue : queues) {
      queue.release();
    }
  }

  /** Makes the tables tell of all counts so far, the pinned ones too, until the next one comes. */
  public void settle() {
    release();
    PinnedColumn.settle(pinned, columns);
  }

  /** Writes all counts so far, the tables' too. Counting goes on as if this had not been called. */
  public void writeTo(WireWriter out, ToLongFunction<KeyList> idOf) {
    release();
    out.writeVarint(pinned.size());
    for (PinnedList list : pinned) {
      out.writeSignedVarint(idOf.applyAsLong(list.keys));
      list.writeTo(out);
    }
    out.writeVarint(pinnedBytes);
    tables.forEach(table -> table.writeTo(out));
  }

  /** Makes an empty row go on exactly as the one would that wrote this. */
  public void load(WireReader in, LongFunction<KeyList> listOf) {
    for (int left = in.readInt("the number of pinned lists", 0, mostLists); left > 0; left--) {
      Objects.requireNonNull(pin(listOf.apply(in.readSignedVarint()))).load(in);
    }
    pinnedBytes = in.readVarint();
    tables.forEach(table -> table.load(in));
  }

  /** About what one more event of the key would add to the tables' memory. */
  public int likelyBytesFor(byte[] key, int offset, int length) {
    int column = placement.columnOf(key, offset, length);
    return tables.get(column - firstColumn).likelyBytesFor(key, offset, length);
  }

  /** An upper bound on what the pinned lists take, here and in a summary. */
  public long pinnedBytes() {
    return pinnedBytes;
  }
}
