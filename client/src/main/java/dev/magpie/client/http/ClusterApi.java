package dev.magpie.client.http;

import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads from any node of a cluster, and turns to another when one fails. It never turns to another
 * cluster than the one that answered first. Thread-safe.
 */
public final class ClusterApi {
  /** It may be made more than once, so it must start afresh each time. */
  public interface Read<T> {
    T from(NodeApi node) throws IOException;
  }

  private static final int MAX_NODES = 5;
  private static final int SILENCE_MS = 10_000;
  private static final int PAUSE_MS = 200;
  private static final long PATIENCE_MS = 30_000;

  // The node that failed last is at the end.
  private final List<NodeApi> nodes;
  private final long patienceMs;
  private final ClusterPin pin;

  /** Allows a node ten seconds of silence, and {@link #read} half a minute. */
  public ClusterApi(List<URI> urls) {
    this(urls, SILENCE_MS, PATIENCE_MS);
  }

  public ClusterApi(List<URI> urls, int silenceMs, long patienceMs) {
    this(urls, silenceMs, patienceMs, new ClusterPin());
  }

  private ClusterApi(List<URI> urls, int silenceMs, long patienceMs, ClusterPin pin) {
    nodes = new ArrayList<>(urls.stream().map(url -> new NodeApi(url, silenceMs, pin)).toList());
    this.patienceMs = patienceMs;
    this.pin = pin;
  }

  /**
   * The given nodes, and a few more with this role that are up for the first to answer. A copy of
   * the cluster has the same id, and lists the real nodes that it left out as down.
   */
  public static ClusterApi discover(List<URI> urls, String role) throws IOException {
    Set<URI> all = new LinkedHashSet<>(urls);
    ClusterPin pin = new ClusterPin();
    ClusterApi given = new ClusterApi(urls, SILENCE_MS, PATIENCE_MS, pin);
    for (ClusterStatus.Node node : given.readOnce(NodeApi::status).nodes()) {
      if (all.size() < MAX_NODES && node.has(role) && node.up()) {
        all.add(URI.create(node.url()));
      }
    }
    return new ClusterApi(List.copyOf(all), SILENCE_MS, PATIENCE_MS, pin);
  }

  /** Null until a node has named its cluster. */
  public @Nullable String clusterId() {
    return pin.clusterId();
  }

  public List<URI> urls() {
    return inOrder().stream().map(NodeApi::url).toList();
  }

  /** Tries the nodes in turn until patience ends. A refusal that no retry would mend is thrown. */
  public <T> T read(Read<T> read) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(patienceMs);
    while (true) {
      try {
        return readOnce(read);
      } catch (IOException e) {
        if (System.nanoTime() > deadline) {
          throw e;
        }
        Thread.sleep(PAUSE_MS);
      }
    }
  }

  /** Tries each node once. */
  public <T> T readOnce(Read<T> read) throws IOException {
    Set<String> reasons = new LinkedHashSet<>();
    for (NodeApi node : inOrder()) {
      try {
        return read.from(node);
      } catch (IOException | Refusal e) {
        if (e instanceof Refusal refusal && !refusal.retryable()) {
          throw refusal;
        }
        reasons.add(String.valueOf(e.getMessage()));
        demote(node);
      }
    }
    throw new IOException(String.join("; ", reasons));
  }

  synchronized List<NodeApi> inOrder() {
    return List.copyOf(nodes);
  }

  private synchronized void demote(NodeApi node) {
    nodes.remove(node);
    nodes.add(node);
  }
}
