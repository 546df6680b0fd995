package dev.magpie.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Labels;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The default buffer of 32 MiB fills in a process whose heap has twice that, and 16 MiB more. */
@Tag("slow")
class BufferHeapTest {
  @ParameterizedTest
  @CsvSource({"false, 1, ''", "true, 1, ''", "false, 1000000, ''", "false, 1, USD"})
  void aFullBufferTakesAtMostTwiceItsSize(boolean greeted, int regions, String unit)
      throws Exception {
    CompletableFuture<byte[]> never = new CompletableFuture<>();
    try (ScriptedNode paused = new ScriptedNode(batch -> never.join())) {
      Process application =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-XX:+UseG1GC",
                  "-Xmx80m",
                  "-XX:+ExitOnOutOfMemoryError",
                  "-cp",
                  System.getProperty("java.class.path"),
                  BufferHeapTest.class.getName(),
                  greeted ? paused.url() : "http://127.0.0.1:1",
                  String.valueOf(regions),
                  unit)
              .redirectErrorStream(true)
              .start();
      String output = new String(application.getInputStream().readAllBytes(), UTF_8);
      assertThat(application.waitFor()).as(output).isZero();
    } finally {
      never.complete(new byte[0]);
    }
  }

  public static void main(String[] arguments) {
    MagpieClient client = MagpieClient.builder("s", arguments[0]).build();
    int regions = Integer.parseInt(arguments[1]);
    int accepted = 0;
    // A batch shrinks when it is encoded, so room can appear just after an event was dropped.
    for (int before = -1; accepted > before; ) {
      before = accepted;
      while (record(client, "r" + accepted % regions, arguments[2])) {
        accepted++;
      }
      if (client.stats().bufferedBytes() > 31 << 20) {
        System.exit(0);
      }
    }
    System.exit(1);
  }

  /** A parser gives a new string for each event's unit. */
  private static boolean record(MagpieClient client, String region, String unit) {
    return unit.isEmpty()
        ? client.record("acct_0123456789abcdef0123", region, 8265)
        : client.record(
            "acct", region, 8265, false, Labels.NONE, 5, new String(unit.toCharArray()));
  }
}
