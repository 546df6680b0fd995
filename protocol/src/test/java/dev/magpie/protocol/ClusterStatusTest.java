package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  @Test
  void itWarnsOnceMachinesHaveFewerThanTwoGroupsEach() {
    assertThat(statusOf(8).warnings()).isEmpty();
    assertThat(statusOf(9).warnings())
        .singleElement()
        .asString()
        .startsWith("16 groups are enough for 8 machines, and 9 have the role shard.");
  }

  @Test
  void theWarningIsInTheJson() {
    byte[] json = Json.toBytes(statusOf(9));

    assertThat(new String(json, UTF_8)).contains("\"warnings\":[\"16 groups");
    assertThat(Json.read(json, ClusterStatus.class)).isEqualTo(statusOf(9));
  }

  /** Twenty nodes, on so many machines. */
  private static ClusterStatus statusOf(int machines) {
    ClusterSettings settings =
        new ClusterSettings(Layout.of(10_000, 256, 16), "auto", "auto", 500, 8000, 1);
    List<ClusterStatus.Node> nodes =
        IntStream.range(0, 20).mapToObj(i -> shardNode("n" + i, "m" + i % machines)).toList();
    return new ClusterStatus(
        "n0", "id", 9, true, true, List.of(), settings, null, null, 0, null, 4, 3, nodes,
        List.of());
  }

  private static ClusterStatus.Node shardNode(String id, String machine) {
    ClusterStatus.Traffic none = ClusterStatus.Traffic.NONE;
    return new ClusterStatus.Node(
        id, "", machine, null, List.of("shard"), true, null, false, 0, 0, 0, 0, none);
  }
}
