package dev.magpie.summary.counter;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The binary form of a {@link CounterSummary}. Every number is a varint.
 *
 * <pre>
 * number of columns; number of those that have events
 *   for each, ascending: column, total, floor
 * number of entries
 *   for each, by key: bytes shared with the key before, further bytes, those bytes,
 *                     position in the list of columns (if it has several), lower, upper - lower
 * </pre>
 */
final class CounterCodec {
  private static final int MIN_COLUMN_BYTES = 3;
  private static final int MIN_ENTRY_BYTES = 5;

  private CounterCodec() {}

  static void write(
      int columnCount, SortedMap<Integer, Column> columns, List<Entry> entries, WireWriter out) {
    out.writeVarint(columnCount);
    out.writeVarint(columns.size());
    columns.forEach(
        (id, column) -> {
          out.writeVarint(id);
          out.writeVarint(column.total());
          out.writeVarint(column.floor());
        });
    int[] ids = columns.keySet().stream().mapToInt(id -> id).toArray();
    out.writeVarint(entries.size());
    byte[] previous = {};
    for (Entry entry : entries) {
      byte[] key = entry.key();
      int shared = Arrays.mismatch(previous, key);
      out.writeVarint(shared);
      out.writeVarint(key.length - shared);
      out.writeBytes(key, shared, key.length - shared);
      if (ids.length > 1) {
        out.writeVarint(Arrays.binarySearch(ids, entry.column()));
      }
      out.writeVarint(entry.lower());
      out.writeVarint(entry.upper() - entry.lower());
      previous = key;
    }
  }

  /** Unless it is {@code whole}, the summary speaks of only some of its streams' keys. */
  static CounterSummary read(WireReader in, boolean whole) {
    int columnCount = in.readInt("the number of columns", 1, CounterSummary.MAX_COLUMNS);
    int[] ids = new int[in.readCount("the number of columns with events", MIN_COLUMN_BYTES)];
    Column[] listed = new Column[ids.length];
    // The events of each column that no lower count has claimed yet.
    long[] unclaimed = new long[ids.length];
    SortedMap<Integer, Column> columns = new TreeMap<>();
    long eventsLeft = Long.MAX_VALUE;
    for (int i = 0; i < ids.length; i++) {
      ids[i] = in.readInt("a column", i == 0 ? 0 : ids[i - 1] + 1, columnCount - 1);
      unclaimed[i] = in.readLong("a column's total", 1, eventsLeft);
      eventsLeft -= unclaimed[i];
      listed[i] = new Column(unclaimed[i], in.readLong("a floor", 0, unclaimed[i]));
      columns.put(ids[i], listed[i]);
    }

    int size = in.readCount("the number of keys", MIN_ENTRY_BYTES);
    WireReader.check(size == 0 || ids.length > 0, "it has keys but no events");
    List<Entry> entries = new ArrayList<>(size);
    byte[] key = {};
    for (int n = 0; n < size; n++) {
      key = readKeyAfter(key, in);
      int i = ids.length > 1 ? in.readInt("a key's column", 0, ids.length - 1) : 0;
      long lower = in.readLong("a lower count", 1, unclaimed[i]);
      unclaimed[i] -= lower;
      long widest = Math.min(listed[i].floor(), listed[i].total() - lower);
      entries.add(new Entry(key, ids[i], lower, lower + in.readLong("a width", 0, widest)));
    }
    for (int i = 0; whole && i < ids.length; i++) {
      WireReader.check(
          unclaimed[i] == 0 || listed[i].floor() > 0, "an exact column has lost events");
    }
    return new CounterSummary(columnCount, columns, entries);
  }

  private static byte[] readKeyAfter(byte[] previous, WireReader in) {
    int shared = in.readInt("a key's shared length", 0, previous.length);
    int further = in.readInt("a key's further length", 1, CounterTable.MAX_KEY_BYTES - shared);
    byte[] key = Arrays.copyOf(previous, shared + further);
    in.readBytes(key, shared, further);
    WireReader.check(
        shared == previous.length || Byte.compareUnsigned(previous[shared], key[shared]) < 0,
        "keys are out of order");
    return key;
  }
}
