package dev.magpie.bridge;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.Refusal;
import java.io.IOException;

/**
 * The cluster's time, by which plans are numbered, since the cluster refuses a number that is far
 * from it. Until a node has told it, this machine's clock stands in. Thread-safe.
 */
final class ClusterClock {
  private final ClusterApi cluster;
  private volatile long offsetMs = System.currentTimeMillis() - elapsedMs();

  ClusterClock(ClusterApi cluster) {
    this.cluster = cluster;
  }

  long nowMs() {
    return elapsedMs() + offsetMs;
  }

  /** Asks the nodes, and returns whether one of them told the time. */
  boolean synchronize() {
    try {
      offsetMs = cluster.readOnce(NodeApi::timeMs) - elapsedMs();
      return true;
    } catch (IOException | Refusal noAnswer) {
      return false;
    }
  }

  private static long elapsedMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }
}
