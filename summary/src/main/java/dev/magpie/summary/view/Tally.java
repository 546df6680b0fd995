package dev.magpie.summary.view;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Some events, and their heaviest subsets. A view's root has a child for each table, a table one
 * for each row, and a row one for each unit. Each level is a counter table whose counts are {@link
 * Weight}s. Only rows have cells. Not thread-safe.
 *
 * <p>Invariant, for the events that this tally has counted: those of a child that the child has not
 * counted weigh at most its {@code missed}, and those of a key without a child at most the {@code
 * floor}.
 */
final class Tally {
  static final int ROOT = 0;
  static final int TABLE = 1;
  static final int ROW = 2;
  private static final int UNIT = 3;

  /** With two weights, its map, and its entry in the parent's. Sums of up to 2^111 are covered. */
  private static final int OWN_BYTES = 288;

  /** A view's tables may take so much for each row of its limit, which is 16 MiB by default. */
  private static final long TABLES_BYTES_PER_ROW = 16 << 10;

  /** A table is charged at least this, which limits their number. */
  private static final long LEAST_TABLE_BYTES = 8 << 10;

  /** So many of the heaviest tables are never dropped, but give up rows to each other. */
  private static final int SHARING_TABLES = 32;

  private static final Comparator<Map.Entry<Key, Tally>> HEAVIEST_FIRST =
      (left, right) -> {
        Tally a = left.getValue();
        Tally b = right.getValue();
        int order = Long.compare(b.mostEvents(), a.mostEvents());
        order = order != 0 ? order : Long.compare(b.counted.events(), a.counted.events());
        return order != 0 ? order : left.getKey().compareTo(right.getKey());
      };

  final CellRange cells = new CellRange();
  private Weight counted = Weight.ZERO;
  private Weight missed = Weight.ZERO;
  private Weight floor = Weight.ZERO;
  private Map<Key, Tally> children = Map.of();

  Tally() {}

  /** It keeps the map. */
  Tally(Weight counted, Weight missed, Weight floor, Map<Key, Tally> children) {
    this.counted = counted;
    this.missed = missed;
    this.floor = floor;
    this.children = children.isEmpty() ? Map.of() : children;
  }

  /** No more tables than these fit a root that is cut to so many rows. */
  static int mostTablesAmong(int rows) {
    return (int) Math.max(SHARING_TABLES, rows * TABLES_BYTES_PER_ROW / LEAST_TABLE_BYTES);
  }

  Weight counted() {
    return counted;
  }

  Weight missed() {
    return missed;
  }

  Weight floor() {
    return floor;
  }

  /** In no order. It must not be changed. */
  Map<Key, Tally> children() {
    return children;
  }

  /** Exactly what it has counted, and none of its children has. */
  Weight dropped() {
    Weight listed = Weight.ZERO;
    for (Tally child : children.values()) {
      listed = listed.plus(child.counted);
    }
    return counted.minus(listed);
  }

  /** The caller also gives these events to the child and the cells that they belong to. */
  void count(Weight events) {
    counted = counted.plus(events);
  }

  /** A new child may have missed as much as the floor. */
  Tally child(Key key) {
    Tally child = children.get(key);
    if (child == null) {
      child = new Tally();
      child.missed = floor;
      children = children.isEmpty() ? new HashMap<>(2) : children;
      children.put(key, child);
    }
    return child;
  }

  /** Adds other events, at the same level. The two tallies share nothing afterwards. */
  void add(Tally other) {
    count(other.counted);
    cells.add(other.cells);
    if (!other.floor.isZero()) {
      children.forEach(
          (key, mine) -> {
            if (!other.children.containsKey(key)) {
              mine.missed = mine.missed.plus(other.floor);
            }
          });
    }
    other.children.forEach(
        (key, theirs) -> {
          Tally mine = child(key);
          mine.missed = mine.missed.plus(theirs.missed);
          mine.add(theirs);
        });
    floor = floor.plus(other.floor);
  }

  /** Cuts a root to so many rows in each table, and its rows and tables to their limits. */
  void trim(int rows) {
    for (Tally table : children.values()) {
      // The row of the events without any of the keys is in no answer, so it takes no other's
      // place.
      table.keepHeaviest(rows, row -> row.getKey().isAllAbsent() ? 0 : 1);
      table.children.values().forEach(row -> row.keepHeaviest(View.MAX_UNITS, unit -> 1));
    }
    long room = rows * TABLES_BYTES_PER_ROW;
    if (children.size() > 1 && children.values().stream().mapToLong(Tally::charge).sum() > room) {
      shareOut(room, Math.min(rows, SHARING_TABLES));
      keepHeaviest(room, table -> table.getValue().charge());
    }
  }

  /** Makes a root that of one table's events. The floor still bounds a table that it lacks. */
  void keepOnly(Key name) {
    Tally table = children.get(name);
    counted = table == null ? dropped() : dropped().plus(table.counted);
    children = table == null ? Map.of() : new HashMap<>(Map.of(name, table));
  }

  /** Cuts a root to half as many rows again and again, until it takes at most so many bytes. */
  void fit(int rows, long roomBytes) {
    for (int limit = rows; limit > 0 && heapBytes() > roomBytes && !mayBeObjective(); limit /= 2) {
      trim(limit);
    }
  }

  /**
   * Whether a root has only what an objective has, whose rows must all stay. A merge does not know
   * the definition. Such rows are small, and an objective has no more than it lists.
   */
  boolean mayBeObjective() {
    return children.size() <= 1
        && children.values().stream()
            .flatMap(table -> table.children.values().stream())
            .allMatch(row -> row.children.isEmpty() && row.cells.from(CellRange.SLOW + 1) == 0);
  }

  /** Cuts the largest of so many heaviest tables to one size, at which all of those fit. */
  private void shareOut(long room, int tables) {
    List<Tally> smallestFirst =
        children.entrySet().stream()
            .sorted(HEAVIEST_FIRST)
            .limit(tables)
            .map(Map.Entry::getValue)
            .sorted(Comparator.comparingLong(Tally::charge))
            .toList();
    long left = room;
    int waiting = smallestFirst.size();
    for (Tally table : smallestFirst) {
      table.keepHeaviest(left / waiting - table.ownBytes(), Tally::bytesWithKey);
      left -= table.charge();
      waiting--;
    }
  }

  private long charge() {
    return Math.max(LEAST_TABLE_BYTES, heapBytes());
  }

  private static long bytesWithKey(Map.Entry<Key, Tally> child) {
    return child.getKey().heapBytes() + child.getValue().heapBytes();
  }

  /** Keeps the heaviest child, and each further one that still fits. */
  private void keepHeaviest(long room, ToLongFunction<Map.Entry<Key, Tally>> sizeOf) {
    if (children.size() <= 1 || children.entrySet().stream().mapToLong(sizeOf).sum() <= room) {
      return;
    }
    List<Map.Entry<Key, Tally>> all = new ArrayList<>(children.entrySet());
    all.sort(HEAVIEST_FIRST);
    List<Map.Entry<Key, Tally>> fitting = new ArrayList<>();
    long left = room;
    for (Map.Entry<Key, Tally> child : all) {
      long size = sizeOf.applyAsLong(child);
      if (fitting.isEmpty() || size <= left) {
        fitting.add(child);
        left -= size;
      } else {
        drop(child.getValue());
      }
    }
    // One event that the floor covers anyway tells nothing. So request ids leave no rows behind.
    children = new HashMap<>();
    for (Map.Entry<Key, Tally> child : fitting) {
      Tally tally = child.getValue();
      if (tally.counted.events() == 1 && tally.mostEvents() <= floor.events()) {
        drop(tally);
      } else {
        children.put(child.getKey(), tally);
      }
    }
  }

  private void drop(Tally child) {
    floor = floor.max(child.counted.plus(child.missed));
  }

  private long mostEvents() {
    return counted.events() + missed.events();
  }

  /** An estimate that depends on the content alone. */
  long heapBytes() {
    long bytes = ownBytes();
    for (Map.Entry<Key, Tally> child : children.entrySet()) {
      bytes += bytesWithKey(child);
    }
    return bytes;
  }

  long ownBytes() {
    return OWN_BYTES + cells.heapBytes();
  }

  /** Writes a root. */
  void writeTo(WireWriter out) {
    writeTo(out, ROOT);
  }

  private void writeTo(WireWriter out, int level) {
    counted.writeTo(out);
    if (level == ROW) {
      cells.writeTo(out);
    }
    if (level < UNIT) {
      floor.writeTo(out);
      out.writeVarint(children.size());
      new TreeMap<>(children)
          .forEach(
              (key, child) -> {
                key.writeTo(out);
                if (!floor.isZero()) {
                  child.missed.writeTo(out);
                }
                child.writeTo(out, level + 1);
              });
    }
  }

  /** Reads a root whose rows have so many values each. */
  static Tally readFrom(WireReader in, int width) {
    return readFrom(in, width, ROOT);
  }

  private static Tally readFrom(WireReader in, int width, int level) {
    Tally tally = new Tally();
    tally.counted = Weight.readFrom(in);
    WireReader.check(level == ROOT || !tally.counted.isZero(), "something listed has no events");
    if (level == ROW) {
      tally.cells.readFrom(in, tally.counted.events());
    }
    if (level < UNIT) {
      tally.floor = Weight.readFrom(in);
      tally.readChildren(in, width, level);
    }
    return tally;
  }

  private void readChildren(WireReader in, int width, int level) {
    Key previous = null;
    for (int left = in.readCount("the number of keys", 3); left > 0; left--) {
      Key key = Key.readFrom(in, level == TABLE ? width : 1);
      WireReader.check(previous == null || previous.compareTo(key) < 0, "keys are out of order");
      Weight uncounted = floor.isZero() ? Weight.ZERO : Weight.readFrom(in);
      WireReader.check(uncounted.isWithin(floor), "more was missed than the floor allows");
      Tally child = readFrom(in, width, level + 1);
      child.missed = uncounted;
      children = children.isEmpty() ? new HashMap<>(2 * left) : children;
      children.put(key, child);
      previous = key;
    }
    Weight dropped = dropped();
    WireReader.check(floor.isWithin(dropped), "a floor exceeds what was dropped");
    // A row's events without an amount have no unit.
    boolean whole = level == ROW ? dropped.amount().signum() == 0 : dropped.isZero();
    WireReader.check(whole || !floor.isZero(), "something was dropped without a floor");
  }
}
