package dev.magpie.summary.view;

import dev.magpie.summary.view.EventColumns.Column;
import dev.magpie.summary.wire.WireReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Reads the labels of a few events at a time, as numbers of texts. Not thread-safe. */
final class Tuples {
  private static final int USUAL_LABELS = 8;

  private final Texts texts;
  private final boolean keepsAll;
  private final int[] namedKeys;
  // A label that has the name of a field cannot be asked for.
  private final int[] fields;
  // The keys of an earlier tuple by their places, which the next mostly has too.
  private final int[] lastKeys = new int[USUAL_LABELS];
  private final ColumnReader<byte[]> reader = new ColumnReader<>(this::parseListed, this::parse);

  // These have a place for each tuple. The first is the empty one. Then come the listed ones, and
  // last those of one read.
  private int[] labelCounts = {0};
  private final int[][] namedValues;
  // Each tuple's first label as the key of its value and its name, its second, and so on.
  private long[][] labels = {};
  private int listedEnd = 1;
  private int end;

  private final int[] ofEvents = new int[Picked.MOST];
  private int count;

  /** Unless it {@code keepsAll}, a tuple has only the values of the named keys. */
  Tuples(Texts texts, List<String> named, boolean keepsAll) {
    this.texts = texts;
    this.keepsAll = keepsAll;
    this.namedKeys = named.stream().mapToInt(texts::numberOf).toArray();
    this.namedValues = new int[namedKeys.length][1];
    this.fields =
        Stream.of(Selection.REGION, Selection.MERCHANT, Selection.SOURCE)
            .mapToInt(texts::numberOf)
            .toArray();
  }

  /** The other methods are then about these events. */
  void read(Column<byte[]> column, Picked picked) {
    end = listedEnd;
    count = picked.count;
    reader.read(column, picked, ofEvents, 0);
  }

  /** Writes each event's value of a named key, from {@code at} on. */
  void copyValues(int keyIndex, int[] out, int at) {
    int[] values = namedValues[keyIndex];
    for (int i = 0; i < count; i++) {
      out[at + i] = values[ofEvents[i]];
    }
  }

  /** The most labels that an event has. */
  int mostLabels() {
    int most = 0;
    for (int i = 0; i < count && most < labels.length; i++) {
      most = Math.max(most, labelCounts[ofEvents[i]]);
    }
    return most;
  }

  /** Likewise each event's label at this place, or {@link Turn#NO_KEY}. */
  void copyLabels(int place, long[] out, int at) {
    long[] keys = labels[place];
    for (int i = 0; i < count; i++) {
      out[at + i] = keys[ofEvents[i]];
    }
  }

  private int parseListed(byte[] bytes) {
    int tuple = parse(bytes);
    listedEnd = end;
    return tuple;
  }

  /** See {@link EventColumns#labels} for the bytes. */
  private int parse(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    int tuple = addEmpty();
    for (int label = 0, all = (int) in.readVarint(); label < all; label++) {
      int keyFrom = in.skipSized();
      int key = keyAt(label % USUAL_LABELS, bytes, keyFrom, bytes.length - in.remaining());
      int valueFrom = in.skipSized();
      int index = indexOf(key, namedKeys);
      boolean isKept = keepsAll && indexOf(key, fields) < 0;
      int value =
          isKept || index >= 0
              ? texts.numberOf(bytes, valueFrom, bytes.length - in.remaining())
              : Texts.ABSENT;
      if (index >= 0) {
        namedValues[index][tuple] = value;
      }
      if (isKept) {
        labelsAt(labelCounts[tuple]++)[tuple] = Texts.keyOf(value, key);
      }
    }
    return tuple;
  }

  private int addEmpty() {
    if (end == labelCounts.length) {
      int length = 1 + 3 * end / 2;
      labelCounts = Arrays.copyOf(labelCounts, length);
      Arrays.setAll(namedValues, key -> Arrays.copyOf(namedValues[key], length));
      Arrays.setAll(labels, place -> Arrays.copyOf(labels[place], length));
    }
    labelCounts[end] = 0;
    for (int[] values : namedValues) {
      values[end] = Texts.ABSENT;
    }
    for (long[] keys : labels) {
      keys[end] = Turn.NO_KEY;
    }
    return end++;
  }

  private long[] labelsAt(int place) {
    if (place == labels.length) {
      labels = Arrays.copyOf(labels, place + 1);
      labels[place] = new long[labelCounts.length];
      Arrays.fill(labels[place], Turn.NO_KEY);
    }
    return labels[place];
  }

  private int keyAt(int place, byte[] bytes, int from, int to) {
    if (!texts.is(lastKeys[place], bytes, from, to)) {
      lastKeys[place] = texts.numberOf(bytes, from, to);
    }
    return lastKeys[place];
  }

  private static int indexOf(int key, int[] among) {
    int index = among.length - 1;
    while (index >= 0 && among[index] != key) {
      index--;
    }
    return index;
  }

  /** Sets the texts that it needs for later reads. */
  void mark(BitSet used) {
    Stream.of(namedKeys, fields, lastKeys).flatMapToInt(Arrays::stream).forEach(used::set);
    for (int tuple = 0; tuple < listedEnd; tuple++) {
      for (int[] values : namedValues) {
        used.set(values[tuple]);
      }
      for (int place = 0; place < labelCounts[tuple]; place++) {
        used.set(Texts.numberIn(labels[place][tuple], 0));
        used.set(Texts.numberIn(labels[place][tuple], 1));
      }
    }
  }

  long heapBytes() {
    long tupleBytes = Integer.BYTES * (1L + namedKeys.length) + (long) Long.BYTES * labels.length;
    return 256 + Integer.BYTES * Picked.MOST + reader.heapBytes() + tupleBytes * labelCounts.length;
  }
}
