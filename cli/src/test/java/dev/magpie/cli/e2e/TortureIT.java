package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.lab.torture.nemesis.Sandbox;
import dev.magpie.protocol.Json;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Short seeded fault runs. Their records, reports and logs stay in {@code target/torture}. */
@EndToEnd
final class TortureIT {
  @Test
  void keepsEveryPromiseThroughCrashesClocksAndBadDisks() throws Exception {
    JsonNode summary =
        torture("machines", "at-ack,at-seal,at-fold,at-publish,clock,corrupt,crash-old-disk");
    assertThat(summary.get("faults").asInt()).isGreaterThanOrEqualTo(7);
  }

  @Test
  void keepsEveryPromiseThroughPartitionsAndAFullDisk() throws Exception {
    Optional<String> obstacle = Sandbox.obstacle();
    assumeTrue(obstacle.isEmpty() || "true".equals(System.getenv("CI")), obstacle::orElseThrow);
    JsonNode summary = torture("network", "one-way,lossy-link,full-disk,unreachable");
    assertThat(summary.get("partial_windows").asInt()).isPositive();
  }

  private static JsonNode torture(String name, String faults) throws Exception {
    Path out = Path.of("target/torture", name);
    Process process =
        Cli.command(
                List.of(),
                "torture",
                "--seed=1",
                "--rate=5k",
                "--sources=20",
                "--faults",
                faults,
                "--out",
                out)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(out.resolve("report.svg")).content().contains("PASS");
    JsonNode summary = Json.MAPPER.readTree(output.substring(output.lastIndexOf('\n')));
    assertThat(summary.get("saved").asLong()).isGreaterThan(100_000);
    return summary;
  }
}
