package dev.magpie.lab.torture.record;

import dev.magpie.client.BatchListener;
import dev.magpie.client.MagpieClient;
import dev.magpie.client.Outcome;
import dev.magpie.client.http.Keyring;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Receipt;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A few Java clients whose clocks are wrong: by hours, and by about a window, either way. */
final class WrongClocks {
  private static final long HOUR_MS = 3_600_000;
  private static final int TICK_MS = 20;

  private final Map<Long, MagpieClient> byErrorMs = new TreeMap<>();
  private final Layout layout;
  private final Notebook notebook;
  private volatile boolean stopping;

  WrongClocks(
      Layout layout,
      List<URI> urls,
      Duration batchInterval,
      BatchListener receipts,
      Notebook notebook) {
    this.layout = layout;
    this.notebook = notebook;
    long windowMs = layout.windowMs();
    for (long errorMs : List.of(-3 * HOUR_MS, -windowMs / 2, windowMs * 3 / 2, 3 * HOUR_MS)) {
      String source = Receipts.ODD_SOURCE + "clock" + errorMs;
      List<String> nodes = urls.stream().map(URI::toString).toList();
      BatchListener listener =
          (batch, outcome) -> {
            if (errorMs < 0 && outcome instanceof Outcome.Saved saved) {
              noteSlowEvents(-errorMs, batch.decode(), saved.receipt());
            }
            receipts.settled(batch, outcome);
          };
      byErrorMs.put(
          errorMs,
          Keyring.client(source, nodes).batchInterval(batchInterval).listener(listener).build());
    }
  }

  private void noteSlowEvents(long lagMs, Batch batch, Receipt receipt) {
    record Move(long from, long to) {}
    Map<Integer, Long> moved = new HashMap<>();
    receipt.redated().forEach(event -> moved.put(event.index(), event.window()));
    Map<Move, Long> counts = new HashMap<>();
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      long own = layout.windowOf(event.timeMs());
      counts.merge(new Move(own, moved.getOrDefault(event.index(), own)), 1L, Long::sum);
    }
    counts.forEach(
        (move, events) ->
            notebook.write(
                new Fact.SlowEvents(notebook.nowMs(), lagMs, move.from, move.to, events)));
  }

  void start(Traffic.Generator traffic) {
    for (long errorMs : byErrorMs.keySet()) {
      if (errorMs < 0) {
        notebook.write(new Fact.SlowClock(notebook.nowMs(), -errorMs, layout.windowMs() / TICK_MS));
      }
    }
    notebook.start(
        "wrong clocks",
        Promise.NONE_LOST,
        () -> {
          while (!stopping) {
            byErrorMs.forEach(
                (errorMs, client) ->
                    client.record(traffic.next().event(notebook.nowMs() + errorMs)));
            Thread.sleep(TICK_MS);
          }
        });
  }

  void stop() {
    stopping = true;
  }

  boolean isDone() {
    return byErrorMs.values().stream().allMatch(client -> client.stats().pending() == 0);
  }

  void abandonRest() {
    byErrorMs.values().forEach(client -> client.closeAsync(Duration.ZERO).join());
  }
}
