package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.MemoryCluster.MONTH_MS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** For tests with clusters of four windows an hour. */
abstract class MemoryClusters {
  static final long WINDOW_MS = 900_000;
  static final int HOUR = 4;

  /** The first window of a day. */
  static final long START = 500_016 * HOUR;

  @TempDir Path folder;
  @TempDir Path elsewhere;
  private final List<MemoryCluster> clusters = new ArrayList<>();

  MemoryCluster closedLater(MemoryCluster cluster) {
    clusters.add(cluster);
    return cluster;
  }

  MemoryCluster found(long firstWindow, long retentionMs) throws IOException {
    return closedLater(new MemoryCluster(WINDOW_MS, firstWindow, retentionMs));
  }

  /** It has published its first window, which is empty. */
  MemoryCluster heirAt(long firstWindow) throws IOException {
    MemoryCluster heir = found(firstWindow, MONTH_MS);
    heir.publish(0);
    return heir;
  }

  static void publish(MemoryCluster cluster, int windows, int eventsEach) {
    for (int i = 0; i < windows; i++) {
      cluster.publish(eventsEach);
    }
  }

  static long eventsOfFirstHours(MemoryCluster cluster, long hours) throws IOException {
    return cluster.api.rollup(START, START + hours * HOUR - 1).events();
  }

  @AfterEach
  void closeClusters() {
    clusters.forEach(MemoryCluster::close);
  }
}
