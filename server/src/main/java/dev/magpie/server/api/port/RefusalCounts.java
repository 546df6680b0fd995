package dev.magpie.server.api.port;

import dev.magpie.server.metrics.Page;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts what the port turns down, in either protocol. Thread-safe. */
final class RefusalCounts {
  private final Map<Integer, LongAdder> requests = new ConcurrentHashMap<>();
  private final LongAdder connections = new LongAdder();

  RefusalCounts() {
    // Prometheus sees no rise in a series that begins with it.
    List.of(400, 401, 403, 404, 409, 413, 429, 503)
        .forEach(status -> requests.put(status, new LongAdder()));
  }

  void ofRequest(int status) {
    requests.computeIfAbsent(status, first -> new LongAdder()).increment();
  }

  void ofConnection() {
    connections.increment();
  }

  void writeTo(Page page) {
    requests.forEach(
        (status, count) ->
            page.counter(
                "refusals",
                "Requests and batches that were refused.",
                count.sum(),
                "status",
                status.toString()));
    page.counter(
        "refused_connections", "Connections that were closed for lack of room.", connections.sum());
  }
}
