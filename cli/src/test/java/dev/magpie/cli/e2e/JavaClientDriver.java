package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.client.ClientStats;
import dev.magpie.client.MagpieClient;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Drives the Java client for the conformance suite, by the commands of {@link ClientProcess}. */
final class JavaClientDriver {
  private static final int EVENT_BYTES = 20;

  private JavaClientDriver() {}

  public static void main(String[] args) throws Exception {
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    AtomicLong clockErrorMs = new AtomicLong(Long.parseLong(args[4]));
    MagpieClient.Builder builder =
        MagpieClient.builder(args[0], args[1].split(",", -1))
            .cluster(args[2].isEmpty() ? null : args[2])
            .bufferBytes(Long.parseLong(args[3]) * EVENT_BYTES)
            .clock(() -> Instant.now().plusMillis(clockErrorMs.get()));
    if (System.getenv("LABELS") != null) {
      builder.labels(JavaLabelsDriver.labelsIn(System.getenv("LABELS").split(" ", -1), 0));
    }
    if (System.getenv("DRIVER_SPOOL") != null) {
      builder.spool(Path.of(System.getenv("DRIVER_SPOOL")));
    }
    if (System.getenv("DRIVER_SPOOL_BYTES") != null) {
      builder.spoolBytes(Long.parseLong(System.getenv("DRIVER_SPOOL_BYTES")));
    }
    try (MagpieClient client = builder.build()) {
      for (String line; (line = in.readLine()) != null; ) {
        String[] fields = line.split("\t", -1);
        System.out.println(
            switch (fields[0]) {
              case "record" -> record(client, fields);
              case "labelled", "handle" -> String.valueOf(JavaLabelsDriver.record(client, fields));
              case "ignored" -> String.valueOf(client.stats().ignored());
              case "step" -> String.valueOf(clockErrorMs.getAndSet(Long.parseLong(fields[1])));
              default -> counts(client, fields);
            });
      }
    }
  }

  private static String record(MagpieClient client, String[] fields) {
    long latencyUs = Long.parseLong(fields[3]);
    boolean failed = Boolean.parseBoolean(fields[4]);
    return String.valueOf(
        fields[5].isEmpty()
            ? client.record(fields[1], fields[2], latencyUs, failed)
            : client.record(Long.parseLong(fields[5]), fields[1], fields[2], latencyUs, failed));
  }

  private static String counts(MagpieClient client, String[] fields) throws Exception {
    long timeoutMs = Long.parseLong(fields[1]);
    ClientStats stats =
        switch (fields[0]) {
          case "flush" ->
              timeoutMs == 0
                  ? client.flush().getNow(client.stats())
                  : client.flush().get(timeoutMs, TimeUnit.MILLISECONDS);
          case "close" -> client.closeAsync(Duration.ofMillis(timeoutMs)).get();
          default -> client.stats();
        };
    return "%s %s %s %s %s %s %s"
            .formatted(
                stats.saved(),
                stats.pending(),
                stats.dropped(),
                stats.invalid(),
                stats.refused(),
                stats.unknown(),
                stats.redated())
        + (System.getenv("DRIVER_SPOOL") == null ? "" : " " + stats.spooled());
  }
}
