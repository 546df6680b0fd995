package dev.magpie.bridge;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.protocol.Json;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the labels and amounts without which events are sent, once a minute. Thread-safe. */
final class IgnoredLabels {
  static final IgnoredLabels OF_PROCESS = new IgnoredLabels();

  private static final Logger LOG = LoggerFactory.getLogger(IgnoredLabels.class);

  private long count;
  private long nextLogNanos = System.nanoTime();

  private IgnoredLabels() {}

  void noteReceipt(String source, byte[] json) {
    for (JsonNode one : Json.read(json, JsonNode.class).path("ignored")) {
      note(source, one.path("detail").asText());
    }
  }

  synchronized void note(String place, String detail) {
    count++;
    if (System.nanoTime() - nextLogNanos >= 0) {
      nextLogNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
      LOG.warn(
          "An event of {} goes without a label or an amount ({} so far; logged once a minute): {}",
          place,
          count,
          detail.replaceAll("\\p{C}", "?"));
    }
  }
}
