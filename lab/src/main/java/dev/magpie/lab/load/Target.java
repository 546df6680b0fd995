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

/**
 * A cluster to send load to.
 *
 * @param given the URLs by which it was found
 * @param nodes its members at that time
 */
public record Target(List<URI> given, ClusterSettings settings, List<ClusterStatus.Node> nodes) {
  private static final long FIND_WITHIN_MS = 10_000;
  private static final int SILENCE_MS = 3_000;

  /** Asks these nodes in turn, for some seconds, until one describes the cluster. */
  public static Target discover(List<URI> urls) throws IOException, InterruptedException {
    ClusterStatus status =
        new ClusterApi(urls, SILENCE_MS, FIND_WITHIN_MS).read(NodeApi::joinedStatus);
    return new Target(List.copyOf(urls), Objects.requireNonNull(status.settings()), status.nodes());
  }

  /**
   * A client trusts the URLs that it is given. So a node that is down is left out if there is any
   * other, unless the user named it: its address may have passed to another cluster.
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
