package dev.magpie.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Which attributes of an OpenTelemetry span give its event's labels and amount.
 *
 * @param amount the key of an attribute, or empty for none; likewise the unit
 */
public record LabelAttributes(List<Source> labels, String amount, String unit) {
  public static final LabelAttributes NONE = new LabelAttributes(List.of(), "", "");

  /** OpenTelemetry's conventions have renamed the status of HTTP once, and that of RPC twice. */
  public static final LabelAttributes DEFAULT =
      parse(
          "endpoint=http.route, status=http.response.status_code, status=http.status_code,"
              + " status=rpc.grpc.status_code, status=rpc.response.status_code, status=rpc.status_code,"
              + " version=service.version",
          "",
          "");

  private static final int MAX_SOURCES = 32;

  /** Of several for one label, the first that a span has counts. */
  public record Source(String label, String attribute) {}

  public LabelAttributes {
    labels = List.copyOf(labels);
    if (labels.size() > MAX_SOURCES
        || labels.stream().map(Source::label).distinct().count() > Labels.MAX_COUNT) {
      throw new IllegalArgumentException(
          "otlp.labels may name %d labels, and %d attributes"
              .formatted(Labels.MAX_COUNT, MAX_SOURCES));
    }
    if (amount.isEmpty() && !unit.isEmpty()) {
      throw new IllegalArgumentException("otlp.unit_attribute needs otlp.amount_attribute");
    }
  }

  /** The labels read as in {@code endpoint=http.route, network=card.network}. */
  public static LabelAttributes parse(String labels, String amount, String unit) {
    List<Source> sources = new ArrayList<>();
    for (String pair : labels.isBlank() ? new String[0] : labels.split(",", -1)) {
      String[] sides = pair.split("=", -1);
      if (sides.length != 2 || !Labels.isKey(sides[0].strip()) || sides[1].isBlank()) {
        throw new IllegalArgumentException(
            "otlp.labels must read like 'endpoint=http.route, version=service.version', with keys of the form %s, but has '%s'"
                .formatted(Labels.KEY_FORM, pair.strip()));
      }
      sources.add(new Source(sides[0].strip(), sides[1].strip()));
    }
    return new LabelAttributes(sources, amount, unit);
  }

  /** As {@link #parse} reads them. */
  public String labelsAsText() {
    return labels.stream()
        .map(one -> one.label + "=" + one.attribute)
        .collect(Collectors.joining(", "));
  }

  /** The keys of all attributes that are read. */
  public List<String> keys() {
    List<String> keys = new ArrayList<>();
    labels.forEach(source -> keys.add(source.attribute));
    keys.addAll(List.of(amount, unit));
    keys.removeIf(String::isEmpty);
    return keys;
  }
}
