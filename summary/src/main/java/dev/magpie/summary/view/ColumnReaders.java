package dev.magpie.summary.view;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the columns that some views need, once for all of them. Not thread-safe. */
final class ColumnReaders {
  private static final int ENTRY_BYTES = 48;
  private static final int USUAL_LABELS = 8;

  /** The labels that the views name. */
  final List<String> keys;

  final ColumnReader<byte[], Tuple> tuples;

  final ColumnReader<String, Value> merchants =
      new ColumnReader<>(Value[]::new, Value::of, Value::of, Value::heapBytes);

  /** For regions and units, which have no lists. */
  final ColumnReader<String, Value> names =
      new ColumnReader<>(Value[]::new, this::shareText, this::shareText, shared -> 0);

  // Texts that come again and again are the same objects, which compare at once.
  private final Map<Value, Value> shared = new HashMap<>();
  private long sharedBytes;

  ColumnReaders(List<View> views) {
    boolean keepsAll = views.stream().anyMatch(View::hasEachLabel);
    keys =
        views.stream()
            .flatMap(view -> view.selection().keys().stream())
            .filter(Selection::isLabel)
            .distinct()
            .toList();
    Value[] named = keys.stream().map(Value::of).toArray(Value[]::new);
    Value[] lastKeys = Arrays.copyOf(EventRun.ALL_ABSENT, USUAL_LABELS);
    tuples =
        new ColumnReader<>(
            Tuple[]::new,
            bytes -> new Tuple(bytes, keepsAll, named, lastKeys, this::share),
            bytes -> new Tuple(bytes, keepsAll, named, lastKeys, value -> value),
            Tuple::heapBytes);
  }

  private Value shareText(String text) {
    return share(Value.of(text));
  }

  private Value share(Value given) {
    Value value = shared.get(given);
    if (value == null) {
      value = given.kept();
      shared.put(value, value);
      sharedBytes += ENTRY_BYTES + value.heapBytes();
    }
    return value;
  }

  long heapBytes() {
    return 2048 + tuples.heapBytes() + merchants.heapBytes() + sharedBytes;
  }
}
