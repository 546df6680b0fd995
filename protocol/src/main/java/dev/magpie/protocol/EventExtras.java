package dev.magpie.protocol;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The labels and amounts of events that are yet to be encoded. Not thread-safe. */
final class EventExtras {
  // By event, up to the last that has any.
  final List<Labels> labels = new ArrayList<>();
  final List<@Nullable Amount> amounts = new ArrayList<>();

  void set(int event, Labels eventLabels, @Nullable Amount amount) {
    if (!eventLabels.isEmpty()) {
      while (labels.size() <= event) {
        labels.add(Labels.NONE);
      }
      labels.set(event, eventLabels);
    }
    if (amount != null) {
      while (amounts.size() <= event) {
        amounts.add(null);
      }
      amounts.set(event, amount);
    }
  }

  /** What the distinct tuples take when they are spelt out. */
  long tupleBytes() {
    return new HashSet<>(labels).stream().mapToLong(Labels::encodedBytes).sum();
  }

  @Nullable Amount amountOf(int event) {
    return event < amounts.size() ? amounts.get(event) : null;
  }

  Labels labelsOf(int event) {
    return event < labels.size() ? labels.get(event) : Labels.NONE;
  }
}
