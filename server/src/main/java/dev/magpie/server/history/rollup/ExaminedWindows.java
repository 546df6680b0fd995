package dev.magpie.server.history.rollup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.summary.LateEvents.Strays;
import dev.magpie.summary.RangeSummary.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The late events that partial results have left out, in one record at the voters. Each line is a
 * fact for ever, so a node that lacks the newest ones only has more doubt. Thread-safe.
 */
public final class ExaminedWindows {
  private static final String NAME = "examined-windows";
  private static final long PATIENCE_MS = 500;

  /** Of under 240 bytes each. Beyond that the oldest are forgotten. */
  private static final int MAX_LINES = 4000;

  /**
   * The shards that these windows lack have saved so many late and early events there, and perhaps
   * sampled spans.
   */
  public record Line(long from, long to, Strays late, Strays early, boolean maySample) {
    private Stream<Drift> drifts() {
      Run windows = new Run(from, to);
      return Stream.of(
          new Drift(Drift.Kind.LATE, windows, late, maySample),
          new Drift(Drift.Kind.EARLY, windows, early, maySample));
    }
  }

  record Stored(List<Line> lines) {}

  private final Documents documents;
  private final Loop loop;
  private volatile List<Line> known = List.of();
  // These belong to the loop.
  private int knownVersion = Documents.ABSENT;
  private CompletableFuture<?> reading = completedFuture(null);
  private CompletableFuture<Void> awaited = completedFuture(null);

  ExaminedWindows(Documents documents, Loop loop) {
    this.documents = documents;
    this.loop = loop;
  }

  /** It never fails, and readers wait only once for voters that do not answer. */
  public CompletableFuture<Void> catchUp() {
    return completedFuture(null)
        .thenComposeAsync(
            now -> {
              if (reading.isDone()) {
                reading = documents.readCached(NAME).thenAcceptAsync(this::learn, loop);
                awaited = Futures.doneOrAfter(reading, loop, PATIENCE_MS);
              }
              return awaited;
            },
            loop);
  }

  private void learn(Documents.Document stored) {
    if (stored.version() > knownVersion) {
      known = linesIn(stored);
      knownVersion = stored.version();
    }
  }

  private static List<Line> linesIn(Documents.Document stored) {
    return stored.parse(Stored.class, new Stored(List.of())).lines();
  }

  /** Those that end with this window or later, or whose early events do. */
  List<Drift> from(long window) {
    return known.stream()
        .filter(line -> Math.max(line.to, line.early.to()) >= window)
        .flatMap(Line::drifts)
        .toList();
  }

  /** If another change comes between, nothing is added, and the windows are examined again. */
  public CompletableFuture<Boolean> add(Line line) {
    return documents
        .read(NAME)
        .thenCompose(
            stored -> {
              List<Line> lines = new ArrayList<>(linesIn(stored));
              lines.add(line);
              lines.subList(0, Math.max(0, lines.size() - MAX_LINES)).clear();
              return documents.write(NAME, Json.toBytes(new Stored(lines)), stored.version());
            });
  }
}
