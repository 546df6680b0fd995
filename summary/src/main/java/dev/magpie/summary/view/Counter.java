package dev.magpie.summary.view;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Tally} while it is being recorded, with the same levels and the same invariant. It never
 * has more than four times its limit of children, and an event costs it one look-up, and on average
 * a constant share of a cut. Events are added only to rows and units: the weight of a table or the
 * root is {@linkplain #addUp added up} when it is needed. Not thread-safe.
 */
final class Counter extends RunningWeight {
  /** What all the counters of one view share. */
  static final class Account {
    final View view;
    long bytes;
    boolean hasCut;

    Account(View view) {
      this.view = view;
    }
  }

  private static final int OWN_BYTES = 136;

  // Times its limit. The first is larger, so that a table that is a little too wide is cut only at
  // the end. The second is small, since most children of a flood are made only to be dropped.
  private static final int ROOM_BEFORE_A_CUT = 4;
  private static final int ROOM_BETWEEN_CUTS = 2;

  /** With more cells than children, most events of a flood never get a child. */
  private static final int FLOOR_CELLS_PER_CHILD = 8;

  // A row's first events have their cells in one word, since most rows of a flood get no more.
  private static final int CELL_BITS = 10;
  private static final int PACKED_CELLS = Long.SIZE / CELL_BITS;

  private static final @Nullable Counter[] NO_PLACES = new Counter[1];

  private static final Comparator<Counter> HEAVIEST_FIRST =
      Comparator.comparingLong((Counter one) -> -one.mostEvents())
          .thenComparingLong(one -> -one.events)
          .thenComparing(one -> one.first.text())
          .thenComparing(one -> one.second.text())
          .thenComparing(one -> one.third.text());

  private final byte level;
  private final long hash;
  // Its key, filled up with absent values.
  private final Value first;
  private final Value second;
  private final Value third;
  private @Nullable RunningWeight missed;
  private boolean isDropped;

  private long packedCells;
  private byte @Nullable [] cells;
  private @Nullable CellRange carries;

  // At most half are taken.
  private @Nullable Counter[] places = NO_PLACES;
  private int size;
  // Most rows have one unit, which is so found without a look at the places.
  private @Nullable Counter newest;
  private @Nullable HashedFloors floors;

  static Counter root() {
    return new Counter(Tally.ROOT, 0, Value.ABSENT, Value.ABSENT, Value.ABSENT);
  }

  private Counter(int level, long hash, Value first, Value second, Value third) {
    this.level = (byte) level;
    this.hash = hash;
    this.first = first;
    this.second = second;
    this.third = third;
  }

  /** Whether a cut has taken it from the tree. */
  boolean isDropped() {
    return isDropped;
  }

  /** The same where keys have one value. */
  @Nullable Counter childFor(Value key, boolean failed, long amount, Account account) {
    Counter likely = size == 1 ? newest : places[placeOf(key.hash)];
    return likely != null && likely.hash == key.hash && likely.first.equals(key)
        ? likely
        : childFor(key, Value.ABSENT, Value.ABSENT, failed, amount, account);
  }

  /** The child to which the caller must add this event, or null if the floor has taken it. */
  @Nullable Counter childFor(
      Value first, Value second, Value third, boolean failed, long amount, Account account) {
    long wanted = Value.hashOf(first, second, third);
    @Nullable Counter[] all = places;
    for (int at = placeOf(wanted); ; at = (at + 1) & (all.length - 1)) {
      Counter child = all[at];
      if (child == null) {
        return floors != null && floors.take(wanted, failed, amount)
            ? null
            : admit(wanted, first, second, third, failed, amount, account);
      }
      if (child.hash == wanted
          && child.first.equals(first)
          && child.second.equals(second)
          && child.third.equals(third)) {
        return child;
      }
    }
  }

  private int placeOf(long ofHash) {
    long mixed = (ofHash * 0x9E3779B97F4A7C15L) >>> Integer.SIZE;
    return (int) ((mixed * places.length) >>> Integer.SIZE);
  }

  private @Nullable Counter admit(
      long key, Value a, Value b, Value c, boolean failed, long amount, Account account) {
    int limit = limitAmong(account.view.rows());
    if (size >= (floors == null ? ROOM_BEFORE_A_CUT : ROOM_BETWEEN_CUTS) * limit) {
      cut(limit, account);
      if (Objects.requireNonNull(floors).take(key, failed, amount)) {
        return null;
      }
    }
    Counter child = new Counter(level + 1, key, a.kept(), b.kept(), c.kept());
    child.missed = floors == null ? null : floors.boundOf(key);
    account.bytes += child.ownBytes();
    if (2 * (size + 1) > places.length) {
      arrange(children(), 2 * places.length, account);
    }
    put(child);
    return child;
  }

  private int limitAmong(int rows) {
    return switch (level) {
      case Tally.ROOT -> Tally.mostTablesAmong(rows);
      case Tally.TABLE -> rows;
      default -> View.MAX_UNITS;
    };
  }

  private void arrange(List<Counter> children, int placeCount, Account account) {
    account.bytes -= ownBytes();
    places = new Counter[placeCount];
    newest = null;
    size = 0;
    children.forEach(this::put);
    account.bytes += ownBytes();
  }

  private void put(Counter child) {
    int at = placeOf(child.hash);
    while (places[at] != null) {
      at = (at + 1) & (places.length - 1);
    }
    places[at] = child;
    newest = child;
    size++;
  }

  /** In no order. */
  private List<Counter> children() {
    List<Counter> children = new ArrayList<>(size);
    for (Counter child : places) {
      if (child != null) {
        children.add(child);
      }
    }
    return children;
  }

  /** Notes the cell of the event that was just added to this row. */
  void addCell(int cell, Account account) {
    byte[] bytes = cells;
    if (bytes == null) {
      addEarlyCell(cell, account);
    } else if (++bytes[cell] == 0) {
      account.bytes -= ownBytes();
      carries = carries == null ? new CellRange() : carries;
      carries.add(cell, 1 << Byte.SIZE);
      account.bytes += ownBytes();
    }
  }

  private void addEarlyCell(int cell, Account account) {
    if (events <= PACKED_CELLS) {
      packedCells = (packedCells << CELL_BITS) | cell;
      return;
    }
    account.bytes -= ownBytes();
    cells = new byte[account.view.isObjective() ? CellRange.SLOW + 1 : CellRange.CELLS];
    cells[cell]++;
    for (int i = 0; i < PACKED_CELLS; i++) {
      cells[packedCell(i)]++;
    }
    account.bytes += ownBytes();
  }

  private int packedCell(int index) {
    return (int) (packedCells >>> (CELL_BITS * index)) & ((1 << CELL_BITS) - 1);
  }

  /** Cuts every level to its limit, as if the view had so many rows. */
  void cutAll(int rows, Account account) {
    cut(limitAmong(rows), account);
    for (Counter child : places) {
      if (child != null) {
        child.cutAll(rows, account);
      }
    }
  }

  /** Keeps the children that may have more events than the first one beyond the limit. */
  private void cut(int limit, Account account) {
    int cellCount = level == Tally.ROW ? 1 : Integer.highestOneBit(FLOOR_CELLS_PER_CHILD * limit);
    account.bytes -= ownBytes();
    if (floors != null) {
      floors.shrinkTo(cellCount);
    } else if (size > limit) {
      floors = new HashedFloors(cellCount);
    }
    account.bytes += ownBytes();
    if (size <= limit) {
      return;
    }
    List<Counter> all = children();
    all.forEach(Counter::addUp);
    long[] most = all.stream().mapToLong(Counter::mostEvents).toArray();
    Arrays.sort(most);
    long floorEvents = most[size - 1 - limit];
    List<Counter> kept = new ArrayList<>(limit);
    for (Counter child : all) {
      if (child.mostEvents() > floorEvents) {
        kept.add(child);
      } else {
        Objects.requireNonNull(floors).cover(child.hash, child, child.missed);
        child.release(account);
      }
    }
    arrange(kept, Math.min(places.length, 8 * Integer.highestOneBit(limit)), account);
    account.hasCut = true;
  }

  /** Brings the weight of a table or the root up to date. */
  void addUp() {
    if (level < Tally.ROW) {
      clear();
      if (floors != null) {
        add(floors.all);
      }
      for (Counter child : children()) {
        child.addUp();
        add(child);
      }
    }
  }

  /** Somebody may still point to it, and must not keep its content alive. */
  private void release(Account account) {
    account.bytes -= ownBytes();
    for (Counter child : places) {
      if (child != null) {
        child.release(account);
      }
    }
    isDropped = true;
    places = NO_PLACES;
    newest = null;
    cells = null;
    carries = null;
    floors = null;
  }

  private long mostEvents() {
    return missed == null ? events : events + missed.events;
  }

  /** Without its children. */
  private long ownBytes() {
    long bytes = OWN_BYTES + (places.length == 1 ? 0 : 16 + 4L * places.length);
    bytes += first.heapBytes() + second.heapBytes() + third.heapBytes();
    bytes += (missed == null ? 0 : RunningWeight.BYTES) + (cells == null ? 0 : 24 + cells.length);
    return bytes
        + (carries == null ? 0 : carries.heapBytes())
        + (floors == null ? 0 : floors.heapBytes());
  }

  /**
   * The heaviest part of it, for a view of so many rows. It has two children more than the limit,
   * so that {@link Tally#trim} makes the last choice. It must have been added up.
   *
   * @param room loses the tally's bytes
   * @return null if they exceed the room
   */
  @Nullable Tally toTally(int rows, Account room) {
    List<Counter> all = children();
    int keptCount = Math.min(size, limitAmong(rows) + 2);
    if (keptCount < size) {
      all.sort(HEAVIEST_FIRST);
    }
    Map<Key, Tally> kept = new HashMap<>(2 * keptCount);
    for (Counter child : all.subList(0, keptCount)) {
      Tally tally = child.toTally(rows, room);
      if (tally == null) {
        return null;
      }
      String[] texts = {child.first.text(), child.second.text(), child.third.text()};
      Key key = new Key(Arrays.copyOf(texts, level == Tally.TABLE ? room.view.width() : 1));
      room.bytes -= key.heapBytes();
      kept.put(key, tally);
    }
    Weight floor = floors == null ? Weight.ZERO : floors.highest();
    for (Counter child : all.subList(keptCount, size)) {
      floor = floor.max(child.toWeight().plus(child.missedWeight()));
    }
    Tally tally = new Tally(toWeight(), missedWeight(), floor, kept);
    if (level == Tally.ROW) {
      copyCellsTo(tally.cells);
    }
    room.bytes -= tally.ownBytes();
    return room.bytes < 0 ? null : tally;
  }

  private Weight missedWeight() {
    return missed == null ? Weight.ZERO : missed.toWeight();
  }

  private void copyCellsTo(CellRange range) {
    if (cells == null) {
      for (int i = 0; i < events; i++) {
        range.add(packedCell(i), 1);
      }
    } else {
      range.add(cells);
    }
    if (carries != null) {
      range.add(carries);
    }
  }
}
