package dev.magpie.lab.torture.record;

import dev.magpie.client.BatchListener;
import dev.magpie.client.MagpieClient;
import dev.magpie.client.http.Keyring;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.protocol.Layout;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A few Java clients whose clocks are wrong: by hours, and by about a window, either way. */
final class WrongClocks {
  private static final long HOUR_MS = 3_600_000;
  private static final int TICK_MS = 20;

  private final Map<Long, MagpieClient> byErrorMs = new TreeMap<>();
  private final long windowMs;
  private volatile boolean stopping;

  WrongClocks(Layout layout, List<URI> urls, Duration batchInterval, BatchListener listener) {
    windowMs = layout.windowMs();
    for (long errorMs : List.of(-3 * HOUR_MS, -windowMs / 2, windowMs * 3 / 2, 3 * HOUR_MS)) {
      String source = Receipts.ODD_SOURCE + "clock" + errorMs;
      List<String> nodes = urls.stream().map(URI::toString).toList();
      byErrorMs.put(
          errorMs,
          Keyring.client(source, nodes).batchInterval(batchInterval).listener(listener).build());
    }
  }

  void start(Traffic.Generator traffic, Notebook notebook) {
    long slow = byErrorMs.keySet().stream().filter(errorMs -> errorMs < 0).count();
    notebook.write(new Fact.SlowClocks(notebook.nowMs(), slow * windowMs / TICK_MS));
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
