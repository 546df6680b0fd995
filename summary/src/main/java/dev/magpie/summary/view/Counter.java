package dev.magpie.summary.view;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Tally} while it is being recorded, with the same levels and the same invariant. It never
 * has more than four times its limit of children, and an event costs it one look-up, and on average
 * a constant share of a cut. Events are added only to the {@link Slots} of rows and units, so its
 * weight is {@linkplain #addUp added up} when it is needed. Not thread-safe.
 */
final class Counter extends RunningWeight {
  private static final int OWN_BYTES = 112;

  // Times its limit. The first is larger, so that a table that is a little too wide is cut only at
  // the end. The second is small, since most children of a flood are made only to be dropped.
  private static final int ROOM_BEFORE_A_CUT = 4;
  private static final int ROOM_BETWEEN_CUTS = 2;

  /** With more cells than children, most events of a flood never get a child. */
  private static final int FLOOR_CELLS_PER_CHILD = 8;

  private static final Counter[] NO_CHILDREN = {};

  /** What a summary may still take. */
  static final class Room {
    long bytes;
  }

  private final byte level;
  private final int hash;
  // Its own texts come first in it. See ViewCounter for the rest.
  private long key;
  private int slot;
  // Its own, and those of its texts and of its missed weight.
  private int fixedBytes;
  private @Nullable RunningWeight missed;
  private @Nullable CellRange carries;

  private Counter[] children = NO_CHILDREN;
  private int size;
  private @Nullable HashedFloors floors;

  static Counter root() {
    return new Counter(Tally.ROOT, 0, 0);
  }

  private Counter(int level, long key, int hash) {
    this.level = (byte) level;
    this.key = key;
    this.hash = hash;
  }

  /** The slot of the child to which the caller must add this event, or none if the floor has it. */
  int childFor(long key, int hash, boolean failed, long amount, CounterStore store) {
    int found = store.slotsAt(level + 1).find(key);
    return found != Slots.NONE || floorTakes(hash, failed, amount)
        ? found
        : admit(key, hash, failed, amount, store);
  }

  /** Null until its first cut. */
  @Nullable HashedFloors floors() {
    return floors;
  }

  private boolean floorTakes(int hash, boolean failed, long amount) {
    return floors != null && floors.take(hash, failed, amount);
  }

  private int admit(long key, int hash, boolean failed, long amount, CounterStore store) {
    int limit = limitAmong(store.view.rows());
    if (size >= (floors == null ? ROOM_BEFORE_A_CUT : ROOM_BETWEEN_CUTS) * limit) {
      cut(limit, store);
      if (floorTakes(hash, failed, amount)) {
        return Slots.NONE;
      }
    }
    Counter child = new Counter(level + 1, key, hash);
    child.missed = floors == null ? null : floors.boundOf(hash);
    child.fixedBytes = OWN_BYTES + (floors == null ? 0 : RunningWeight.BYTES);
    for (int i = 0; i < child.widthIn(store); i++) {
      child.fixedBytes += store.texts.heapBytesOf(Texts.numberIn(key, i));
    }
    child.slot = store.slotsAt(level + 1).take(key, child, 0, 0);
    store.counterBytes += child.fixedBytes;
    if (size == children.length) {
      resize(2 * size + 1, store);
    }
    children[size++] = child;
    return child.slot;
  }

  private void resize(int length, CounterStore store) {
    store.counterBytes -= ownBytes();
    children = Arrays.copyOf(children, length);
    store.counterBytes += ownBytes();
  }

  /** How many texts name it. */
  private int widthIn(CounterStore store) {
    return level == Tally.ROW ? store.view.width() : 1;
  }

  private int limitAmong(int rows) {
    return switch (level) {
      case Tally.ROOT -> Tally.mostTablesAmong(rows);
      case Tally.TABLE -> rows;
      default -> View.MAX_UNITS;
    };
  }

  /** For those of a row's events that its cells of one byte do not have. */
  void carry(int cell, long count, CounterStore store) {
    if (count == 0) {
      return;
    }
    store.counterBytes -= ownBytes();
    carries = carries == null ? new CellRange() : carries;
    carries.add(cell, count);
    store.counterBytes += ownBytes();
  }

  /** Cuts every level to its limit, as if the view had so many rows. */
  void cutAll(int rows, CounterStore store) {
    cut(limitAmong(rows), store);
    resize(size, store);
    for (Counter child : children) {
      child.cutAll(rows, store);
    }
  }

  /** Keeps the children that may have more events than the first one beyond the limit. */
  private void cut(int limit, CounterStore store) {
    int cellCount = level == Tally.ROW ? 1 : Integer.highestOneBit(FLOOR_CELLS_PER_CHILD * limit);
    store.counterBytes -= ownBytes();
    if (floors != null) {
      floors.shrinkTo(cellCount);
    } else if (size > limit) {
      floors = new HashedFloors(cellCount);
    }
    store.counterBytes += ownBytes();
    if (size <= limit) {
      return;
    }
    long[] most = new long[size];
    for (int i = 0; i < size; i++) {
      children[i].addUpEvents(store);
      most[i] = children[i].mostEvents();
    }
    Arrays.sort(most);
    long floorEvents = most[size - 1 - limit];
    Counter[] all = children;
    children = new Counter[all.length];
    size = 0;
    for (int i = 0; i < most.length; i++) {
      Counter child = all[i];
      if (child.mostEvents() > floorEvents) {
        children[size++] = child;
      } else {
        child.addUp(store);
        requireNonNull(floors).cover(child.hash, child, child.missed);
        child.release(store);
      }
    }
    store.cuts++;
  }

  private void addUpEvents(CounterStore store) {
    if (level >= Tally.ROW) {
      events = store.slotsAt(level).eventsOf(slot);
    } else {
      addUp(store);
    }
  }

  /** Brings its weight up to date, and that of all below it. */
  void addUp(CounterStore store) {
    if (level > Tally.ROW) {
      events = store.units.eventsOf(slot);
      amountLow = store.units.moreOf(slot);
      return;
    }
    // A row counts its failures itself, since some have no unit.
    long failures = failed;
    clear();
    if (floors != null) {
      add(floors.all);
    }
    for (int i = 0; i < size; i++) {
      children[i].addUp(store);
      add(children[i]);
    }
    if (level == Tally.ROW) {
      events = store.rows.eventsOf(slot);
      failed = failures;
    }
  }

  private void release(CounterStore store) {
    store.counterBytes -= ownBytes();
    for (int i = 0; i < size; i++) {
      children[i].release(store);
    }
    if (level == Tally.ROW) {
      store.cells.release(slot);
    }
    store.slotsAt(level).release(slot);
  }

  /** Gives all below it new slots, which leaves behind the room of those that were dropped. */
  void move(CounterStore from, CounterStore to) {
    Slots old = from.slotsAt(level + 1);
    for (int i = 0; i < size; i++) {
      Counter child = children[i];
      int before = child.slot;
      if (level == Tally.ROW) {
        child.key = CounterStore.keyOfUnit(Texts.numberIn(child.key, 0), slot);
      }
      child.slot =
          to.slotsAt(level + 1).take(child.key, child, old.eventsOf(before), old.moreOf(before));
      if (level == Tally.TABLE) {
        to.cells.copyFrom(from.cells, before, child.slot);
      }
      child.move(from, to);
    }
  }

  private long mostEvents() {
    return missed == null ? events : events + missed.events;
  }

  /** Without its children and its slot. */
  private long ownBytes() {
    return fixedBytes
        + (children.length == 0 ? 0 : 16 + 4L * children.length)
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
  @Nullable Tally toTally(int rows, CounterStore store, Room room) {
    Counter[] all = Arrays.copyOf(children, size);
    int keptCount = Math.min(size, limitAmong(rows) + 2);
    if (keptCount < size) {
      Arrays.sort(all, heaviestFirst(store));
    }
    Map<Key, Tally> kept = new HashMap<>(2 * keptCount);
    for (int i = 0; i < keptCount; i++) {
      Tally tally = all[i].toTally(rows, store, room);
      if (tally == null) {
        return null;
      }
      Key name = all[i].nameIn(store);
      room.bytes -= name.heapBytes();
      kept.put(name, tally);
    }
    Weight floor = floors == null ? Weight.ZERO : floors.highest();
    for (int i = keptCount; i < size; i++) {
      floor = floor.max(all[i].toWeight().plus(all[i].missedWeight()));
    }
    Tally tally = new Tally(toWeight(), missedWeight(), floor, kept);
    if (level == Tally.ROW) {
      store.cells.addTo(tally.cells, slot);
    }
    if (carries != null) {
      tally.cells.add(carries);
    }
    room.bytes -= tally.ownBytes();
    return room.bytes < 0 ? null : tally;
  }

  private static Comparator<Counter> heaviestFirst(CounterStore store) {
    return (a, b) -> {
      int order = Long.compare(b.mostEvents(), a.mostEvents());
      order = order != 0 ? order : Long.compare(b.events, a.events);
      return order != 0 ? order : store.texts.compareKeys(a.key, b.key, a.widthIn(store));
    };
  }

  private Key nameIn(CounterStore store) {
    String[] texts = new String[widthIn(store)];
    Arrays.setAll(texts, i -> store.texts.text(Texts.numberIn(key, i)));
    return new Key(texts);
  }

  private Weight missedWeight() {
    return missed == null ? Weight.ZERO : missed.toWeight();
  }
}
