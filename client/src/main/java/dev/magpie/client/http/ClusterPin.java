package dev.magpie.client.http;

import dev.magpie.protocol.Headers;
import java.io.IOException;
import java.net.HttpURLConnection;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a caller with the cluster that answered it first, since any node's address can later pass
 * to another cluster. Thread-safe.
 */
public final class ClusterPin {
  private @Nullable String clusterId;

  synchronized @Nullable String clusterId() {
    return clusterId;
  }

  /** Has a node of any other cluster refuse the request. */
  synchronized void nameIn(HttpURLConnection request) {
    if (clusterId != null) {
      request.setRequestProperty(Headers.CLUSTER, clusterId);
    }
  }

  /** Throws unless the answer is from the same cluster as the first one that named any. */
  void check(HttpURLConnection answered) throws IOException {
    if (!admits(answered.getHeaderField(Headers.CLUSTER))) {
      answered.disconnect();
      throw new IOException("it belongs to another cluster than the node that answered first");
    }
  }

  private synchronized boolean admits(@Nullable String its) {
    if (clusterId == null) {
      clusterId = its;
    }
    return clusterId == null || clusterId.equals(its);
  }
}
