package dev.magpie.summary.view;

import dev.magpie.summary.view.EventColumns.Column;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * The events that a recorder has read and not yet counted, in those columns that its views need.
 * Each view counts all of them in its turn, while its rows are in the cache. Not thread-safe.
 */
final class EventRun {
  private final Texts texts;
  // The labels come first.
  private final List<String> keys;
  private final int labelKeys;
  private final boolean keepsAllLabels;
  private final boolean hasObjectives;
  private final boolean hasHistograms;
  private final int eventBytes;
  private final Tuples tuples;
  private final ColumnReader<String> regions;
  private final ColumnReader<String> unitNames;
  private final TextSieve sieve;
  private final ColumnReader<String> merchants;
  // Of the texts that the readers had kept at the last sweep.
  private long listedBytes;

  int size;
  boolean[] failed = {};
  final SomeEvents failures = new SomeEvents();
  // For objectives.
  long[] latenciesUs = {};
  // For the other views. An event without an amount has the absent unit, and 0.
  char[] cells = {};
  int[] units = {};
  long[] amounts = {};
  final SomeEvents payments = new SomeEvents();
  // For each key.
  private final int[][] values;

  /** For the built-in view: the key of each event's first label, of its second, and so on. */
  long[][] labels = {};

  /** How many of those are in use. */
  int labelPlaces;

  EventRun(List<View> views, Texts texts) {
    List<String> all =
        views.stream().flatMap(view -> view.selection().keys().stream()).distinct().toList();
    List<String> named = all.stream().filter(Selection::isLabel).toList();
    this.texts = texts;
    this.keys = Stream.concat(named.stream(), all.stream()).distinct().toList();
    this.labelKeys = named.size();
    this.keepsAllLabels = views.stream().anyMatch(View::hasEachLabel);
    this.hasObjectives = views.stream().anyMatch(View::isObjective);
    this.hasHistograms = !views.stream().allMatch(View::isObjective);
    this.values = new int[keys.size()][0];
    this.eventBytes =
        1 + (hasObjectives ? 8 : 0) + (hasHistograms ? 14 : 0) + Integer.BYTES * values.length;
    this.tuples = new Tuples(texts, named, keepsAllLabels);
    this.regions = new ColumnReader<>(texts::numberOf, texts::numberOf);
    ToIntFunction<String> ofUnit = name -> name.isEmpty() ? Texts.PLAIN_UNIT : texts.numberOf(name);
    this.unitNames = new ColumnReader<>(ofUnit, ofUnit);
    this.sieve = new TextSieve(views, Selection.MERCHANT);
    this.merchants =
        new ColumnReader<>(
            texts::numberOf, name -> sieve.mayNeed(name) ? texts.numberOf(name) : Texts.ABSENT);
  }

  /** The number of each event's text for a field or a label. */
  int[] valuesOf(String key) {
    return values[keys.indexOf(key)];
  }

  /** The cells of an objective, for the turn's events. */
  char[] outcomesUnder(long underUs, Turn turn) {
    char[] outcomes = turn.outcomes;
    for (int i = 0; i < turn.count; i++) {
      int isSlow = (int) ((underUs - latenciesUs[turn.from + i]) >> 63);
      int ifQuick = failed[turn.from + i] ? CellRange.ONLY_FAILED : CellRange.GOOD;
      outcomes[i] = (char) ((CellRange.SLOW & isSlow) | (ifQuick & ~isSlow));
    }
    return outcomes;
  }

  /** Adds these events of the batch, which has those failures. */
  void read(EventColumns batch, BitSet failedInBatch, Picked picked) {
    makeRoom(size + picked.count);
    readFailures(failedInBatch, picked);
    readLatencies(batch, picked);
    readLabels(batch, picked);
    for (int key = labelKeys; key < keys.size(); key++) {
      switch (keys.get(key)) {
        case Selection.REGION -> regions.read(batch.regions(), picked, values[key], size);
        case Selection.MERCHANT -> merchants.read(batch.merchants(), picked, values[key], size);
        default ->
            Arrays.fill(values[key], size, size + picked.count, texts.numberOf(batch.source()));
      }
    }
    if (hasHistograms) {
      readAmounts(batch, picked);
    }
    size += picked.count;
  }

  private void makeRoom(int events) {
    if (failed.length < events) {
      int length = Math.max(events, 3 * failed.length / 2);
      failed = Arrays.copyOf(failed, length);
      latenciesUs = Arrays.copyOf(latenciesUs, hasObjectives ? length : 0);
      cells = Arrays.copyOf(cells, hasHistograms ? length : 0);
      units = Arrays.copyOf(units, cells.length);
      amounts = Arrays.copyOf(amounts, cells.length);
      Arrays.setAll(values, key -> Arrays.copyOf(values[key], length));
      Arrays.setAll(labels, place -> Arrays.copyOf(labels[place], length));
    }
  }

  private void readFailures(BitSet failedInBatch, Picked picked) {
    Arrays.fill(failed, size, size + picked.count, false);
    int last = picked.events[picked.count - 1];
    int i = 0;
    for (int event = failedInBatch.nextSetBit(picked.events[0]);
        event >= 0 && event <= last;
        event = failedInBatch.nextSetBit(event + 1)) {
      while (picked.events[i] < event) {
        i++;
      }
      if (picked.events[i] == event) {
        failed[size + i] = true;
        failures.makeRoom(1);
        failures.events[failures.count++] = size + i;
      }
    }
  }

  private void readLatencies(EventColumns batch, Picked picked) {
    for (int i = 0; i < picked.count; i++) {
      long latencyUs = batch.latencyUs(picked.events[i]);
      if (hasObjectives) {
        latenciesUs[size + i] = latencyUs;
      }
      if (hasHistograms) {
        cells[size + i] = (char) CellRange.cellOf(latencyUs);
      }
    }
  }

  private void readLabels(EventColumns batch, Picked picked) {
    Column<byte[]> column = keepsAllLabels || labelKeys > 0 ? batch.labels() : null;
    if (column == null) {
      for (int key = 0; key < labelKeys; key++) {
        Arrays.fill(values[key], size, size + picked.count, Texts.ABSENT);
      }
      clearLabels(0, size, size + picked.count);
      return;
    }
    tuples.read(column, picked);
    for (int key = 0; key < labelKeys; key++) {
      tuples.copyValues(key, values[key], size);
    }
    int places = keepsAllLabels ? tuples.mostLabels() : 0;
    if (places > labelPlaces) {
      long[][] old = labels;
      labels = new long[Math.max(places, old.length)][];
      Arrays.setAll(labels, place -> place < old.length ? old[place] : new long[failed.length]);
      int firstNew = labelPlaces;
      labelPlaces = places;
      clearLabels(firstNew, 0, size);
    }
    for (int place = 0; place < places; place++) {
      tuples.copyLabels(place, labels[place], size);
    }
    clearLabels(places, size, size + picked.count);
  }

  private void clearLabels(int firstPlace, int from, int to) {
    for (int place = firstPlace; place < labelPlaces; place++) {
      Arrays.fill(labels[place], from, to, Turn.NO_KEY);
    }
  }

  private void readAmounts(EventColumns batch, Picked picked) {
    Arrays.fill(amounts, size, size + picked.count, 0);
    Column<String> column = batch.units();
    if (column == null) {
      Arrays.fill(units, size, size + picked.count, Texts.ABSENT);
      return;
    }
    unitNames.read(column, picked, units, size);
    payments.makeRoom(picked.count);
    int[] paying = payments.events;
    int end = payments.count;
    for (int event = size; event < size + picked.count; event++) {
      paying[end] = event;
      end += -units[event] >>> 31;
    }
    for (int at = payments.count; at < end; at++) {
      amounts[paying[at]] = batch.amount(picked.events[paying[at] - size]);
    }
    payments.count = end;
  }

  void clear() {
    size = 0;
    labelPlaces = 0;
    failures.count = 0;
    payments.count = 0;
  }

  /** Sets the texts that it needs for later batches. It must be empty, and so must the set. */
  void mark(BitSet used) {
    tuples.mark(used);
    List.of(regions, unitNames, merchants).forEach(reader -> reader.forEachListed(used::set));
    listedBytes = used.stream().mapToLong(texts::heapBytesOf).sum();
  }

  /** What the present events take. */
  long filledBytes() {
    return (eventBytes + (long) Long.BYTES * labelPlaces) * size;
  }

  long heapBytes() {
    return 512
        + (eventBytes + (long) Long.BYTES * labels.length) * failed.length
        + failures.heapBytes()
        + payments.heapBytes()
        + merchants.heapBytes()
        + sieve.heapBytes()
        + tuples.heapBytes()
        + regions.heapBytes()
        + unitNames.heapBytes()
        + listedBytes;
  }
}
