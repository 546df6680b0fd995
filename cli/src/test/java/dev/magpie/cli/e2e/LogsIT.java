package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

@EndToEnd
class LogsIT {
  /** Long enough for seals, checkpoints, new segments, trims and rounds of repair. */
  private static final int QUIET_WINDOWS = 6;

  @Test
  void aHealthyClusterSaysNothingAndAFailureIsToldInJson() throws Exception {
    try (Rig rig = new Rig(3, 16, 3000)) {
      // Neither text nor json, as if it were not set: the log is a file, and that decides.
      rig.cluster.setJavaOptions(
          List.of("-Xmx512m", "-XX:TieredStopAtLevel=1", "-DMAGPIE_LOG_FORMAT=auto"));
      rig.cluster.start();
      try (Senders senders = new Senders(rig)) {
        rig.awaitWhole();
        // On a busy machine a slow disk is worth a line, so any one quiet spell will do.
        eventually(
            () -> {
              List<JsonNode> before = linesOf(rig);
              for (int window = 0; window < QUIET_WINDOWS; window++) {
                rig.awaitPublished(rig.now() + 1);
                for (String path : List.of("/metrics", "/v1/status", "/v1/windows/latest", "/")) {
                  rig.node(1).api().get(path);
                }
                assertThat(rig.node(2).api().result(rig.now() + 100)).isEmpty();
              }
              assertThat(linesOf(rig)).isEqualTo(before);
            });

        rig.node(3).kill();
        senders.awaitProgress();
        eventually(
            () ->
                assertThat(linesOf(rig))
                    .anyMatch(line -> line.at("/values/1").asText().equals("its owner fails")));
      }
    }
  }

  @Test
  void aStartARollingRestartAndAStopLogNoError() throws Exception {
    try (Rig rig = new Rig(3, 16, 3000)) {
      rig.cluster.setJavaOptions(
          List.of("-Xmx512m", "-XX:TieredStopAtLevel=1", "-DMAGPIE_LOG_FORMAT=json"));
      rig.cluster.start();
      try (Senders senders = new Senders(rig)) {
        for (LocalNode node : rig.cluster.nodes()) {
          senders.awaitProgress();
          assertThat(node.stop()).isTrue();
          rig.cluster.start();
          rig.awaitWhole();
        }
        assertThat(rig.cluster.stop()).isEmpty();
      }
      assertThat(linesOf(rig))
          .filteredOn(line -> line.path("level").asText().equals("ERROR"))
          .isEmpty();
    }
  }

  private static List<JsonNode> linesOf(Rig rig) throws IOException {
    List<JsonNode> lines = new ArrayList<>();
    for (LocalNode node : rig.cluster.nodes()) {
      for (String text : Files.readAllLines(node.logFile())) {
        JsonNode line = Json.MAPPER.readTree(text);
        assertThat(line.path("node").asText()).as(text).isEqualTo(node.id());
        lines.add(line);
      }
    }
    return lines;
  }
}
