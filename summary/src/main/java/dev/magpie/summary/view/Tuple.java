package dev.magpie.summary.view;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An event's labels, ready to be counted by. Not thread-safe. */
final class Tuple {
  private static final @Nullable Counter[] UNKNOWN = {};

  /** Keys and values in turn. It is empty unless the recorder has the built-in view. */
  final Value[] labels;

  /** The value of each label that the recorder's other views name. */
  final Value[] named;

  private @Nullable Counter root;
  private @Nullable Counter[] rows = UNKNOWN;

  /** A label that has the name of a field cannot be asked for. */
  Tuple(
      Map<String, String> texts,
      boolean keepsAll,
      List<String> keys,
      Function<String, Value> valueOf) {
    List<Value> all = new ArrayList<>(keepsAll ? 2 * texts.size() : 0);
    if (keepsAll) {
      texts.forEach(
          (key, value) -> {
            if (Selection.isLabel(key)) {
              all.add(valueOf.apply(key));
              all.add(valueOf.apply(value));
            }
          });
    }
    labels = all.toArray(new Value[all.size()]);
    named = new Value[keys.size()];
    for (int i = 0; i < named.length; i++) {
      String value = texts.get(keys.get(i));
      named[i] = value == null ? Value.ABSENT : valueOf.apply(value);
    }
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
