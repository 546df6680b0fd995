package dev.magpie.cli.e2e;

import dev.magpie.client.MagpieClient;
import dev.magpie.protocol.Labels;
import java.util.HashMap;
import java.util.Map;

/** The part of {@link JavaClientDriver} that the last release's client could not run. */
final class JavaLabelsDriver {
  private JavaLabelsDriver() {}

  static Map<String, Object> labelsIn(String[] fields, int from) {
    Map<String, Object> labels = new HashMap<>();
    for (int i = from; i + 1 < fields.length; i += 2) {
      String value = fields[i + 1];
      labels.put(fields[i], value.startsWith("#") ? Integer.valueOf(value.substring(1)) : value);
    }
    return labels;
  }

  static boolean record(MagpieClient client, String[] fields) {
    long latencyUs = Long.parseLong(fields[3]);
    boolean failed = Boolean.parseBoolean(fields[4]);
    long timeMs = Long.parseLong(fields[5]);
    Map<String, Object> labels = labelsIn(fields, 8);
    if (fields[0].equals("labelled")) {
      return fields[6].isEmpty()
          ? client.record(timeMs, fields[1], fields[2], latencyUs, failed, labels)
          : client.record(
              timeMs,
              fields[1],
              fields[2],
              latencyUs,
              failed,
              labels,
              Long.parseLong(fields[6]),
              fields[7]);
    }
    Labels handle = Labels.of(labels);
    return fields[6].isEmpty()
        ? client.record(timeMs, fields[1], fields[2], latencyUs, failed, handle)
        : client.record(
            timeMs,
            fields[1],
            fields[2],
            latencyUs,
            failed,
            handle,
            Long.parseLong(fields[6]),
            fields[7]);
  }
}
