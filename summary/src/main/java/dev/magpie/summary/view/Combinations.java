package dev.magpie.summary.view;

import dev.magpie.summary.view.EventColumns.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One view's recent events, counted exactly. Each combination of values has a slot, so an event is
 * counted once however many labels it has. The slots become rows only in {@link #addTo}.
 */
final class Combinations {
  /** A caller gives at most so many events at once, and then asks whether it {@link #isFull}. */
  static final int MAX_RUN = 1024;

  private static final long FULL_BYTES = 4 << 20;

  // A listed tuple will come again, so it gets room of its own. A request id is never listed.
  private static final long BYTES_PER_LISTED_TUPLE = 2 << 10;
  private static final int MAX_LISTED_TUPLES = 8192;

  /** With one more run, a column's numbers still lie below 2^15. */
  private static final int FULL_KEYS = 30_000;

  // A combination is a long, with 16 bits for the number of each column.
  private static final int NUMBER_BITS = 16;
  private static final int LABELS = 0;
  private static final int REGION = 1;
  private static final int MERCHANT = 2;
  private static final int SOURCE = 3;

  private final View view;
  private final Selection selection;
  private final boolean usesLabels;
  private final boolean usesFields;
  private final Numbering<Map<String, String>> labels;
  private final Numbering<String> regions = numberingOf(Selection.REGION);
  private final Numbering<String> merchants = numberingOf(Selection.MERCHANT);
  private final Numbering<String> sources = numberingOf(Selection.SOURCE);
  private final Numbering<String> units = new Numbering<>(Key::new);
  // Unless the view uses fields, the number of the labels is the slot.
  private final LongIndex slots = new LongIndex(0);
  private final SlotCounts counts;
  private int listedTuples;

  Combinations(View view) {
    this.view = view;
    this.selection = view.selection();
    this.usesLabels = view.hasEachLabel() || selection.keys().stream().anyMatch(Selection::isLabel);
    this.usesFields = !selection.keys().stream().allMatch(Selection::isLabel);
    this.labels = new Numbering<>(view.hasEachLabel() ? Combinations::allOf : this::keptOfLabels);
    this.counts = new SlotCounts(view.isObjective() ? CellRange.SLOW + 1 : CellRange.CELLS);
  }

  private Numbering<String> numberingOf(String field) {
    return new Numbering<>(value -> keptOf(key -> key.equals(field) ? value : null));
  }

  /** Keys and values in turn. A label that has the name of a field cannot be asked for. */
  private static Key allOf(Map<String, String> tuple) {
    List<String> texts = new ArrayList<>(2 * tuple.size());
    tuple.forEach(
        (key, value) -> {
          if (Selection.isLabel(key)) {
            texts.add(key);
            texts.add(value);
          }
        });
    return new Key(texts.toArray(String[]::new));
  }

  private @Nullable Key keptOfLabels(Map<String, String> tuple) {
    return keptOf(key -> Selection.isLabel(key) ? tuple.getOrDefault(key, Key.ABSENT) : null);
  }

  /**
   * A row's values as far as one column tells them, or null if a condition fails.
   *
   * @param valueOf gives null for the keys of other columns
   */
  private @Nullable Key keptOf(UnaryOperator<@Nullable String> valueOf) {
    for (String key : selection.where().keySet()) {
      String value = valueOf.apply(key);
      if (value != null && !selection.admits(key, value)) {
        return null;
      }
    }
    String[] values = new String[selection.by().size()];
    for (int i = 0; i < values.length; i++) {
      String value = valueOf.apply(selection.by().get(i));
      values[i] = value == null ? Key.ABSENT : value;
    }
    return new Key(values);
  }

  /** Counts so many of the batch's events, from {@code first} on. */
  void add(EventColumns batch, BitSet failed, BitSet leftOut, int first, int length) {
    int[] slotOf = slotsOf(batch, leftOut, first, length);
    forEachIn(leftOut, first, length, i -> slotOf[i] = Numbering.NONE);
    counts.growTo(usesFields ? slots.size() : labels.size());
    if (view.isObjective()) {
      counts.count(slotOf, outcomesOf(batch, failed, first, length));
    } else {
      counts.count(slotOf, cellsOf(batch, first, length));
      addAmounts(batch, failed, leftOut, first, slotOf);
    }
    forEachIn(
        failed,
        first,
        length,
        i -> {
          if (slotOf[i] != Numbering.NONE) {
            counts.countFailure(slotOf[i]);
          }
        });
  }

  /** Gives the place within the run of each of these events. */
  private static void forEachIn(BitSet events, int first, int length, IntConsumer action) {
    int event = events.nextSetBit(first);
    for (; event >= 0 && event < first + length; event = events.nextSetBit(event + 1)) {
      action.accept(event - first);
    }
  }

  private int[] slotsOf(EventColumns batch, BitSet leftOut, int first, int length) {
    int[] numbers = new int[length];
    Column<Map<String, String>> tuples = usesLabels ? batch.labels() : null;
    if (tuples == null) {
      Arrays.fill(numbers, labels.numberOf(Map.of()));
    } else {
      labels.number(tuples, first, leftOut, numbers);
      listedTuples = Math.max(listedTuples, Math.min(tuples.listed(), MAX_LISTED_TUPLES));
    }
    if (!usesFields) {
      return numbers;
    }
    // One NONE among its numbers makes a combination negative.
    long[] combinations = new long[length];
    Arrays.fill(combinations, (long) sources.numberOf(batch.source()) << (SOURCE * NUMBER_BITS));
    combine(numbers, LABELS, combinations);
    if (uses(Selection.REGION)) {
      regions.number(batch.regions(), first, leftOut, numbers);
      combine(numbers, REGION, combinations);
    }
    if (uses(Selection.MERCHANT)) {
      merchants.number(batch.merchants(), first, leftOut, numbers);
      combine(numbers, MERCHANT, combinations);
    }
    for (int i = 0; i < length; i++) {
      numbers[i] = combinations[i] < 0 ? Numbering.NONE : slots.numberOf(combinations[i]);
    }
    return numbers;
  }

  private boolean uses(String field) {
    return selection.by().contains(field) || selection.where().containsKey(field);
  }

  private static void combine(int[] numbers, int column, long[] combinations) {
    for (int i = 0; i < numbers.length; i++) {
      combinations[i] |= (long) numbers[i] << (column * NUMBER_BITS);
    }
  }

  private static int[] cellsOf(EventColumns batch, int first, int length) {
    int[] cells = new int[length];
    for (int i = 0; i < length; i++) {
      cells[i] = CellRange.cellOf(batch.latencyUs(first + i));
    }
    return cells;
  }

  private int[] outcomesOf(EventColumns batch, BitSet failed, int first, int length) {
    long underUs = view.underUs();
    int[] cells = new int[length];
    for (int i = 0; i < length; i++) {
      int ifQuick = failed.get(first + i) ? CellRange.ONLY_FAILED : CellRange.GOOD;
      cells[i] = batch.latencyUs(first + i) > underUs ? CellRange.SLOW : ifQuick;
    }
    return cells;
  }

  private void addAmounts(
      EventColumns batch, BitSet failed, BitSet leftOut, int first, int[] slotOf) {
    Column<String> column = batch.units();
    if (column == null) {
      return;
    }
    int[] unitOf = new int[slotOf.length];
    units.number(column, first, leftOut, unitOf);
    for (int i = 0; i < slotOf.length; i++) {
      if (slotOf[i] != Numbering.NONE && unitOf[i] != Numbering.NONE) {
        counts.addAmount(slotOf[i], unitOf[i], failed.get(first + i), batch.amount(first + i));
      }
    }
  }

  /** Adds all that it has counted to a view's root, and stays as it is. */
  void addTo(Tally root) {
    Tally[] rows = counts.toRows(units::key);
    for (int slot = 0; slot < rows.length; slot++) {
      if (rows[slot].counted().isZero()) {
        continue;
      }
      if (view.hasEachLabel()) {
        Key tuple = labels.key(slot);
        for (int i = 0; i < tuple.size(); i += 2) {
          addRow(root, new Key(tuple.get(i)), new Key(tuple.get(i + 1)), rows[slot]);
        }
      } else {
        addRow(root, Key.ONLY_TABLE, valuesOf(usesFields ? slots.key(slot) : slot), rows[slot]);
      }
    }
  }

  private static void addRow(Tally root, Key name, Key values, Tally row) {
    Tally table = root.child(name);
    root.count(row.counted());
    table.count(row.counted());
    table.child(values).add(row);
  }

  private Key valuesOf(long combination) {
    String[] values = new String[view.width()];
    for (int i = 0; i < values.length; i++) {
      Key kept =
          switch (selection.by().get(i)) {
            case Selection.REGION -> regions.key(numberIn(combination, REGION));
            case Selection.MERCHANT -> merchants.key(numberIn(combination, MERCHANT));
            case Selection.SOURCE -> sources.key(numberIn(combination, SOURCE));
            default -> labels.key(numberIn(combination, LABELS));
          };
      values[i] = kept.get(i);
    }
    return new Key(values);
  }

  private static int numberIn(long combination, int column) {
    return (char) (combination >>> (column * NUMBER_BITS));
  }

  boolean isFull() {
    return heapBytes() > FULL_BYTES + BYTES_PER_LISTED_TUPLE * listedTuples
        || labels.size() + regions.size() + merchants.size() + sources.size() > FULL_KEYS;
  }

  long heapBytes() {
    long bytes = labels.heapBytes() + units.heapBytes();
    bytes += regions.heapBytes() + merchants.heapBytes() + sources.heapBytes();
    return bytes + slots.heapBytes() + counts.heapBytes();
  }
}
