package dev.magpie.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.magpie.protocol.ClusterSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Serves an exporter's progress at {@code /metrics}, for Prometheus. */
public final class ExportMetrics implements AutoCloseable {
  private final HttpServer server;
  // Without these, one caller that stalls would keep all others waiting.
  private final ExecutorService threads = Executors.newFixedThreadPool(4);

  public ExportMetrics(
      InetSocketAddress address, ClusterSettings settings, Supplier<Exporter.Progress> progress)
      throws IOException {
    server = HttpServer.create(address, 0);
    server.setExecutor(threads);
    server.createContext("/metrics", call -> answer(call, textOf(progress.get(), settings)));
    server.start();
  }

  private static String textOf(Exporter.Progress now, ClusterSettings settings) {
    double lagS = now.lagMs(settings.layout()) / 1e3;
    return metric("lag_seconds", lagS, "The published time that some group has yet to export.")
        + metric("retention_seconds", settings.retentionMs() / 1e3, "A longer lag makes a gap.")
        + metric("events_total", now.events(), "Events in the files that it has listed.")
        + metric("bytes_total", now.bytes(), "The size of those files.")
        + metric("missing_windows_total", now.missingWindows(), "Gaps, by group and window.");
  }

  private static String metric(String name, Number value, String help) {
    return "# HELP %1$s %2$s\n# TYPE %1$s %3$s\n%1$s %4$s\n"
        .formatted(
            "magpie_export_" + name, help, name.endsWith("_total") ? "counter" : "gauge", value);
  }

  private static void answer(HttpExchange call, String text) throws IOException {
    try (call) {
      byte[] body = text.getBytes(UTF_8);
      call.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4");
      call.sendResponseHeaders(200, body.length);
      call.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
