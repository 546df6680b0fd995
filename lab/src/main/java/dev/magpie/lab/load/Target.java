package dev.magpie.lab.load;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.ClusterStatus;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster to send load to.
 *
 * @param given the URLs by which it was found
 * @param clusterId for its senders, since a member's own URL may lead elsewhere from this machine
 * @param nodes its members at that time
 */
public record Target(
    List<URI> given,
    @Nullable String clusterId,
    ClusterSettings settings,
    List<ClusterStatus.Node> nodes) {
  private static final long FIND_WITHIN_MS = 10_000;
  private static final int SILENCE_MS = 3_000;

  /** Asks these nodes in turn, for some seconds, until one describes the cluster. */
  public static Target discover(List<URI> urls) throws IOException, InterruptedException {
    ClusterApi cluster = new ClusterApi(urls, SILENCE_MS, FIND_WITHIN_MS);
    ClusterStatus status = cluster.read(NodeApi::joinedStatus);
    return new Target(
        List.copyOf(urls),
        cluster.clusterId(),
        Objects.requireNonNull(status.settings()),
        status.nodes());
  }

  /**
   * A node that is down is left out if there is any other, unless the user named it. If this
   * cluster is a copy, such a node's address may be that of the real one, which has the same id.
   */
  public List<URI> ingestUrls() {
    List<URI> down =
        nodes.stream().filter(node -> !node.up()).map(node -> URI.create(node.url())).toList();
    List<URI> all = urlsFor("ingest");
    List<URI> trusted =
        all.stream().filter(url -> given.contains(url) || !down.contains(url)).toList();
    return trusted.isEmpty() ? all : trusted;
  }

  public List<URI> readerUrls() {
    return urlsFor("api");
  }

  /** The nodes that have the role, and the given URLs that are not known to lack it. */
  private List<URI> urlsFor(String role) {
    List<URI> members = nodes.stream().map(node -> URI.create(node.url())).toList();
    Stream<URI> able =
        nodes.stream().filter(node -> node.has(role)).map(node -> URI.create(node.url()));
    return Stream.concat(able, given.stream().filter(url -> !members.contains(url))).toList();
  }
}
