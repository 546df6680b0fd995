package dev.magpie.protocol;

import java.util.Arrays;
import java.util.HashSet;
import org.jspecify.annotations.Nullable;

/** The labels and amounts of events that are yet to be encoded. Not thread-safe. */
final class EventExtras {
  // By event, up to at least the last that has any. An event without an amount has no unit.
  private @Nullable Labels[] labels = {};
  private @Nullable String[] units = {};
  private long[] amounts = {};

  void set(int event, Labels eventLabels, @Nullable Amount amount) {
    set(
        event,
        eventLabels,
        amount == null ? 0 : amount.value(),
        amount == null ? null : amount.unit());
  }

  /** The unit is null if there is no amount. If it throws, the other events keep what they have. */
  void set(int event, Labels eventLabels, long amount, @Nullable String unit) {
    if (event >= labels.length && !eventLabels.isEmpty()) {
      labels = Arrays.copyOf(labels, 2 * event + 32);
    }
    if (event < labels.length) {
      labels[event] = eventLabels;
    }
    if (event >= units.length && unit != null) {
      amounts = Arrays.copyOf(amounts, 2 * event + 32);
      units = Arrays.copyOf(units, amounts.length);
    }
    if (event < units.length) {
      amounts[event] = amount;
      units[event] = unit;
    }
  }

  boolean hasLabels() {
    return labels.length > 0;
  }

  boolean hasAmounts() {
    return units.length > 0;
  }

  /** What the distinct tuples take when they are spelt out. */
  long tupleBytes() {
    return new HashSet<>(Arrays.asList(labels))
        .stream().mapToLong(tuple -> tuple == null ? 0 : tuple.encodedBytes()).sum();
  }

  Labels labelsOf(int event) {
    Labels found = event < labels.length ? labels[event] : null;
    return found == null ? Labels.NONE : found;
  }

  @Nullable String unitOf(int event) {
    return event < units.length ? units[event] : null;
  }

  long amountOf(int event) {
    return event < amounts.length ? amounts[event] : 0;
  }
}
