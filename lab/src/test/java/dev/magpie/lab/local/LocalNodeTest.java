package dev.magpie.lab.local;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalNodeTest {
  @Test
  void tellsOfTheExitsThatNobodyAskedFor(@TempDir Path folder) throws Exception {
    ClusterSettings settings =
        new ClusterSettings(Layout.of(1000, 256, 16), "auto", "auto", 300, 8_000, 60_000);
    try (TemporaryCluster temporary = TemporaryCluster.create(folder, 1, settings)) {
      LocalNode node = temporary.cluster().node("n1");
      BlockingQueue<Integer> statuses = new LinkedBlockingQueue<>();
      node.onOwnExit(statuses::add);

      node.launchWith(List.of("sh", "-c", "exec sleep 600"), List.of());
      node.start();
      node.kill();
      node.start();
      node.stop();
      node.start();
      temporary.cluster().kill();
      node.launchWith(List.of("sh", "-c", "exit 3"), List.of());
      node.start();

      assertThat(statuses.poll(60, SECONDS)).isEqualTo(3);
      assertThat(statuses).isEmpty();
    }
  }
}
