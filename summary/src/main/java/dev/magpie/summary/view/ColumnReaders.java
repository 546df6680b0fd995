package dev.magpie.summary.view;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the columns that some views need, once for all of them. Not thread-safe. */
final class ColumnReaders {
  private static final int ENTRY_BYTES = 48;

  /** The labels that the views name. */
  final List<String> keys;

  final ColumnReader<Map<String, String>, Tuple> tuples;

  final ColumnReader<String, Value> merchants =
      new ColumnReader<>(Value[]::new, Value::of, Value::of, Value::heapBytes);

  /** For regions and units, which have no lists. */
  final ColumnReader<String, Value> names =
      new ColumnReader<>(Value[]::new, this::share, this::share, shared -> 0);

  // Texts that come again and again are the same objects, which compare at once.
  private final Map<String, Value> shared = new HashMap<>();
  private long sharedBytes;

  ColumnReaders(List<View> views) {
    boolean keepsAll = views.stream().anyMatch(View::hasEachLabel);
    keys =
        views.stream()
            .flatMap(view -> view.selection().keys().stream())
            .filter(Selection::isLabel)
            .distinct()
            .toList();
    tuples =
        new ColumnReader<>(
            Tuple[]::new,
            texts -> new Tuple(texts, keepsAll, keys, this::share),
            texts -> new Tuple(texts, keepsAll, keys, Value::of),
            Tuple::heapBytes);
  }

  private Value share(String text) {
    Value value = shared.get(text);
    if (value == null) {
      value = Value.of(text);
      shared.put(text, value);
      sharedBytes += ENTRY_BYTES + value.heapBytes();
    }
    return value;
  }

  /** That costs only time. */
  void forget() {
    tuples.forget();
    merchants.forget();
    shared.clear();
    sharedBytes = 0;
  }

  long heapBytes() {
    return 2048 + tuples.heapBytes() + merchants.heapBytes() + sharedBytes;
  }
}
