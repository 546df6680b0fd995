package dev.magpie.lab.load;

import dev.magpie.lab.csv.EventCsv;
import dev.magpie.lab.csv.EventCsv.Row;
import dev.magpie.lab.csv.WindowSorter;
import dev.magpie.protocol.Amount;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import dev.magpie.summary.wire.WireWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One part of a CSV file's events, in order of time. The whole file is checked and sorted before
 * the first is given, so their order in it cannot make any of them late.
 */
final class EventFile implements Closeable {
  private static final long SUSPICIOUS_SPAN_MS = Durations.parseMs("1d");

  /** The sorter's window. The rows of one are put in order in memory. */
  private static final long SLICE_MS = 10;

  private final WindowSorter sorter = new WindowSorter();
  private final Map<String, Double> shares = new LinkedHashMap<>();
  private long earliestMs = Long.MAX_VALUE;
  private long latestMs = Long.MIN_VALUE;
  private Iterator<Row> slice = Collections.emptyIterator();
  // The first of the slice after that.
  private WindowSorter.@Nullable Chunk chunk;

  private EventFile() {}

  /** Throws {@link IllegalArgumentException} for a bad row. */
  static EventFile survey(Path path, Part part, Consumer<String> warnings) throws IOException {
    EventFile file = new EventFile();
    try {
      file.read(path, part, warnings);
    } catch (IOException | RuntimeException failure) {
      file.close();
      throw failure;
    }
    if (file.latestMs - file.earliestMs > SUSPICIOUS_SPAN_MS) {
      warnings.accept(
          "the file runs from %s to %s, so sending it at its own pace takes %s. Is a time_ms wrong?"
              .formatted(
                  Instant.ofEpochMilli(file.earliestMs),
                  Instant.ofEpochMilli(file.latestMs),
                  Durations.roughly(file.latestMs - file.earliestMs)));
    }
    return file;
  }

  private void read(Path path, Part part, Consumer<String> warnings) throws IOException {
    Map<String, Boolean> inPart = new HashMap<>();
    try (EventCsv.Reader reader = new EventCsv.Reader(EventCsv.open(path), warnings)) {
      for (Row next = reader.next(); next != null; next = reader.next()) {
        Row row = next;
        long timeMs = row.event().timeMs();
        earliestMs = Math.min(earliestMs, timeMs);
        latestMs = Math.max(latestMs, timeMs);
        if (inPart.computeIfAbsent(row.source(), first -> part.has(inPart.size()))) {
          shares.merge(row.source(), 1.0, Double::sum);
          sorter.add(Math.floorDiv(timeMs, SLICE_MS), out -> write(row, out));
        }
      }
    }
    if (inPart.isEmpty()) {
      earliestMs = 0;
      latestMs = 0;
    }
    double total = shares.values().stream().mapToDouble(Double::doubleValue).sum();
    shares.replaceAll((source, count) -> count / total);
    chunk = sorter.next();
    takeSlice();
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
    if (!slice.hasNext()) {
      try {
        takeSlice();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    return slice.hasNext() ? slice.next() : null;
  }

  private void takeSlice() throws IOException {
    List<Row> rows = new ArrayList<>();
    long number = chunk == null ? 0 : chunk.window();
    for (; chunk != null && chunk.window() == number; chunk = sorter.next()) {
      for (ByteSource in = new ByteSource(chunk.records()); in.hasMore(); ) {
        rows.add(rowIn(in, number * SLICE_MS));
      }
    }
    rows.sort(Comparator.comparingLong(row -> row.event().timeMs()));
    slice = rows.iterator();
  }

  private static void write(Row row, WireWriter out) {
    Event event = row.event();
    out.writeString(row.source());
    out.writeVarint(Math.floorMod(event.timeMs(), SLICE_MS));
    out.writeString(event.merchant());
    out.writeString(event.region());
    out.writeVarint(event.latencyUs());
    out.writeVarint(event.failed() ? 1 : 0);
    out.writeVarint(event.labels().size());
    for (int i = 0; i < event.labels().size(); i++) {
      out.writeString(event.labels().key(i));
      out.writeString(event.labels().value(i));
    }
    Long amount = event.amount();
    out.writeVarint(amount == null ? 0 : 1 + amount);
    out.writeString(event.unit());
  }

  private static Row rowIn(ByteSource in, long sliceMs) {
    String source = in.text();
    Event bare =
        new Event(sliceMs + in.unsigned(), in.text(), in.text(), in.unsigned(), in.unsigned() == 1);
    Map<String, String> labels = new HashMap<>();
    for (long left = in.unsigned(); left > 0; left--) {
      labels.put(in.text(), in.text());
    }
    long amount = in.unsigned() - 1;
    String unit = in.text();
    return new Row(
        source, bare.describedBy(Labels.of(labels), amount < 0 ? null : new Amount(amount, unit)));
  }

  @Override
  public void close() throws IOException {
    sorter.close();
  }
}
