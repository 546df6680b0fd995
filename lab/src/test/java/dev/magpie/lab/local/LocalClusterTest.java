package dev.magpie.lab.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Layout;
import dev.magpie.server.config.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalClusterTest {
  /** Four nodes are made at first, and two are added. */
  @ParameterizedTest
  @ValueSource(strings = {"n1", "n2", "n4", "n5", "n6"})
  void aLostFolderGetsItsConfigurationBackAndNoOtherChanges(String lost, @TempDir Path folder)
      throws Exception {
    ClusterSettings settings =
        new ClusterSettings(
            Layout.of(1000, 256, 16), "auto", "auto", 300, 8_000, Durations.FOREVER_MS);
    try (TemporaryCluster temporary = TemporaryCluster.create(folder, 4, settings)) {
      LocalCluster cluster = temporary.cluster();
      cluster.addNode();
      cluster.addNode();
      cluster.secure();
      cluster.writeListing();
      List<NodeConfig> before = cluster.nodes().stream().map(LocalNode::config).toList();

      Folders.delete(cluster.dir().resolve(lost));

      assertThat(LocalCluster.existsIn(cluster.dir())).isTrue();
      assertThat(LocalCluster.open(cluster.dir()).nodes()).map(LocalNode::config).isEqualTo(before);
    }
  }
}
