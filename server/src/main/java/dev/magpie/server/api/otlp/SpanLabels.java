package dev.magpie.server.api.otlp;

import com.google.common.primitives.Longs;
import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.LabelAttributes;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives the events of one export their labels and amounts. Those are no part of a fingerprint, so
 * each node goes by its own file, and a retry counts once whatever the next node makes of it.
 */
final class SpanLabels {
  private static final int MAX_KNOWN = 4096;

  private record Checked(Labels labels, List<Refusal> faults) {}

  private final LabelAttributes attributes;
  private final List<String> keys;
  private final ExportReport report;
  private final Map<List<@Nullable Value>, Checked> known = new HashMap<>();

  SpanLabels(LabelAttributes attributes, ExportReport report) {
    this.attributes = attributes;
    this.keys = attributes.keys();
    this.report = report;
  }

  List<String> keys() {
    return keys;
  }

  /** A value for each of the {@link #keys}, or null if there is none at all. Empty text is none. */
  @Nullable Value @Nullable [] statedIn(Map<String, Value> stated) {
    @Nullable Value[] values = null;
    for (int i = 0; i < keys.size(); i++) {
      Value value = stated.get(keys.get(i));
      if (value != null && !(value.text().isEmpty() && value.canBeName())) {
        values = values == null ? new Value[keys.size()] : values;
        values[i] = value;
      }
    }
    return values;
  }

  /** An attribute of the span wins over its resource's. */
  Event describe(Event bare, Span span) {
    @Nullable Value[] inherited = span.resource.labelValues;
    if (span.labelValues == null && inherited == null) {
      return bare;
    }
    List<@Nullable Value> values = new ArrayList<>(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      Value own = span.labelValues == null ? null : span.labelValues[i];
      values.add(own != null || inherited == null ? own : inherited[i]);
    }
    int count = attributes.labels().size();
    if (known.size() == MAX_KNOWN) {
      forget();
    }
    Checked checked = known.computeIfAbsent(values.subList(0, count), this::check);
    checked.faults.forEach(report::ignore);
    Amount amount = amountOf(values.subList(count, values.size()));
    return bare.describedBy(checked.labels, amount);
  }

  private Checked check(List<@Nullable Value> values) {
    Map<String, String> given = new HashMap<>();
    for (int i = 0; i < values.size(); i++) {
      Value value = values.get(i);
      if (value != null) {
        given.putIfAbsent(attributes.labels().get(i).label(), value.asLabel());
      }
    }
    List<Refusal> faults = new ArrayList<>(0);
    return new Checked(Labels.NONE.with(given, faults::add), faults);
  }

  /** Takes the values of the amount and of its unit, as far as those are configured. */
  private @Nullable Amount amountOf(List<@Nullable Value> values) {
    Value amount = values.isEmpty() ? null : values.get(0);
    Value unit = values.size() < 2 ? null : values.get(1);
    if (amount == null) {
      return null;
    }
    if (unit != null && !unit.canBeName()) {
      report.ignore(1, "a span's unit is " + unit.type() + ", and must be a string or an integer");
      return null;
    }
    long value = Objects.requireNonNullElse(Longs.tryParse(amount.asLabel()), -1L);
    return Amount.orIgnored(value, unit == null ? "" : unit.text(), report::ignore);
  }

  /** The export lives until its slowest batch is saved. */
  void forget() {
    known.clear();
  }
}
