package dev.magpie.cli.setup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InventoryTest {
  private static final String THREE =
      """
      [[machines]]
      hosts = ["a.example", "b.example", "10.0.0.3"]
      roles = ["voter", "storage", "shard", "ingest", "api"]
      """;

  @Test
  void everyNodeIsSecuredAndHasTheSameVotersAndSettings() {
    List<NodeConfig> nodes = configs("cluster.shards = 512\n" + THREE + "nodes = 2\nzone = 'west'");

    assertThat(nodes).map(NodeConfig::id).startsWith("a.example", "a.example-7402", "b.example");
    assertThat(nodes)
        .hasSize(6)
        .allSatisfy(
            node -> {
              assertThat(node.voters())
                  .map(Endpoint::id)
                  .containsExactly("10.0.0.3", "a.example", "b.example");
              assertThat(node.settings().layout().shards()).isEqualTo(512);
              assertThat(node.zone()).isEqualTo("west");
              assertThat(node.url()).startsWith("https://" + node.machine());
              assertThat(requireNonNull(node.security()).key())
                  .hasToString("/etc/magpie/%s/%<s.key".formatted(node.id()));
              assertThat(NodeConfig.parse(node.toToml(), Path.of("/"))).isEqualTo(node);
            });
  }

  @Test
  void aListThatCouldNotWorkIsRefusedWithTheReason() {
    Map.of(
            THREE + THREE,
            "two nodes would be called a.example",
            THREE.replace("\"a.example\", ", ""),
            "3 to 6 voters",
            THREE.replace("\"storage\", ", ""),
            "storage is on 0 hosts, and needs 3",
            THREE.replace("b.example", "A.example."),
            "a.example and A.example. are the same host",
            THREE.replace("a.example", "fd00::1").replace("b.example", "FD00:0::1"),
            "are the same host",
            THREE.replace("\"a.example\"", "\u201Ca.example\u201D"),
            "LEFT DOUBLE QUOTATION MARK",
            THREE.replace("roles", "role"),
            "unknown key machines[0].role",
            "data_dir = '/a b'\n" + THREE,
            "data_dir must be an absolute path",
            "cluster.shard = 1\n" + THREE,
            "unknown key cluster.shard")
        .forEach(
            (toml, reason) -> assertThatThrownBy(() -> configs(toml)).hasMessageContaining(reason));
  }

  @Test
  void everyNodeGetsTheFailureTimeoutOfTheList() {
    assertThat(configs("failure_timeout = '1500ms'\n" + THREE))
        .hasSize(3)
        .allMatch(node -> node.failover().timeoutMs() == 1500);
  }

  @Test
  void sixMachinesOrMoreGetSixVotersThatOutliveAnyOneZone() {
    HostList inventory = HostList.parse(zone("a", 4) + zone("b", 2) + zone("c", 2));

    assertThat(inventory.voters()).containsExactly("a1", "a2", "b1", "b2", "c1", "c2");
    assertThat(inventory.voterWarnings()).isEmpty();
  }

  @Test
  void theNumberOfVotersIsEvenUnlessOnlyAnOddOneOutlivesAnyZone() {
    assertThat(HostList.parse(zone("a", 4)).voters()).hasSize(4);
    assertThat(HostList.parse(zone("a", 5)).voters()).hasSize(4);
    assertThat(HostList.parse(zone("a", 2) + zone("b", 2) + zone("c", 1)).voters()).hasSize(5);
    assertThat(HostList.parse(zone("a", 2) + zone("b", 1) + zone("c", 1) + zone("d", 1)).voters())
        .containsExactly("a1", "b1", "c1", "d1");
    assertThat(HostList.parse(zone("a", 2) + zone("b", 1) + zone("c", 1)).voters())
        .containsExactly("a1", "b1", "c1");
    assertThat(HostList.parse(zone("a", 4) + zone("b", 2) + zone("c", 1)).voters())
        .containsExactly("a1", "a2", "b1", "b2", "c1");
    assertThat(HostList.parse(zone("a", 2) + zone("b", 2)).voterWarnings()).hasSize(2);
  }

  @Test
  void votersThatBearLessComeWithAWarning() {
    assertThat(HostList.parse(zone("a", 3)).voterWarnings())
        .singleElement()
        .asString()
        .contains("three voters");
    assertThat(HostList.parse(zone("a", 4) + zone("b", 1)).voterWarnings())
        .containsExactly("The voters have no quorum without the zone a.");
  }

  @Test
  void aChangedListKeepsTheVotersThatWereChosenOrIsRefused() {
    List<String> chosen = HostList.parse(zone("b", 3)).voters();

    assertThat(HostList.parse(zone("a", 3) + zone("b", 3), chosen, null).voters())
        .isEqualTo(chosen);
    assertThatThrownBy(() -> HostList.parse(zone("a", 3) + zone("b", 2), chosen, null))
        .hasMessageContaining("the voter b3 is no longer listed");
  }

  @Test
  void fiveMachinesThatWereSetUpWithFiveVotersKeepThem() {
    List<String> five = List.of("a1", "a2", "a3", "a4", "a5");

    assertThat(HostList.parse(zone("a", 5), five, null).voters()).isEqualTo(five);
  }

  private static String zone(String name, int hosts) {
    return "[[machines]]\nzone = '%s'\nhosts = %s\nroles = ['storage', 'shard', 'ingest', 'api']\n"
        .formatted(
            name, IntStream.rangeClosed(1, hosts).mapToObj(i -> "'" + name + i + "'").toList());
  }

  private static List<NodeConfig> configs(String toml) {
    return HostList.parse(toml).nodes().stream().map(HostList.Node::config).toList();
  }
}
