package dev.magpie.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The labels and amounts of events that are yet to be encoded. Not thread-safe. */
final class EventExtras {
  // By event, up to the last that has any.
  final List<Labels> labels = new ArrayList<>();
  final List<@Nullable Amount> amounts = new ArrayList<>();

  /** Events must come in order. */
  void set(int event, Labels eventLabels, @Nullable Amount amount) {
    if (!eventLabels.isEmpty()) {
      put(labels, event, eventLabels, Labels.NONE);
    }
    if (amount != null) {
      put(amounts, event, amount, null);
    }
  }

  private static <T extends @Nullable Object> void put(List<T> all, int event, T value, T none) {
    while (all.size() <= event) {
      all.add(none);
    }
    all.set(event, value);
  }

  @Nullable Amount amountOf(int event) {
    return event < amounts.size() ? amounts.get(event) : null;
  }

  Labels labelsOf(int event) {
    return event < labels.size() ? labels.get(event) : Labels.NONE;
  }
}
