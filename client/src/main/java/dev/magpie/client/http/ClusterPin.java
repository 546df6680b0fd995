package dev.magpie.client.http;

import dev.magpie.protocol.Headers;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a caller with the cluster that answered it first, since any node's address can later pass
 * to another cluster. It also keeps it from that cluster's past, by {@link Headers#GENERATION}.
 * Thread-safe.
 */
public final class ClusterPin {
  /** The latest generation of a cluster's voters that a caller has heard of. */
  public record Seen(String clusterId, long generation) {}

  private final Map<String, Long> generations = new HashMap<>();
  private @Nullable String clusterId;
  private @Nullable Seen recalled;

  synchronized @Nullable String clusterId() {
    return clusterId;
  }

  /** What to keep for the caller's next run. Null if it has heard of no cluster. */
  public synchronized @Nullable Seen seen() {
    return clusterId == null
        ? recalled
        : new Seen(clusterId, generations.getOrDefault(clusterId, 0L));
  }

  /** Takes in what an earlier run has seen. It counts only if the same cluster answers this one. */
  public synchronized void recall(Seen earlier) {
    long latest = generations.merge(earlier.clusterId(), earlier.generation(), Math::max);
    recalled = new Seen(earlier.clusterId(), latest);
  }

  /** Has a node of any other cluster, or of an older generation, refuse the request. */
  synchronized void nameIn(HttpURLConnection request) {
    if (clusterId != null) {
      request.setRequestProperty(Headers.CLUSTER, clusterId);
      request.setRequestProperty(
          Headers.GENERATION, generations.getOrDefault(clusterId, 0L).toString());
    }
  }

  /** Throws unless the answer is from the same cluster as the first one that named any. */
  void check(HttpURLConnection answered) throws IOException {
    long generation = answered.getHeaderFieldLong(Headers.GENERATION, 0);
    // Not the latest, which another thread may have heard of since this request was sent.
    String demanded = answered.getRequestProperty(Headers.GENERATION);
    if (!admits(answered.getHeaderField(Headers.CLUSTER), generation)) {
      answered.disconnect();
      throw new IOException("it belongs to another cluster than the node that answered first");
    }
    // A restored machine may run Magpie 0.3.0, which ignores the demand.
    if (demanded != null && generation < Long.parseLong(demanded)) {
      answered.disconnect();
      throw new IOException("it knows only an older generation of the voters than " + demanded);
    }
  }

  private synchronized boolean admits(@Nullable String its, long generation) {
    if (clusterId == null) {
      clusterId = its;
    }
    if (its != null && its.equals(clusterId)) {
      generations.merge(its, generation, Math::max);
    }
    return clusterId == null || clusterId.equals(its);
  }
}
