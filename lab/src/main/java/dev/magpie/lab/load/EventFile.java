package dev.magpie.lab.load;

import dev.magpie.lab.csv.EventCsv;
import dev.magpie.lab.csv.EventCsv.Row;
import dev.magpie.protocol.Durations;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One part of a CSV file's events, in order of time. A first pass checks the rows and finds how far
 * they are out of order, so the second needs to hold only that stretch of time in memory.
 */
final class EventFile implements Closeable {
  private static final long SUSPICIOUS_SPAN_MS = Durations.parseMs("1d");

  private final EventCsv.Reader reader;
  private final Map<String, Double> shares = new LinkedHashMap<>();
  private final PriorityQueue<Row> held =
      new PriorityQueue<>(Comparator.comparingLong(row -> row.event().timeMs()));
  private long earliestMs = Long.MAX_VALUE;
  private long latestMs = Long.MIN_VALUE;
  // No row is earlier than one before it by more than this.
  private long disorderMs;
  private long readUpToMs = Long.MIN_VALUE;

  private EventFile(Path file, Part part, Consumer<String> warnings) throws IOException {
    Map<String, Long> counts = new LinkedHashMap<>();
    EventCsv.read(
        file,
        row -> {
          long timeMs = row.event().timeMs();
          earliestMs = Math.min(earliestMs, timeMs);
          latestMs = Math.max(latestMs, timeMs);
          disorderMs = Math.max(disorderMs, latestMs - timeMs);
          counts.merge(row.source(), 1L, Long::sum);
        },
        warnings);
    if (counts.isEmpty()) {
      earliestMs = 0;
      latestMs = 0;
    }
    if (latestMs - earliestMs > SUSPICIOUS_SPAN_MS) {
      warnings.accept(
          "the file runs from %s to %s, so sending it at its own pace takes %s. Is a time_ms wrong?"
              .formatted(
                  Instant.ofEpochMilli(earliestMs),
                  Instant.ofEpochMilli(latestMs),
                  Durations.roughly(latestMs - earliestMs)));
    }
    int index = 0;
    for (Map.Entry<String, Long> source : counts.entrySet()) {
      if (part.has(index++)) {
        shares.put(source.getKey(), source.getValue().doubleValue());
      }
    }
    double total = shares.values().stream().mapToDouble(Double::doubleValue).sum();
    shares.replaceAll((source, count) -> count / total);
    reader = new EventCsv.Reader(Files.newInputStream(file), alreadyGiven -> {});
  }

  /** Throws {@link IllegalArgumentException} for a bad row. */
  static EventFile survey(Path file, Part part, Consumer<String> warnings) throws IOException {
    if (Files.isRegularFile(file)) {
      return new EventFile(file, part, warnings);
    }
    // A pipe can be read only once.
    Path copy = Files.createTempFile("magpie-load", ".csv");
    copy.toFile().deleteOnExit();
    try (InputStream in = EventCsv.open(file);
        OutputStream out = Files.newOutputStream(copy)) {
      in.transferTo(out);
    }
    return new EventFile(copy, part, warnings);
  }

  /** This part's sources, each with its share of the part's events. */
  Map<String, Double> shares() {
    return shares;
  }

  /** Of the whole file, so that all parts are moved alike. */
  long earliestMs() {
    return earliestMs;
  }

  long latestMs() {
    return latestMs;
  }

  @Nullable Row next() {
    while (held.isEmpty() || held.element().event().timeMs() > readUpToMs - disorderMs) {
      Row row = reader.next();
      if (row == null) {
        break;
      }
      readUpToMs = Math.max(readUpToMs, row.event().timeMs());
      if (shares.containsKey(row.source())) {
        held.add(row);
      }
    }
    return held.poll();
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
