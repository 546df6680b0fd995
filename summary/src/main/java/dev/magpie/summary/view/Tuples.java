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

  // Each tuple is the value of each named key, its number of labels, and their keys and values in
  // turn. The first is the empty one. Then come the listed ones, and last those of one read.
  private int[] store;
  private int listedEnd;
  private int end;
  private final int[] ofEvents = new int[Picked.MOST];
  private int count;

  /** Unless it {@code keepsAll}, a tuple has only the values of the named keys. */
  Tuples(Texts texts, List<String> named, boolean keepsAll) {
    this.texts = texts;
    this.keepsAll = keepsAll;
    this.namedKeys = named.stream().mapToInt(texts::numberOf).toArray();
    this.fields =
        Stream.of(Selection.REGION, Selection.MERCHANT, Selection.SOURCE)
            .mapToInt(texts::numberOf)
            .toArray();
    this.listedEnd = namedKeys.length + 1;
    this.store = new int[listedEnd + 1];
  }

  /** The other methods are then about these events. */
  void read(Column<byte[]> column, Picked picked) {
    end = listedEnd;
    count = picked.count;
    reader.read(column, picked, ofEvents, 0);
  }

  /** Writes each event's value of a named key, from {@code at} on. */
  void copyValues(int keyIndex, int[] out, int at) {
    for (int i = 0; i < count; i++) {
      out[at + i] = store[ofEvents[i] + keyIndex];
    }
  }

  /** The most labels that an event has. */
  int mostLabels() {
    int most = 0;
    for (int i = 0; i < count; i++) {
      most = Math.max(most, store[ofEvents[i] + namedKeys.length]);
    }
    return most;
  }

  /** Writes each event's label at this place, as the key of its value and its name. */
  void copyLabels(int place, long[] keys, int at) {
    int[] all = store;
    for (int i = 0; i < count; i++) {
      int countAt = ofEvents[i] + namedKeys.length;
      int isThere = (place - all[countAt]) >> 31;
      int label = (countAt + 1 + 2 * place) & isThere;
      keys[at + i] = Texts.keyOf(all[label + 1], all[label]) | ~isThere;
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
    int labels = (int) in.readVarint();
    int tuple = end;
    int countAt = tuple + namedKeys.length;
    end = countAt + 1;
    if (store.length < end + 2 * labels) {
      store = Arrays.copyOf(store, 3 * (end + 2 * labels) / 2);
    }
    Arrays.fill(store, tuple, end, 0);
    for (int label = 0; label < labels; label++) {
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
        store[tuple + index] = value;
      }
      if (isKept) {
        store[countAt]++;
        store[end++] = key;
        store[end++] = value;
      }
    }
    return tuple;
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

  /** The texts that it needs for later reads. */
  void mark(BitSet used) {
    Stream.of(namedKeys, fields, lastKeys).flatMapToInt(Arrays::stream).forEach(used::set);
    for (int at = 0; at < listedEnd; ) {
      int countAt = at + namedKeys.length;
      for (int next = countAt + 1 + 2 * store[countAt]; at < next; at++) {
        used.set(at == countAt ? Texts.ABSENT : store[at]);
      }
    }
  }

  long heapBytes() {
    return 256 + reader.heapBytes() + (long) Integer.BYTES * (store.length + ofEvents.length);
  }
}
