package dev.magpie.summary.counter;

import dev.magpie.summary.wire.Envelope;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The heavy keys of one or more streams, with bounds that hold through any merge tree. Immutable.
 *
 * <p>Keys are divided among <i>columns</i>, and each stream carries keys of one column only. A
 * stream then says nothing about another column's keys, so its error is not charged to them.
 *
 * <p>Invariant: a listed key's true count lies in {@code [lower, upper]}, which is no wider than
 * its column's floor. Any other key's true count is at most its column's floor.
 */
public final class CounterSummary {
  /**
   * How many entries a merge should keep. It is more than a shard ships, because several columns
   * share them, and a key that is light in one part may be heavy in the whole.
   */
  public static final int DEFAULT_MERGE_KEEP = 4096;

  static final int MAX_COLUMNS = 1 << 16;

  private static final Envelope ENVELOPE = new Envelope('C', 1);

  private final int columnCount;
  // Only the columns that have events.
  private final SortedMap<Integer, Column> columns;
  // Sorted by key, so merging needs no hash and the bytes have one form.
  private final List<Entry> entries;
  private final long total;

  CounterSummary(int columnCount, SortedMap<Integer, Column> columns, List<Entry> entries) {
    this.columnCount = columnCount;
    this.columns = columns;
    this.entries = entries;
    this.total = columns.values().stream().mapToLong(Column::total).reduce(0, Math::addExact);
  }

  static CounterSummary ofColumn(
      int column, int columnCount, long total, long floor, List<Entry> entries) {
    if (column < 0 || column >= columnCount || columnCount > MAX_COLUMNS) {
      throw new IllegalArgumentException("there is no column " + column + " of " + columnCount);
    }
    SortedMap<Integer, Column> columns = new TreeMap<>();
    if (total > 0) {
      columns.put(column, new Column(total, floor));
    }
    return new CounterSummary(columnCount, columns, Entry.sorted(entries));
  }

  /**
   * Summarises the union of disjoint streams, and keeps the {@code keep} keys with the highest
   * upper counts. Only that cut loses anything. The order of the parts does not matter.
   *
   * @throws IllegalArgumentException if there are no parts, if they differ in their number of
   *     columns, or if they list one key in two columns
   */
  public static CounterSummary merge(List<CounterSummary> parts, int keep) {
    checkKeep(keep);
    return sum(parts).cut(keep);
  }

  /**
   * The same keys and bounds without their columns, so that it can be merged with a summary that
   * divided its keys in another way. The one floor is the highest, so the invariant holds.
   */
  public CounterSummary inOneColumn() {
    List<Entry> moved =
        entries.stream().map(e -> new Entry(e.key(), 0, e.lower(), e.upper())).toList();
    return ofColumn(0, 1, total, maxError(), moved);
  }

  /** The exact number of events. */
  public long total() {
    return total;
  }

  /** The number of listed keys. */
  public int size() {
    return entries.size();
  }

  /** An upper bound on what this holds on the heap. */
  public long heapBytes() {
    long bytes = 128 + 96L * columns.size();
    for (Entry entry : entries) {
      bytes += 72 + entry.key().length;
    }
    return bytes;
  }

  /** The number of columns that keys are divided among. */
  public int columns() {
    return columnCount;
  }

  /** Whether every event came from this column; an empty summary fits any. */
  public boolean isWithinColumn(int column) {
    return columns.keySet().stream().allMatch(id -> id == column);
  }

  /** The highest floor. No interval is wider, and no key that is left out was seen more often. */
  public long maxError() {
    return columns.values().stream().mapToLong(Column::floor).max().orElse(0);
  }

  /** The highest floor that the parts have together before any cut. */
  public static long maxErrorOfSum(List<CounterSummary> parts) {
    SortedMap<Integer, Long> floors = new TreeMap<>();
    for (CounterSummary part : parts) {
      part.columns.forEach((id, column) -> floors.merge(id, column.floor(), Long::sum));
    }
    return floors.values().stream().reduce(0L, Math::max);
  }

  /** The {@code k} keys with the largest counts, or all listed keys if there are fewer. */
  public TopKeys top(int k) {
    return TopKeys.of(entries, maxError(), k);
  }

  /** The keys that provably have so many events, in the order of their bytes. None is ranked. */
  public List<KeyCount> countedAtLeast(long events) {
    return entries.stream()
        .filter(entry -> entry.lower() >= events)
        .map(entry -> new KeyCount(entry.key().clone(), entry.lower(), entry.upper(), false))
        .toList();
  }

  /**
   * Any key's bounds, given its column, which a summary of one column ignores. It is not ranked,
   * and so never certain.
   */
  public KeyCount countOf(byte[] key, int column) {
    int place = Collections.binarySearch(entries, new Entry(key, column, 0, 0), Entry.BY_KEY);
    if (place >= 0) {
      return new KeyCount(
          key.clone(), entries.get(place).lower(), entries.get(place).upper(), false);
    }
    return new KeyCount(key.clone(), 0, floorOf(columnCount == 1 ? 0 : column), false);
  }

  public void writeTo(WireWriter out) {
    CounterCodec.write(columnCount, columns, entries, out);
  }

  /** Reads what {@link #writeTo} wrote, and checks every invariant that needs no events. */
  public static CounterSummary readFrom(WireReader in) {
    return CounterCodec.read(in, true);
  }

  public byte[] toBytes() {
    return ENVELOPE.wrap(this::writeTo);
  }

  /**
   * Reads what {@link #toBytes} wrote.
   *
   * @throws dev.magpie.summary.wire.DamagedBytesException if the bytes are anything else
   */
  public static CounterSummary fromBytes(byte[] bytes) {
    return ENVELOPE.unwrap(bytes, CounterSummary::readFrom);
  }

  List<Entry> entries() {
    return entries;
  }

  SortedMap<Integer, Column> floors() {
    return columns;
  }

  long floorOf(int column) {
    Column known = columns.get(column);
    return known == null ? 0 : known.floor();
  }

  static void checkKeep(int keep) {
    if (keep < 1) {
      throw new IllegalArgumentException("a summary must keep at least one key, not " + keep);
    }
  }

  private static CounterSummary sum(List<CounterSummary> parts) {
    if (parts.isEmpty()) {
      throw new IllegalArgumentException("there is nothing to merge");
    }
    int half = parts.size() / 2;
    return half == 0
        ? parts.get(0)
        : sum(parts.subList(0, half)).plus(sum(parts.subList(half, parts.size())));
  }

  /**
   * True counts add, so bounds add. A part that does not list a key adds [0, its floor]. No sum
   * overflows: it is at most the column's total, which is added exactly.
   */
  private CounterSummary plus(CounterSummary other) {
    if (other.columnCount != columnCount) {
      throw new IllegalArgumentException(
          "cannot merge summaries of " + columnCount + " and " + other.columnCount + " columns");
    }
    SortedMap<Integer, Column> both = new TreeMap<>(columns);
    other.columns.forEach((id, column) -> both.merge(id, column, Column::plus));
    long[] floors = floorsOf(columns);
    long[] otherFloors = floorsOf(other.columns);
    Entry[] own = entries.toArray(new Entry[0]);
    Entry[] others = other.entries.toArray(new Entry[0]);
    List<Entry> sums = new ArrayList<>(own.length + others.length);
    for (int i = 0, j = 0; i < own.length || j < others.length; ) {
      int order =
          i == own.length ? 1 : j == others.length ? -1 : Entry.BY_KEY.compare(own[i], others[j]);
      if (order == 0) {
        sums.add(own[i++].plus(others[j++]));
      } else if (order < 0) {
        sums.add(own[i++].plusUnlisted(otherFloors));
      } else {
        sums.add(others[j++].plusUnlisted(floors));
      }
    }
    return new CounterSummary(columnCount, both, sums);
  }

  /** A dropped key raises the floor of its own column, and of no other, to its upper count. */
  private CounterSummary cut(int keep) {
    if (entries.size() <= keep) {
      return this;
    }
    long[] uppers = new long[entries.size()];
    Arrays.setAll(uppers, i -> entries.get(i).upper());
    Cut cut = new Cut(uppers, keep);
    long[] floors = floorsOf(columns);
    List<Entry> kept = new ArrayList<>(keep);
    for (Entry entry : entries) {
      if (cut.keeps(entry.upper())) {
        kept.add(entry);
      } else {
        floors[entry.column()] = Math.max(floors[entry.column()], entry.upper());
      }
    }
    SortedMap<Integer, Column> raised = new TreeMap<>(columns);
    raised.replaceAll((id, column) -> column.withFloorAtLeast(floors[id]));
    return new CounterSummary(columnCount, raised, kept);
  }

  /** By column, for loops that would otherwise search the map for each key. */
  private static long[] floorsOf(SortedMap<Integer, Column> columns) {
    long[] floors = new long[columns.isEmpty() ? 0 : columns.lastKey() + 1];
    columns.forEach((id, column) -> floors[id] = column.floor());
    return floors;
  }
}
