package dev.magpie.summary.view;

import dev.magpie.summary.wire.WireReader;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An event's labels, ready to be counted by. Not thread-safe. */
final class Tuple {
  private static final @Nullable Counter[] UNKNOWN = {};

  /** A label that has the name of a field cannot be asked for. */
  private static final Value[] FIELDS = {
    Value.of(Selection.REGION), Value.of(Selection.MERCHANT), Value.of(Selection.SOURCE)
  };

  /** Keys and values in turn. It is empty unless the recorder has the built-in view. */
  final Value[] labels;

  /** The value of each label that the recorder's other views name. */
  final Value[] named;

  private @Nullable Counter root;
  private @Nullable Counter[] rows = UNKNOWN;

  /**
   * See {@link EventColumns#labels} for the bytes.
   *
   * @param lastKeys the keys of an earlier tuple by their places, which this one mostly has too
   * @param kept may give an equal value
   */
  Tuple(byte[] bytes, boolean keepsAll, Value[] keys, Value[] lastKeys, UnaryOperator<Value> kept) {
    WireReader in = new WireReader(bytes);
    int count = (int) in.readVarint();
    Value[] all = new Value[keepsAll ? 2 * count : 0];
    int end = 0;
    named = new Value[keys.length];
    Arrays.fill(named, Value.ABSENT);
    for (int label = 0; label < count; label++) {
      int keyFrom = in.skipSized();
      int keyTo = bytes.length - in.remaining();
      int valueFrom = in.skipSized();
      int place = label % lastKeys.length;
      if (!lastKeys[place].is(bytes, keyFrom, keyTo)) {
        lastKeys[place] = kept.apply(Value.of(bytes, keyFrom, keyTo)).kept();
      }
      Value key = lastKeys[place];
      int index = indexOf(key, keys);
      boolean isKept = keepsAll && indexOf(key, FIELDS) < 0;
      if (isKept || index >= 0) {
        Value value = kept.apply(Value.of(bytes, valueFrom, bytes.length - in.remaining()));
        if (index >= 0) {
          named[index] = value;
        }
        if (isKept) {
          all[end++] = key;
          all[end++] = value;
        }
      }
    }
    labels = end == all.length ? all : Arrays.copyOf(all, end);
  }

  private static int indexOf(Value key, Value[] among) {
    int index = among.length - 1;
    while (index >= 0 && (among[index].hash != key.hash || !among[index].equals(key))) {
      index--;
    }
    return index;
  }

  /** Where the owner of this root keeps each label's row. It starts empty. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable Counter[] rowsIn(Counter ofRoot) {
    if (root != ofRoot) {
      root = ofRoot;
      rows = new Counter[labels.length / 2];
    }
    return rows;
  }

  /** Without its values, but with a row for each label, which it may keep after a cut. */
  long heapBytes() {
    return 96 + 4L * named.length + 74L * labels.length;
  }
}
