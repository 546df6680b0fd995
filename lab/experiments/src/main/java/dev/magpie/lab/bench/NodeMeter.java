package dev.magpie.lab.bench;

import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.net.URI;

/** Follows what one node says of its own CPU time and disk, through restarts. Thread-safe. */
final class NodeMeter {
  private static final int SILENCE_MS = 2_000;

  private final NodeApi api;
  private long reportedCpuMs;
  private long cpuMs;
  private long storedBytes;

  NodeMeter(ClusterStatus.Node node) {
    api = new NodeApi(URI.create(node.url()), SILENCE_MS);
    note(node);
  }

  /** A node that does not answer keeps its last figures. */
  void read() {
    try {
      ClusterStatus status = api.status();
      status.nodes().stream().filter(node -> node.id().equals(status.node())).forEach(this::note);
    } catch (IOException | Refusal down) {
      // Benchmarks kill nodes on purpose.
    }
  }

  private synchronized void note(ClusterStatus.Node node) {
    // A clock that went back belongs to a new process.
    cpuMs += node.cpuMs() < reportedCpuMs ? node.cpuMs() : node.cpuMs() - reportedCpuMs;
    reportedCpuMs = node.cpuMs();
    storedBytes = node.storedBytes();
  }

  synchronized long cpuMs() {
    return cpuMs;
  }

  synchronized long storedBytes() {
    return storedBytes;
  }
}
