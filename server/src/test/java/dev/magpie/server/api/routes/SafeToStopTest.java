package dev.magpie.server.api.routes;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.ClusterStatus.Group;
import dev.magpie.protocol.ClusterStatus.Node;
import dev.magpie.protocol.ClusterStatus.Traffic;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SafeToStopTest {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Layout.of(10_000, 256, 16), "auto", "auto", 500, 8_000, 3_600_000);
  private static final List<Node> NODES =
      List.of(
          node("self", "voter", "storage", "shard"),
          node("voter", "voter"),
          node("storage", "storage"),
          node("shard", "shard", "storage"),
          node("edge", "ingest"));
  private static final ClusterStatus WHOLE =
      new ClusterStatus(
          "self",
          "ours",
          9,
          true,
          true,
          List.of(),
          SETTINGS,
          "self",
          7L,
          0,
          null,
          3,
          2,
          NODES,
          List.of(new Group(0, 0, 255, "self", 1, true, 3)));

  private static Node node(String id, String... roles) {
    return new Node(id, "", id, null, List.of(roles), true, null, false, 0, 0, 0, 0, Traffic.NONE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''        | {}                                       | safe
          /nodes/4  | {"up": false}                            | safe
          /nodes/2  | {"up": false, "draining": true}          | safe
          ''        | {"waiting_for": ["grace differs"]}       | safe
          ''        | {"serving": false}                       | not every log
          ''        | {"lag_ms": 10501}                        | results are behind
          /nodes/1  | {"up": false}                            | a voter or a storage node
          /nodes/2  | {"up": false}                            | a voter or a storage node
          /nodes/2  | {"short_segments": 1}                    | a voter or a storage node
          ''        | {"waiting_for": ["storage: is starting"]} | a voter or a storage node
          /groups/0 | {"copies": 2}                            | new events get too few
          ''        | {"copies": 1}                            | its role storage
          /nodes/3  | {"draining": true}                       | its role shard
          """)
  void aNodeMayStopOnlyIfTheOthersCanDoItsWork(String part, String change, String verdict)
      throws IOException {
    JsonNode status = Json.MAPPER.valueToTree(WHOLE);
    ((ObjectNode) status.at(part)).setAll((ObjectNode) Json.MAPPER.readTree(change));

    assertThat(
            SafeToStop.obstacleIn(Json.MAPPER.treeToValue(status, ClusterStatus.class))
                .orElse("safe"))
        .contains(verdict);
  }
}
